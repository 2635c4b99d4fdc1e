package io.gridfold.input.line;

import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputKey;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.KeyChoice;
import io.gridfold.input.row.KnownKeys;
import io.gridfold.input.row.PlainRow;
import io.gridfold.input.row.PlainText;
import io.gridfold.input.text.Precision;
import java.util.function.BooleanSupplier;

/** Reads a line of line protocol that holds a {@link PlainRow}. One thread uses it. */
final class PlainLines implements BooleanSupplier {
  private final PlainText text;
  private final PlainRow row;
  private final Precision precision;
  private final int keyedFields;
  private final InputKey tags;
  private final InputKey fields;
  private final KnownKeys keys;
  private final KeyChoice choice = new KeyChoice();
  private final TakenMeasurements measurements;

  PlainLines(
      PlainText text,
      PlainRow row,
      InputOptions options,
      InputKey tags,
      InputKey fields,
      TakenMeasurements measurements) {
    this.measurements = measurements;
    this.text = text;
    this.row = row;
    this.tags = tags;
    this.fields = fields;
    precision = options.precision;
    keyedFields = options.neededKeys() & ~Field.TIME.bit();
    keys = new KnownKeys(text);
  }

  @Override
  public boolean getAsBoolean() {
    row.begin();
    keys.beginRow();
    choice.beginRow();
    int start = text.at;
    // A byte-order mark, which is negative, may stand before a comment.
    if (text.bytes[text.at] <= '#' || !text.skipEscapedName()) {
      return false;
    }
    int end = text.at;
    while (text.skip(',')) {
      int won = readKey(tags);
      if (won < 0 || !row.readTag(won)) {
        return false;
      }
    }
    if (!text.skip(' ')) {
      return false;
    }
    do {
      int won = readKey(fields);
      if (won < 0 || !row.readField(won)) {
        return false;
      }
    } while (text.skip(','));
    return text.skip(' ')
        && choice.hasExactly(keyedFields)
        && measurements.has(text.bytes, start, end)
        && row.readTimestamp(precision)
        && text.skipLineEnd()
        && row.end();
  }

  /** Gives the mask of the one field that the key holds, 0 for none, or -1 if it is not plain. */
  private int readKey(InputKey parent) {
    int from = text.at;
    if (!text.skipName()) {
      return -1;
    }
    int won = choice.offer(keys.member(parent, from));
    return text.skip('=') && Integer.bitCount(won) <= 1 ? won : -1;
  }
}
