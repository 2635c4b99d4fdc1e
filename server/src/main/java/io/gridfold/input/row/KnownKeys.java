package io.gridfold.input.row;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the latest plain row, in order. Rows mostly repeat them, so that a key is seldom
 * decoded or looked up. One thread uses it.
 */
@SuppressWarnings("ReferenceEquality") // A parent that is merely equal only costs a look-up.
public final class KnownKeys {
  private static final int MOST_KEYS = 64;

  /** The index of an object's member, which has text in its place. */
  private static final int NO_INDEX = -1;

  /** Most keys fit in their first word, the {@code head}, which is quicker to compare. */
  @SuppressWarnings("ArrayRecordComponent") // never compared or handed out
  private record Known(InputKey parent, int index, byte[] text, long head, InputKey key) {}

  private final PlainText text;
  private final @Nullable Known[] known = new Known[MOST_KEYS];
  private int next;

  public KnownKeys(PlainText text) {
    this.text = text;
  }

  public void beginRow() {
    next = 0;
  }

  /** The key whose text, which is ASCII, ends at the cursor. */
  public InputKey member(InputKey parent, int from) {
    return find(parent, NO_INDEX, from);
  }

  public InputKey element(InputKey parent, int index) {
    return find(parent, index, text.at);
  }

  private InputKey find(InputKey parent, int index, int from) {
    if (parent.inner() == null) {
      return InputKey.IGNORED;
    }
    int slot = next++ % MOST_KEYS;
    Known last = known[slot];
    int length = text.at - from;
    long head = length >= Long.BYTES ? text.word(from) : text.word(from) & ~(-1L << (8 * length));
    if (last != null
        && last.parent == parent
        && last.index == index
        && last.head == head
        && last.text.length == length
        && (length <= Long.BYTES
            || Arrays.equals(last.text, 0, length, text.bytes, from, text.at))) {
      return last.key;
    }
    byte[] name = Arrays.copyOfRange(text.bytes, from, text.at);
    InputKey key =
        parent.inside(
            index == NO_INDEX
                ? new String(name, StandardCharsets.US_ASCII)
                : Integer.toString(index));
    known[slot] = new Known(parent, index, name, head, key);
    return key;
  }
}
