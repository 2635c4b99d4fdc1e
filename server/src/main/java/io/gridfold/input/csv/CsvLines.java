package io.gridfold.input.csv;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.TimeReader;
import io.gridfold.input.text.Decimals;
import io.gridfold.input.text.InputLimits;
import io.gridfold.input.text.Times;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Tells what kind of thing one line of CSV is. Ordinary rows never come this way. */
final class CsvLines {
  /** The comma comes last, since rows with the other separators may hold decimal commas. */
  static final String SEPARATORS = "\t;|,";

  private static final Pattern ANY_SEPARATOR = Pattern.compile("[" + SEPARATORS + "]");

  private static final Pattern AROUND_COORDINATES = Pattern.compile("[ ()\\[\\]]");

  static final String BROKEN_QUOTE =
      "a quote is never closed, or has text after it; write a quote inside a quoted cell twice, or"
          + " give quotes=none";

  private CsvLines() {}

  /** The cells of one record. If its quotes are broken, all of it is one cell. */
  static List<String> cells(String line, char separator) {
    if (line.indexOf('"') < 0) {
      return split(line, separator);
    }
    try {
      var records =
          CsvReader.builder()
              .fieldSeparator(separator)
              .allowUnclosedQuote(false)
              .ofCsvRecord(line)
              .iterator();
      List<String> cells = records.next().getFields();
      return records.hasNext() ? List.of(line) : cells;
    } catch (CsvParseException e) {
      return List.of(line);
    }
  }

  /** The cells of a line whose separator is unknown. */
  static List<String> pieces(String line) {
    return List.of(ANY_SEPARATOR.split(line.replace("\"", ""), InputLimits.MAX_COLUMNS + 1));
  }

  static boolean isEmpty(String line) {
    int at = 0;
    while (at < line.length() && " \t,;|\"".indexOf(line.charAt(at)) >= 0) {
      at++;
    }
    return at == line.length();
  }

  /** A first column may be named {@code #}. */
  static boolean startsWithHash(String line) {
    return line.startsWith("#") && (line.length() == 1 || SEPARATORS.indexOf(line.charAt(1)) < 0);
  }

  /** The cells of a line whose quotes are plain text. */
  static List<String> split(String line, char separator) {
    return Arrays.asList(
        line.split(
            separator == '|' ? "\\|" : String.valueOf(separator), InputLimits.MAX_COLUMNS + 1));
  }

  static int filled(List<String> cells) {
    return (int) cells.stream().filter(cell -> !cell.isBlank()).count();
  }

  static int filledWithoutQuotes(String line, char separator) {
    return filled(split(line.replace("\"", ""), separator));
  }

  /**
   * Whether a line, without its quotes, has a filled cell for each needed field, and two numbers
   * that may be degrees.
   */
  static boolean mayBeReading(String line, InputOptions options) {
    int needed = Integer.bitCount(options.neededFields());
    return hasDigit(line)
        && SEPARATORS.chars().anyMatch(c -> filledWithoutQuotes(line, (char) c) >= needed)
        && hasDegrees(line, options);
  }

  /** Whether a line holds two numbers from -180 to 180. */
  static boolean hasDegrees(String line, InputOptions options) {
    boolean paired = options.names.isGiven(Field.POSITION);
    String apart = paired ? AROUND_COORDINATES.matcher(line).replaceAll(",") : line;
    return pieces(apart).stream().filter(CsvLines::mayBeDegrees).limit(2).count() == 2;
  }

  private static boolean mayBeDegrees(String cell) {
    char[] text = TimeReader.withPlainSpaces(cell).strip().toCharArray();
    long whole = Decimals.scan(text, 0, text.length, '.', 0, true);
    return whole != Decimals.NOT_A_NUMBER && Math.abs(whole) <= 180;
  }

  static boolean hasDigit(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (Times.isDigit(text.charAt(at))) {
        return true;
      }
    }
    return false;
  }

  static long numbers(String line) {
    return pieces(line).stream().filter(CsvLines::isNumber).count();
  }

  static boolean hasOddQuotes(String line) {
    return line.chars().filter(c -> c == '"').count() % 2 == 1;
  }

  static boolean isNumber(String cell) {
    char[] text = cell.strip().replace(',', '.').toCharArray();
    return Decimals.scan(text, 0, text.length, '.', 0, true) != Decimals.NOT_A_NUMBER;
  }
}
