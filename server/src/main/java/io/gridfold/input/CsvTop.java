package io.gridfold.input;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the top of a CSV input, line by line, to find its separator, its columns and its first row.
 * The header is the first line that names every needed column. One thread uses it.
 */
final class CsvTop {
  static final int MAX_LINES = 1000;

  /** The comma comes last, since rows with the other separators may hold decimal commas. */
  private static final char[] SEPARATORS = {'\t', ';', '|', ','};

  private final InputOptions options;
  private final List<String> passed = new ArrayList<>();
  private @Nullable CsvLayout layout;
  private @Nullable BadInputException nearestMiss;
  private int nearestMissing = Integer.MAX_VALUE;
  private int chars;

  CsvTop(InputOptions options) {
    this.options = options;
    if (options.columns != null) {
      CsvLayout listed = CsvLayout.of(',', options.columns, options);
      String fault = fault(listed);
      if (fault != null) {
        throw new BadInputException("in columns=, " + fault);
      }
    }
  }

  /** Takes the next line, and says whether the search is over. */
  boolean take(String line) {
    if (options.columns == null) {
      takeAsHeader(line);
    } else {
      takeAsFirstRow(line, options.columns);
    }
    if (layout == null || options.columns == null) {
      passed.add(line);
    }
    chars += line.length() + 2;
    if (layout == null && (passed.size() >= MAX_LINES || chars > Input.MAX_LINE_CHARS)) {
      throw nearestMiss != null
          ? nearestMiss
          : new BadInputException("no row is among the first " + passed.size() + " lines");
    }
    return layout != null;
  }

  /** The layout, or null for an input with nothing but empty lines and comments. */
  @Nullable CsvLayout layout() {
    if (layout == null && nearestMiss != null) {
      throw nearestMiss;
    }
    return layout;
  }

  int linesAboveRows() {
    return passed.size();
  }

  private void takeAsHeader(String line) {
    if (isEmpty(line) || (line.startsWith("#") && !line.matches("#[,;\t|].*"))) {
      return;
    }
    for (char separator : SEPARATORS) {
      if (separator == ',' || line.indexOf(separator) >= 0) {
        CsvLayout candidate = CsvLayout.of(separator, cells(line, separator), options);
        String fault = fault(candidate);
        if (fault == null) {
          refuseRowsAbove(candidate);
          layout = candidate;
          return;
        }
        if (candidate.missing() == 0) {
          throw new BadInputException(InputFormat.CSV, passed.size() + 1, fault);
        }
        boolean namesNone = candidate.missing() == options.neededFields();
        miss(
            Integer.bitCount(candidate.missing()),
            namesNone
                ? "no header names the columns sensor, time, lat, lon and value, separated by"
                    + " commas, semicolons or tabs; name other columns with sensor=NAME and so on,"
                    + " or list those of a file with no header in columns="
                : fault,
            line);
      }
    }
    // This fault hides all others, so a title that merely starts with a bracket must not raise it.
    if (line.startsWith("{\"") || line.startsWith("[{") || line.equals("[")) {
      miss(0, "this is JSON, not CSV; JSON allows no comment or title above it", line);
    }
  }

  /** Without a header, a line is passed over only if it cannot be a row, not even a bad one. */
  private void takeAsFirstRow(String line, List<String> columns) {
    CsvLayout widest = null;
    int mostCells = 1;
    for (char separator : SEPARATORS) {
      if (line.indexOf(separator) >= 0) {
        List<String> cells = cells(line, separator);
        CsvLayout candidate = CsvLayout.of(separator, columns, options);
        if (candidate.fits(cells)) {
          layout = candidate;
          return;
        }
        int filled = (int) cells.stream().filter(cell -> !cell.isBlank()).count();
        if (filled > mostCells) {
          mostCells = filled;
          widest = candidate;
        }
      }
    }
    if (!line.startsWith("#") && !isEmpty(line)) {
      layout = widest;
      miss(0, "the cells must be separated by commas, semicolons or tabs", line);
    }
  }

  private void miss(int missing, String fault, String line) {
    if (missing < nearestMissing) {
      nearestMissing = missing;
      String shown = BadInputException.printable(line.replace('\t', ' '), 200);
      nearestMiss =
          new BadInputException(
              InputFormat.CSV, passed.size() + 1, fault + "; the line is \"" + shown + '"');
    }
  }

  private @Nullable String fault(CsvLayout candidate) {
    if (candidate.missing() != 0) {
      return options.names.missing(Field.first(candidate.missing()), "column");
    }
    if (candidate.repeated() != 0) {
      return ColumnNames.repeated(Field.first(candidate.repeated()), "column");
    }
    boolean twoValues = options.constantE6 != null && candidate.column(Field.VALUE) >= 0;
    return twoValues ? InputOptions.CONSTANT_AND_VALUE : null;
  }

  /** A sorted file has its header among its rows, and those above must not pass for titles. */
  private void refuseRowsAbove(CsvLayout header) {
    for (int i = 0; i < passed.size(); i++) {
      String line = passed.get(i);
      if (!line.startsWith("#") && header.fits(cells(line, header.separator()))) {
        throw new BadInputException(
            InputFormat.CSV,
            i + 1,
            "this row is above the header, which is on line " + (passed.size() + 1));
      }
    }
  }

  private static boolean isEmpty(String line) {
    int at = 0;
    while (at < line.length() && " \t,;|\"".indexOf(line.charAt(at)) >= 0) {
      at++;
    }
    return at == line.length();
  }

  private static List<String> cells(String line, char separator) {
    if (line.indexOf('"') < 0) {
      return List.of(line.split(separator == '|' ? "\\|" : String.valueOf(separator), -1));
    }
    try {
      return CsvReader.builder().fieldSeparator(separator).ofSingleCsvRecord(line).getFields();
    } catch (CsvParseException e) {
      return List.of(line);
    }
  }
}
