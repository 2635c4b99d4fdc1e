package io.gridfold.input.csv;

import io.gridfold.input.row.InputOptions;
import org.jspecify.annotations.Nullable;

/**
 * The rule that a row of CSV is as wide as its header or {@code columns=}. Rows that were joined
 * never are, and nor is one whose number was split at an unquoted comma.
 */
record RowWidth(CsvLayout layout, InputOptions options) {
  /** The cells that every row has. A header's last columns may be missing if they have no name. */
  private int least() {
    return options.columns == null ? layout.named() : layout.fields().length;
  }

  boolean commasMaySplit() {
    return layout.separator() == ',' && options.decimalMark != '.';
  }

  /** So many of a row's first cells may be filled, whatever they hold. */
  int surelyFilled() {
    return commasMaySplit() ? least() : layout.fields().length;
  }

  /**
   * What is wrong with a row's width.
   *
   * @param filled the cells up to the last that is not empty
   */
  @Nullable String fault(int cells, int filled, SplitNumbers splits) {
    int columns = layout.fields().length;
    if (cells < least()) {
      return count(cells, columns);
    }
    if (filled > columns && !options.takesFurtherCells) {
      return count(cells, columns)
          + (filled >= 2 * layout.named() - 1
              ? "; it may be two rows, as where a file with no last line end was joined to another"
              : "; put quotes around a cell that holds the separator or a decimal comma")
          + (options.columns == null
              ? ""
              : ". To pass over cells, add a comma to columns= for each, or end it with ,...");
    }
    if ((cells > columns || filled > least()) && splits.found(cells, least())) {
      return count(cells, least())
          + "; put quotes around a decimal comma, or give decimal=point if there is none";
    }
    return null;
  }

  private String count(int cells, int columns) {
    return "the row has "
        + cells
        + (cells == 1 ? " cell" : " cells")
        + (options.columns == null ? " but the header has " : " but columns= lists ")
        + columns;
  }
}
