package io.gridfold.input;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/** Reads flat JSON objects that hold one {@link PlainRow} each. One thread uses it. */
final class PlainJson {
  private static final int MOST_KEYS = 32;

  private final PlainText text;
  private final PlainRow row;
  private final InputOptions options;

  /** The keys of the latest object, in order, and the mask of the fields that each names. */
  private final byte[][] keys = new byte[MOST_KEYS][];

  private final int[] named = new int[MOST_KEYS];
  private boolean withinLine;
  private long rows;

  PlainJson(PlainText text, PlainRow row, InputOptions options) {
    this.text = text;
    this.row = row;
    this.options = options;
  }

  /** Reads lines until one is not plain, and returns how many it has read. */
  long readLines() throws IOException {
    withinLine = true;
    return readAll(() -> readObject() && text.skipLineEnd() && row.end());
  }

  /** As {@link #readLines}, for an array. The cursor ends just after the last element read. */
  long readElements() throws IOException {
    return readAll(() -> skip(rows == 0 ? '[' : ',') && readObject() && row.end());
  }

  private long readAll(BooleanSupplier reader) throws IOException {
    while (PlainRow.suits(options, '.') && text.take(reader)) {
      rows++;
    }
    return rows;
  }

  private boolean readObject() {
    int seen = 0;
    for (int key = 0; key < MOST_KEYS && skip(key == 0 ? '{' : ','); key++) {
      if (!readKey(key) || !skip(':')) {
        return false;
      }
      int fields = named[key];
      skipBlanks();
      if (Integer.bitCount(fields) > 1 || (seen & fields) != 0 || !readValue(fields)) {
        return false;
      }
      seen |= fields;
      if (skip('}')) {
        return seen == options.neededFields();
      }
    }
    return false;
  }

  private boolean readKey(int key) {
    if (!skip('"')) {
      return false;
    }
    int from = text.at;
    text.skipText('"');
    byte[] known = keys[key];
    if (known == null || !Arrays.equals(known, 0, known.length, text.bytes, from, text.at)) {
      keys[key] = Arrays.copyOfRange(text.bytes, from, text.at);
      named[key] = options.names.match(new String(keys[key], StandardCharsets.US_ASCII)).fields();
    }
    return text.skip('"');
  }

  private boolean readValue(int fields) {
    return text.bytes[text.at] == '"' ? row.read(fields, '"') : row.readNumber(fields);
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
