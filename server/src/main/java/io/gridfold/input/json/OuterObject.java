package io.gridfold.input.json;

import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputKey;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.InputLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * The object around an array of readings. If none of them has the key of a needed field, such as a
 * snapshot's time, they share this object's. That key may follow the array, so rows wait while all
 * so far lack it. The value is never shared. One thread uses it.
 */
final class OuterObject {
  /** One of its values that could hold a field. */
  record Value(InputKey key, String json) {}

  /** Far more keys than there are fields. */
  private static final int MOST_VALUES = 64;

  private final InputOptions options;
  private final JsonRow row;
  private final Consumer<@Nullable String> endRow;
  private final List<Value> values = new ArrayList<>(0);
  private final List<String> waiting = new ArrayList<>(0);
  private long waitingChars;

  /** The mask of the fields that some row has had a key for. */
  private int seen = Field.VALUE.bit();

  /** Null until it is known which values the rows share. */
  private @Nullable List<Value> shared;

  /**
   * Begins an object.
   *
   * @param endRow takes what is wrong with the row that has just been read
   */
  OuterObject(InputOptions options, JsonRow row, Consumer<@Nullable String> endRow) {
    this.options = options;
    this.row = row;
    this.endRow = endRow;
  }

  /** Takes the current value, which has this key and holds no readings. */
  void readValue(JsonParser parser, InputKey key) {
    JsonToken token = parser.currentToken();
    if (token.isScalarValue() && key.match().fields() != 0 && values.size() < MOST_VALUES) {
      values.add(new Value(key, JsonTokens.copy(parser)));
    } else if (token.isScalarValue() || key.inner() == null) {
      parser.skipChildren();
    } else {
      for (int index = 0; !parser.nextToken().isStructEnd(); index++) {
        readValue(parser, key.inside(nextKey(parser, index)));
      }
    }
  }

  /** Moves from a member's name to its value, and gives that name, or an element's index. */
  static String nextKey(JsonParser parser, int index) {
    if (parser.currentToken() != JsonToken.PROPERTY_NAME) {
      return Integer.toString(index);
    }
    String name = parser.currentName();
    parser.nextToken();
    return name;
  }

  /** Takes the current element of the array. */
  void readRow(JsonParser parser) {
    if (shared != null) {
      endRow.accept(row.read(parser, shared));
      return;
    }
    String json = JsonTokens.copy(parser);
    String fault = read(json, List.of());
    seen |= row.seen();
    if (waiting.isEmpty() && lacking() == 0) {
      shared = List.of();
      endRow.accept(fault);
      return;
    }
    waiting.add(json);
    waitingChars += json.length() + Long.SIZE;
    if (lacking() == 0 || waitingChars > InputLimits.MAX_WAITING_CHARS) {
      release();
    }
  }

  /** Whether later rows may be read without it. */
  boolean sharesNothing() {
    return shared != null && shared.isEmpty();
  }

  /** Ends the rows that wait, with the values that have come so far. */
  void release() {
    int open = lacking();
    for (Field whole : Field.JOINED) {
      open |= (open & whole.bit()) == 0 ? 0 : whole.parts() & ~seen;
    }
    int fields = open;
    List<Value> chosen =
        values.stream().filter(value -> (value.key().match().fields() & fields) != 0).toList();
    shared = chosen;
    waiting.forEach(json -> endRow.accept(read(json, chosen)));
    waiting.clear();
  }

  private int lacking() {
    return options.missingBeside(seen);
  }

  private @Nullable String read(String json, List<Value> outer) {
    try (JsonParser parser = JsonTokens.parserOf(json)) {
      parser.nextToken();
      return row.read(parser, outer);
    }
  }
}
