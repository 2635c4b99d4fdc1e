package io.gridfold.input.csv;

import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rule that all rows of CSV have one width: that of the header or {@code columns=}, or what
 * {@code cells=} says. Rows that were joined never do, and nor does one with a cell that was split
 * at an unquoted separator. One thread uses it.
 */
final class RowWidth {
  final int cells;

  /** A row's further cells must be empty. */
  final int mostFilled;

  private final InputOptions options;
  private final int columns;
  private final int named;

  /** The columns up to the last that is read. */
  private final int read;

  /** Whether some row has had that width, so that another cannot be that of all. */
  boolean isShown;

  RowWidth(CsvLayout layout, InputOptions options) {
    this.options = options;
    columns = layout.fields().length;
    named = layout.named();
    read = Arrays.stream(layout.columns()).max().orElseThrow() + 1;
    cells = options.cells > 0 ? options.cells : columns;
    // A header's last separator may be all that makes room for a split cell.
    mostFilled = options.columns == null && options.cells == 0 ? named : Math.min(columns, cells);
    if (cells < read) {
      throw new BadInputException(
          "cells="
              + cells
              + " is too few for the "
              + read
              + " columns up to the last that is read");
    }
  }

  /**
   * What is wrong with a row's width.
   *
   * @param filled the cells up to the last that is not empty
   */
  @Nullable String fault(int found, int filled) {
    if (found >= cells && (options.takesFurtherCells || (found == cells && filled <= mostFilled))) {
      isShown |= filled > 0;
      return null;
    }
    if (found == cells) {
      return "cell "
          + filled
          + " is not empty, but has no name; put quotes around a cell that holds the separator or a decimal comma"
          + (filled <= columns && !isShown
              ? ". If every row has such a column, give cells=" + found
              : "");
    }
    return "the row has "
        + found
        + (found == 1 ? " cell" : " cells")
        + (options.cells > 0
            ? " but cells= says "
            : options.columns == null ? " but the header has " : " but columns= lists ")
        + cells
        + advice(found, filled);
  }

  private String advice(int found, int filled) {
    if (found < cells) {
      if (found < read || options.cells > 0) {
        return "";
      }
      return (isShown ? "" : ". If no row has the last columns, give cells=" + found)
          + (found >= named
              ? ""
              : ". If only some rows lack them, pass over the header with skip=1, list the first "
                  + read
                  + " in columns=, and end that with ,...");
    }
    String cause =
        filled >= 2 * named - 1
            ? "; it may be two rows, as where a file with no last line end was joined to another"
            : "; put quotes around a cell that holds the separator or a decimal comma";
    if (filled <= columns && !isShown && options.cells == 0) {
      return cause + ". If every row ends in a separator, give cells=" + found;
    }
    return options.columns == null
        ? cause
        : cause + ". To pass over cells, add a comma to columns= for each, or end it with ,...";
  }
}
