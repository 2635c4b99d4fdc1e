package io.gridfold.input;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Tells what kind of thing one line of CSV is. Ordinary rows never come this way. */
final class CsvLines {
  /** The comma comes last, since rows with the other separators may hold decimal commas. */
  static final String SEPARATORS = "\t;|,";

  /**
   * As wide as a spreadsheet. Each cell that is split off takes some 50 bytes, so the rest of a
   * wider line stays one further cell.
   */
  static final int MAX_COLUMNS = 16_384;

  private static final Pattern ANY_SEPARATOR = Pattern.compile("[" + SEPARATORS + "]");

  /** A date, a time of day or an epoch number, also where it is glued to other text. */
  private static final Pattern TIME =
      Pattern.compile("\\d[./-]\\d\\d?[./-]\\d|\\d:\\d\\d|(?<![.\\d])\\d{8}");

  private CsvLines() {}

  static List<String> cells(String line, char separator) {
    if (line.indexOf('"') < 0) {
      return Arrays.asList(
          line.split(separator == '|' ? "\\|" : String.valueOf(separator), MAX_COLUMNS + 1));
    }
    try {
      return CsvReader.builder().fieldSeparator(separator).ofSingleCsvRecord(line).getFields();
    } catch (CsvParseException e) {
      return List.of(line);
    }
  }

  /** The cells of a line whose separator is unknown. */
  static List<String> pieces(String line) {
    return List.of(ANY_SEPARATOR.split(line.replace("\"", ""), MAX_COLUMNS + 1));
  }

  static boolean isEmpty(String line) {
    int at = 0;
    while (at < line.length() && " \t,;|\"".indexOf(line.charAt(at)) >= 0) {
      at++;
    }
    return at == line.length();
  }

  /** A first column may be named {@code #}. */
  static boolean isComment(String line) {
    return line.startsWith("#") && (line.length() == 1 || SEPARATORS.indexOf(line.charAt(1)) < 0);
  }

  /**
   * Whether a line has the cells of a row, with a number or a time among them. If it starts with
   * {@code #}, that belongs to its first cell, unless it is a note padded with empty cells.
   */
  static boolean isLikeRow(String line, int leastCells) {
    List<String> cells = pieces(line).stream().map(String::strip).toList();
    boolean note =
        line.startsWith("# ") && cells.stream().filter(cell -> !cell.isEmpty()).count() < 3;
    return !note
        && cells.size() >= leastCells
        && cells.stream()
            .anyMatch(cell -> isNumber(cell) || (holdsTime(cell) && Times.isDigit(cell.charAt(0))));
  }

  static boolean hasDigit(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (Times.isDigit(text.charAt(at))) {
        return true;
      }
    }
    return false;
  }

  static boolean holdsTime(String line) {
    return TIME.matcher(line).find();
  }

  static long numbers(String line) {
    return pieces(line).stream().filter(CsvLines::isNumber).count();
  }

  /** Whether a line has what a reading needs, in whatever order. */
  static boolean holdsReading(String line) {
    return SEPARATORS
        .chars()
        .mapToObj(separator -> cells(line, (char) separator))
        .anyMatch(cells ->
            cells.size() >= 4
                && cells.stream().filter(CsvLines::isNumber).count() >= 2
                && cells.stream()
                    .anyMatch(cell -> holdsTime(cell) && Times.isDigit(cell.charAt(0))));
  }

  /**
   * The line, or the row that its quotes hide. Sound quotes hide one only if they enclose all of
   * it. So may a title's, and those need both signs of a row.
   *
   * @param fits whether a line has a position where the input's rows do
   */
  static String unhidden(String line, Predicate<String> fits) {
    if (line.indexOf('"') < 0) {
      return line;
    }
    List<List<String>> parses =
        separatorsIn(line)
            .map(separator -> cells(line, separator))
            .filter(cells -> !cells.equals(List.of(line)))
            .toList();
    if (hasOddQuotes(line) || parses.isEmpty()) {
      String bare = line.replace("\"", "");
      return fits.test(bare) || holdsReading(bare) ? bare : line;
    }
    return parses.stream()
        .filter(cells -> cells.stream().skip(1).allMatch(String::isBlank))
        .map(List::getFirst)
        .filter(inner -> fits.test(inner) && holdsReading(inner))
        .findFirst()
        .orElse(line);
  }

  static boolean hasOddQuotes(String line) {
    return line.chars().filter(c -> c == '"').count() % 2 == 1;
  }

  static Stream<Character> separatorsIn(String line) {
    return SEPARATORS.chars().filter(c -> line.indexOf(c) >= 0).mapToObj(c -> (char) c);
  }

  static boolean isNumber(String cell) {
    char[] text = cell.strip().replace(',', '.').toCharArray();
    return Decimals.scan(text, 0, text.length, '.', 0, true) != Decimals.NOT_A_NUMBER;
  }
}
