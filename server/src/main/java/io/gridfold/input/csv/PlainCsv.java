package io.gridfold.input.csv;

import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.PlainRow;
import io.gridfold.input.row.PlainText;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/** Reads lines of CSV that hold one {@link PlainRow} each. One thread uses it. */
public final class PlainCsv implements BooleanSupplier {
  private final PlainText text;
  private final PlainRow row;
  private final int[] columns;
  private final char separator;

  /** A plain row's further cells are empty. */
  private final int filled;

  public PlainCsv(PlainText text, PlainRow row, CsvLayout layout, InputOptions options) {
    this.text = text;
    this.row = row;
    var width = new RowWidth(layout, options);
    columns = Arrays.copyOf(layout.fields(), width.cells);
    separator = layout.separator();
    filled = width.mostFilled;
  }

  /** Reads rows until one is not plain, and returns how many it has read. */
  public long read() throws IOException {
    for (int fields : columns) {
      if (Integer.bitCount(fields) > 1) {
        return 0;
      }
    }
    long rows = 0;
    while (text.takeLine(this)) {
      rows++;
    }
    return rows;
  }

  @Override
  public boolean getAsBoolean() {
    row.begin();
    for (int column = 0; column < columns.length; column++) {
      if ((column > 0 && !text.skip(separator))
          || (column < filled && !row.read(columns[column], separator))) {
        return false;
      }
    }
    return text.skipLineEnd() && row.end();
  }
}
