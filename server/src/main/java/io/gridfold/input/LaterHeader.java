package io.gridfold.input;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Tells a bad row from the header of a further file, which may order its columns differently. The
 * tokenizer reuses its buffer, so each row's words are copied as they pass. One thread uses it.
 */
final class LaterHeader {
  /** Cannot be part of a name. */
  private static final char CELL_END = '\n';

  private final CsvLayout layout;
  private final InputOptions options;
  private char[] words = new char[64];
  private int size;

  LaterHeader(CsvLayout layout, InputOptions options) {
    this.layout = layout;
    this.options = options;
  }

  void beginRow() {
    size = 0;
  }

  /** A cell that starts with a digit is taken for data, and only that digit is kept. */
  void addCell(char[] text, int from, int until) {
    int length = from < until && Times.isDigit(text[from]) ? 1 : until - from;
    if (size + length >= words.length) {
      words = Arrays.copyOf(words, 2 * (size + length));
    }
    if (length == 1) {
      words[size] = text[from];
    } else {
      System.arraycopy(text, from, words, size, length);
    }
    size += length;
    words[size++] = CELL_END;
  }

  /**
   * Whether the row, which is no reading, repeats the header. Throws {@link BadInputException} if
   * it is a header that orders the columns differently, since the rows below would be misread.
   */
  boolean repeatsHeader(long line) {
    String row = new String(words, 0, size - 1);
    List<String> pieces = CsvLines.pieces(row.replace(CELL_END, ','));
    int names = Integer.bitCount(options.names.namedAmong(pieces));
    if (names < (pieces.size() < 4 || CsvLines.hasDigit(row) ? 2 : 1)) {
      return false;
    }
    var cells = new ArrayList<>(List.of(row.split(String.valueOf(CELL_END), -1)));
    cells.set(0, cells.getFirst().replace("\"", ""));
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
