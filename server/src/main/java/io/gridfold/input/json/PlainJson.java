package io.gridfold.input.json;

import io.gridfold.input.row.InputKey;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.KeyChoice;
import io.gridfold.input.row.KnownKeys;
import io.gridfold.input.row.PlainRow;
import io.gridfold.input.row.PlainText;
import io.gridfold.input.row.RowFields;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Reads JSON objects that hold one {@link PlainRow} each. One thread uses it. */
public final class PlainJson {
  /** Far below the limit of JSON, which also counts the levels around a row. */
  static final int MOST_DEPTH = 8;

  private final PlainText text;
  private final PlainRow row;
  private final InputOptions options;
  private final InputKey root;
  private final KnownKeys keys;
  private final KeyChoice choice = new KeyChoice();
  private boolean withinLine;

  public PlainJson(PlainText text, PlainRow row, InputOptions options, InputKey root) {
    this.text = text;
    this.row = row;
    this.options = options;
    this.root = root;
    keys = new KnownKeys(text);
  }

  /** Reads lines until one is not plain, and returns how many it has read. */
  public long readLines() throws IOException {
    withinLine = true;
    return readAll(() -> readRow() && text.skipLineEnd() && row.end());
  }

  /** As {@link #readLines}, from just after one element of an array to just after another. */
  public long readElements() throws IOException {
    return readAll(() -> skip(',') && readRow() && row.end());
  }

  /** The same for rows that may take more from their outer object. */
  void readElements(Consumer<RowFields> sink) throws IOException {
    var _ = readAll(() -> skip(',') && readRow() && row.end(choice.seen(), sink));
  }

  private long readAll(BooleanSupplier reader) throws IOException {
    long rows = 0;
    while (PlainRow.suits(options, '.')
        && (withinLine ? text.takeLine(reader) : text.take(reader))) {
      rows++;
    }
    return rows;
  }

  private boolean readRow() {
    row.begin();
    keys.beginRow();
    choice.beginRow();
    return skip('{') && readMembers(root, 1) && choice.hasExactly(options.neededKeys());
  }

  private boolean readMembers(InputKey object, int depth) {
    if (skip('}')) {
      return true;
    }
    do {
      if (!skip('"')) {
        return false;
      }
      int from = text.at;
      text.skipText('"');
      InputKey key = keys.member(object, from);
      if (!text.skip('"') || !skip(':') || !readValue(key, depth)) {
        return false;
      }
    } while (skip(','));
    return text.skip('}');
  }

  private boolean readItems(InputKey array, int depth) {
    if (skip(']')) {
      return true;
    }
    int index = 0;
    do {
      if (!readValue(keys.element(array, index++), depth)) {
        return false;
      }
    } while (skip(','));
    return text.skip(']');
  }

  private boolean readValue(InputKey key, int depth) {
    int fields = choice.offer(key);
    skipBlanks();
    byte first = text.bytes[text.at];
    if (key.equals(InputKey.CRS)) {
      return skipWord("null");
    }
    if (first <= '9') {
      return Integer.bitCount(fields) <= 1
          && (first == '"' ? row.read(fields, '"') : row.readNumber(fields));
    }
    if (fields != 0 || depth == MOST_DEPTH) {
      return false;
    }
    if (text.skip('{')) {
      return readMembers(key, depth + 1);
    }
    return text.skip('[')
        ? readItems(key, depth + 1)
        : skipWord(first == 'n' ? "null" : first == 't' ? "true" : "false");
  }

  private boolean skipWord(String word) {
    for (int at = 0; at < word.length(); at++) {
      if (!text.skip(word.charAt(at))) {
        return false;
      }
    }
    return true;
  }

  private boolean skip(char c) {
    if (text.skip(c)) {
      return true;
    }
    skipBlanks();
    return text.skip(c);
  }

  private void skipBlanks() {
    for (byte c = text.bytes[text.at];
        c == ' ' || c == '\t' || (!withinLine && (c == '\n' || c == '\r')); ) {
      c = text.bytes[++text.at];
    }
  }
}
