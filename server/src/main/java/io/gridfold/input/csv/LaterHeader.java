package io.gridfold.input.csv;

import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.InputLimits;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * Tells a bad row from the header of a further file, which may order its columns differently. The
 * tokenizer reuses its buffer, so the cells that the draft has not taken in are copied as they
 * pass. One thread uses it.
 */
final class LaterHeader {
  /** Stands for a cell that was read as a time or a number. */
  private static final String DATA = "0";

  private final CsvLayout layout;
  private final InputOptions options;
  private char[] kept = {};
  private int size;

  /** For each kept cell, its column and where it ends. */
  private final IntArrayList places = new IntArrayList();

  /** The last line of the latest header, with any lines below it that hold no data, as units do. */
  private long headerEnd;

  /** A line of unknown names, or 0. It is a header if a row follows, and otherwise a footer. */
  private long suspect;

  LaterHeader(CsvLayout layout, InputOptions options, long linesAboveRows) {
    headerEnd = linesAboveRows;
    this.layout = layout;
    this.options = options;
  }

  void beginRow() {
    size = 0;
    places.clear();
  }

  void keep(int column, char[] text, int from, int until) {
    if (column > InputLimits.MAX_COLUMNS) {
      return;
    }
    int length = until - from;
    if (size + length > kept.length) {
      kept = Arrays.copyOf(kept, 2 * (size + length));
    }
    System.arraycopy(text, from, kept, size, length);
    size += length;
    places.addInt(column);
    places.addInt(size);
  }

  /** Takes a line that holds no data. */
  void passNote(long line) {
    if (line == headerEnd + 1) {
      headerEnd = line;
    }
  }

  /** Takes a row with data, and throws {@link BadInputException} if it may be in another order. */
  void passData() {
    if (suspect != 0) {
      throw secondHeader(suspect);
    }
  }

  /** The cells of the latest row. */
  List<String> cells(int count, String sensor) {
    String[] cells = new String[Math.min(count, InputLimits.MAX_COLUMNS + 1)];
    int sensorColumn = layout.column(Field.SENSOR);
    Arrays.setAll(cells, column -> column == sensorColumn ? sensor : DATA);
    for (int at = 0, start = 0; at < places.size(); start = places.getInt(at + 1), at += 2) {
      cells[places.getInt(at)] = new String(kept, start, places.getInt(at + 1) - start);
    }
    return List.of(cells);
  }

  /**
   * Whether the row, which is no reading, repeats the header. Throws {@link BadInputException} if
   * it is a header that orders the columns differently, since the rows below would be misread.
   */
  boolean repeatsHeader(long line, List<String> cells) {
    String row = String.join(",", cells);
    List<String> pieces = CsvLines.pieces(row);
    int names = Integer.bitCount(options.names.namedAmong(pieces));
    boolean words = pieces.size() >= 4 && !CsvLines.hasDigit(row);
    boolean mayBeComment = row.startsWith("#") && options.columns == null;
    if (names < (words && !mayBeComment ? 1 : 2)) {
      if (layout.fits(cells) || CsvLines.numbers(row) >= 2) {
        passData();
        return false;
      }
      passNote(line);
      if (words
          && line > headerEnd
          && suspect == 0
          && options.columns == null
          && mayNameColumns(cells)) {
        suspect = line;
      }
      return false;
    }
    CsvLayout later = CsvLayout.of(layout.separator(), cells, options);
    if (layout.readsLike(later)) {
      headerEnd = line;
      suspect = 0;
      return true;
    }
    if (options.columns == null) {
      throw secondHeader(line);
    }
    if (later.movesAFieldOf(layout)) {
      throw InputFormat.CSV.fault(
          line,
          "this is a header that orders the columns otherwise than columns=; leave one of them out");
    }
    for (Field field : Field.ALL) {
      if (field.tag() >= 0
          && later.column(field) >= layout.fields().length
          && layout.column(field) < 0) {
        throw InputFormat.CSV.fault(
            line,
            "this header names the tag "
                + options.names.title(field)
                + ", which columns= lacks; add it there, or leave columns= out");
      }
    }
    return false;
  }

  /**
   * Whether they are as many as a row's, and differ from one another, as fillers like n/a do not.
   */
  private boolean mayNameColumns(List<String> cells) {
    List<String> filled = cells.stream().filter(cell -> !cell.isBlank()).toList();
    return cells.size() >= layout.named()
        && filled.size() >= cells.size() - 1
        && filled.stream().distinct().count() == filled.size();
  }

  private static BadInputException secondHeader(long line) {
    return InputFormat.CSV.fault(
        line,
        "this is a second header, whose columns differ from the first's; send each file by itself");
  }
}
