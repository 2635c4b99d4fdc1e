package io.gridfold.cli.parquet;

import dev.hardwood.Validity;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ParquetReadException;
import io.gridfold.input.TypedTable;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;

/** Copies one column's cells into a table, a row at a time. One thread uses it. */
@SuppressWarnings("NullAway.Init") // The first cell fetches a batch.
final class ColumnCursor {
  private final int number;
  private final ColumnReader reader;
  private final ColumnText spelling;
  private final StringBuilder text = new StringBuilder();
  private Validity validity;
  private ColumnText.Cells cells;
  private int next;
  private int batchRows;

  ColumnCursor(int number, ColumnReader reader, ColumnText spelling) {
    this.number = number;
    this.reader = reader;
    this.spelling = spelling;
  }

  void skip(long rows) throws IOException {
    for (long left = rows; left > 0; left--) {
      nextRow();
    }
  }

  private int nextRow() throws IOException {
    while (next == batchRows) {
      if (!reader.nextBatch()) {
        throw new ParquetReadException("a column has too few rows");
      }
      validity = reader.getLeafValidity();
      cells = spelling.ofBatch().apply(reader);
      batchRows = reader.getRecordCount();
      next = 0;
    }
    return next++;
  }

  void copyNext(TypedTable table) throws IOException {
    int row = nextRow();
    if (validity.isNull(row)) {
      table.setNull(number);
      return;
    }
    try {
      text.setLength(0);
      cells.append(row, text);
      table.set(number, text, spelling.isNumber());
    } catch (CharacterCodingException _) {
      table.fail(number, "is not UTF-8");
    }
  }
}
