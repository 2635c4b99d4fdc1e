package io.gridfold.input;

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

  LaterHeader(CsvLayout layout, InputOptions options) {
    this.layout = layout;
    this.options = options;
  }

  void beginRow() {
    size = 0;
    places.clear();
  }

  void keep(int column, char[] text, int from, int until) {
    int length = until - from;
    if (size + length > kept.length) {
      kept = Arrays.copyOf(kept, 2 * (size + length));
    }
    System.arraycopy(text, from, kept, size, length);
    size += length;
    places.addInt(column);
    places.addInt(size);
  }

  private List<String> cells(int count, String sensor) {
    String[] cells = new String[count];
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
  boolean repeatsHeader(long line, int cellCount, String sensor) {
    List<String> cells = cells(cellCount, sensor);
    String row = String.join(",", cells);
    List<String> pieces = CsvLines.pieces(row);
    int names = Integer.bitCount(options.names.namedAmong(pieces));
    if (names < (pieces.size() < 4 || CsvLines.hasDigit(row) ? 2 : 1)) {
      return false;
    }
    CsvLayout later = CsvLayout.of(layout.separator(), cells, options);
    if (layout.readsLike(later)) {
      return true;
    }
    if (options.columns == null) {
      throw new BadInputException(
          InputFormat.CSV,
          line,
          "this is a second header, whose columns differ from the first's; send each file by"
              + " itself");
    }
    if (later.movesAFieldOf(layout)) {
      throw new BadInputException(
          InputFormat.CSV,
          line,
          "this is a header that orders the columns otherwise than columns=; leave one of them out");
    }
    return false;
  }
}
