package io.gridfold.cell.codec;

import io.gridfold.env.DamagedFileException;
import io.gridfold.kernel.Kernels;
import io.gridfold.walk.RowChunk;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A run's bytes: little-endian 64-bit words, in small blocks that each end with a check word. A
 * reader copies a block out and checks the copy, so damage never reaches an answer, whenever it
 * happens. Any thread may read.
 *
 * @param cold where to announce reads, if the bytes may well be out of memory
 */
public record Image(
    String name,
    MemorySegment bytes,
    int words,
    long address,
    @Nullable Consumer<MemorySegment> cold) {
  public static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  public static final Image NONE = new Image("nothing", MemorySegment.NULL);

  private static final long ODD = 0xD1342543DE82EF95L;
  private static final long[] WEIGHTS =
      LongStream.range(0, RowChunk.MOST_ROWS + 64).map(at -> (2 * at + 1) * ODD).toArray();

  /** Room for a block of this many words, its check and the padding that vectors need. */
  public static long[] buffer(int words) {
    return new long[words + 1 + Planes.PADDING];
  }

  /** An image on the heap has no address, which is 0. */
  public Image(String name, MemorySegment bytes, @Nullable Consumer<MemorySegment> cold) {
    this(
        name,
        bytes,
        (int) (bytes.byteSize() / Long.BYTES),
        bytes.isNative() ? bytes.address() : 0,
        cold);
  }

  public Image(String name, MemorySegment bytes) {
    this(name, bytes, null);
  }

  /** Has the disk fetch these words, and no others, without waiting for them. */
  public void announce(int fromWord, int untilWord) {
    if (cold != null && 0 <= fromWord && fromWord < untilWord && untilWord <= words) {
      cold.accept(
          bytes.asSlice((long) Long.BYTES * fromWord, (long) Long.BYTES * (untilWord - fromWord)));
    }
  }

  /** Copies a block of this many words, not counting its check, into a {@link #buffer}. */
  public void read(int offset, int words, long[] block) {
    if (!holds(offset, words)) {
      throw damaged("the block at word " + offset + " lies outside it");
    }
    if (!copyAndCheck(offset, words, block)) {
      throw damaged("the block at word " + offset + " fails its checksum");
    }
  }

  public boolean isSound(int offset, int words) {
    return holds(offset, words) && copyAndCheck(offset, words, buffer(words));
  }

  /** Whether these words are sound blocks, end to end. It needs nothing that leads to them. */
  public boolean areSound(int fromWord, int untilWord) {
    int offset = fromWord;
    long sum = 0;
    for (int at = fromWord; at < untilWord && at - offset < WEIGHTS.length; at++) {
      long word = unchecked(at);
      if (word == seal(sum, offset, at - offset)) {
        offset = at + 1;
        sum = 0;
      } else {
        sum += (word ^ (word >>> 32)) * WEIGHTS[at - offset];
      }
    }
    return offset == untilWord;
  }

  /**
   * Undoes one flipped bit in a block of a writable image, by trying each. Says whether the block
   * now passes its check.
   */
  public boolean mend(int offset, int words) {
    boolean sound = isSound(offset, words);
    for (int bit = 0; !sound && holds(offset, words) && bit < Long.SIZE * (words + 1); bit++) {
      int at = offset + bit / Long.SIZE;
      long word = unchecked(at);
      set(at, word ^ (1L << (bit % Long.SIZE)));
      sound = isSound(offset, words);
      if (!sound) {
        set(at, word);
      }
    }
    return sound;
  }

  public void set(int offset, long word) {
    bytes.set(WORD, (long) offset * Long.BYTES, word);
  }

  private boolean holds(int offset, int words) {
    return offset >= 0 && words >= 0 && words < words() - offset;
  }

  private boolean copyAndCheck(int offset, int words, long[] block) {
    MemorySegment.copy(bytes, WORD, (long) offset * Long.BYTES, block, 0, words + 1);
    long expected = block[words];
    return check(offset, words, block) == expected;
  }

  /** One word, which the caller must not trust. */
  public long unchecked(int offset) {
    return bytes.get(WORD, (long) offset * Long.BYTES);
  }

  public DamagedFileException damaged(String problem) {
    return new DamagedFileException(name, problem);
  }

  /**
   * A sum of the words under odd weights, so any change to one word changes it. Folding each word's
   * high half down keeps flips of top bits from cancelling.
   */
  private static long check(int offset, int words, long[] block) {
    return seal(Kernels.planes().weigh(block, words, WEIGHTS), offset, words);
  }

  private static long seal(long sum, int offset, int words) {
    return sum + ~Pairs.of(offset, words) * ODD;
  }

  /** Builds an image in memory. One thread uses it at a time. */
  public static final class Writer {
    private long[] words = {};
    private int size;

    /** Starts a new image, in place of the last. */
    public void begin(int expectedWords) {
      size = 0;
      if (words.length < expectedWords) {
        words = new long[expectedWords];
      }
    }

    /** Where the next word goes. */
    public int offset() {
      return size;
    }

    /** Appends the start of a {@link #buffer} as a block. */
    public void block(long[] block, int length) {
      block[length] = check(size, length, block);
      unchecked(block, length + 1);
    }

    public void unchecked(long[] more, int length) {
      if (size + length > words.length) {
        words = Arrays.copyOf(words, size + size / 2 + length);
      }
      System.arraycopy(more, 0, words, size, length);
      size += length;
    }

    public Image finish() {
      return new Image("a run in memory", MemorySegment.ofArray(words).asSlice(0, 8L * size));
    }
  }
}
