package io.gridfold.input.csv;

import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.InputLimits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the top of a CSV input, line by line, to find its separator, its columns and its first row.
 * It passes over a line only if that cannot be a reading. The header is the first record that names
 * every needed column, but one that starts with {@code #} yields to a plain one above the rows.
 * With {@code columns=}, the first record that has a position gives the separator. One thread uses
 * it.
 */
final class CsvTop {

  /** An inch mark may hide which line closes a quote, so this many are tried. */
  private static final int TRIED_LINES = 20;

  private static final char[] SEPARATORS = CsvLines.SEPARATORS.toCharArray();

  /**
   * What the top has shown.
   *
   * @param layout null for an input with nothing but empty lines and comments
   * @param passedOver the lines above the rows that are neither empty nor the header
   */
  record Start(@Nullable CsvLayout layout, int linesAboveRows, int passedOver) {}

  private static final Start USUAL = new Start(CsvLayout.USUAL, 1, 0);

  private final InputOptions options;

  /** Those that {@code skip=} covers are empty here. */
  private final List<String> lines = new ArrayList<>();

  private int filledLines;
  private int skippedLines;
  private int chars;

  /** The latest line with an odd number of quotes, or -1. */
  private int oddLine = -1;

  /** The only filled line so far if it may be a file that has lost its line ends, or -1. */
  private int gluedLine = -1;

  private @Nullable CsvLayout layout;
  private boolean settled;

  /** The lines of the header, or of the row that gave the separator. */
  private int from;

  private int until;

  /** Why the line that came nearest to giving a layout gave none. */
  private @Nullable BadInputException miss;

  private int fewestMissing = Integer.MAX_VALUE;

  CsvTop(InputOptions options) {
    this.options = options;
    if (options.columns != null
        && fault(CsvLayout.of(',', options.columns, options)) instanceof String fault) {
      throw new BadInputException("in columns=, " + fault);
    }
  }

  /** Takes the next line, and says whether the search is over. */
  boolean take(String line) {
    int at = lines.size();
    if (at == 0 && options.expectsUsualHeader() && line.equals(CsvExport.HEADER)) {
      layout = CsvLayout.USUAL;
      return true;
    }
    if (line.startsWith(CsvExport.BROKEN_OFF)) {
      throw fatal(at, CsvExport.BROKEN_OFF_FAULT);
    }
    chars += line.length() + 2;
    boolean filled = !CsvLines.isEmpty(line);
    if (at < options.skippedLines) {
      lines.add("");
      skippedLines += filled ? 1 : 0;
      return isAtLimit();
    }
    lines.add(line);
    if (options.hasQuotes && line.indexOf('"') >= 0) {
      boolean odd = CsvLines.hasOddQuotes(line);
      if (oddLine >= 0 && (odd || at - oddLine < TRIED_LINES)) {
        tryRecord(oddLine, String.join("\n", lines.subList(oddLine, at + 1)));
      }
      oddLine = odd ? at : oddLine;
    }
    if (filled) {
      tryRecord(at, line);
      settled = settled || (layout != null && at >= until && mayBeReading(line));
      gluedLine = ++filledLines == 1 && mayBeSeveral(line) ? at : -1;
    }
    return (settled && gluedLine < 0) || isAtLimit();
  }

  int linesTaken() {
    return lines.size();
  }

  /** Call it once, when the search is over or no more lines come. */
  Start end() {
    if (CsvLayout.USUAL.equals(layout)) {
      return USUAL;
    }
    if (gluedLine >= 0) {
      throw fatal(
          gluedLine,
          (options.columns == null
                  ? "the only line is a header or comment that holds a reading. "
                  : "the only line has more cells than columns= lists; add a comma to columns= for"
                      + " each, or put quotes around a decimal comma. ")
              + InputLimits.LOST_LINE_ENDS);
    }
    if (layout == null && options.columns != null) {
      takeWidest(options.columns);
    }
    if (layout != null) {
      return options.columns == null ? belowHeader() : belowTitles(layout);
    }
    if (miss != null && !lines.stream().allMatch(this::isEmptyOrComment)) {
      throw miss;
    }
    if (isAtLimit()) {
      throw new BadInputException("no row is among the first " + lines.size() + " lines");
    }
    return new Start(null, lines.size(), skippedLines + filledLines);
  }

  private boolean isAtLimit() {
    return lines.size() >= InputLimits.MAX_TOP_LINES || chars > InputLimits.MAX_LINE_CHARS;
  }

  private void tryRecord(int first, String record) {
    for (char separator : SEPARATORS) {
      if (!settled && (separator == ',' || record.indexOf(separator) >= 0)) {
        List<String> cells = cells(record, separator);
        if (options.columns == null) {
          tryHeader(first, record, CsvLayout.of(separator, cells, options));
        } else if (cells.size() >= options.columns.size()) {
          CsvLayout listed = CsvLayout.of(separator, options.columns, options);
          if (listed.fits(cells)) {
            found(listed, first, true);
          }
        }
      }
    }
  }

  private void tryHeader(int first, String record, CsvLayout header) {
    boolean hashed = CsvLines.startsWithHash(record);
    if (fault(header) instanceof String fault) {
      if (header.missing() == 0 && !hashed) {
        throw fatal(first, fault);
      }
      missHeader(first, record, header, fault);
    } else if (hashed && layout != null) {
      if (!layout.readsLike(header)) {
        throw fatal(first, "two # lines name the columns in different orders; remove one");
      }
    } else if (first < lines.size() - 1
        && !options.trustsQuotes
        && record.lines().skip(1).anyMatch(this::mayBeReading)) {
      throw fatal(first, WideLines.FAULT);
    } else {
      found(header, first, !hashed);
    }
  }

  private void missHeader(int first, String record, CsvLayout header, String fault) {
    char separator = header.separator();
    if (record.startsWith("{\"") || record.startsWith("[{") || record.equals("[")) {
      miss(0, first, "this is JSON, not CSV; JSON allows no comment or title above it");
    } else if (header.missing() != options.neededKeys()) {
      miss(Integer.bitCount(header.missing()), first, fault);
    } else if (CsvLayout.of(separator, CsvLines.split(record, separator), options).missing() == 0) {
      miss(0, first, CsvLines.BROKEN_QUOTE);
    } else if (!isEmptyOrComment(record)) {
      miss(
          Field.ALL.size(),
          first,
          "no header names the columns sensor, time, lat, lon and value, separated by commas,"
              + " semicolons or tabs; name other columns with sensor=NAME and so on, or list those"
              + " of a file with no header in columns=. If blanks set the cells apart, give separator=blank. If each line ends in a JSON object, give prefix=skip");
    }
  }

  private void found(CsvLayout columns, int first, boolean settles) {
    layout = columns;
    from = first;
    until = lines.size();
    settled = settles;
  }

  /** With no good row to go by, the rows' faults are named for the likeliest separator. */
  private void takeWidest(List<String> columns) {
    int most = 1;
    for (int at = 0; at < lines.size(); at++) {
      if (isEmptyOrComment(lines.get(at))) {
        continue;
      }
      miss(
          0,
          at,
          "the cells must be separated by commas, semicolons or tabs; for blanks give separator=blank");
      for (char separator : SEPARATORS) {
        int count = CsvLines.filledWithoutQuotes(lines.get(at), separator);
        if (count > most) {
          most = count;
          found(CsvLayout.of(separator, columns, options), at, true);
        }
      }
    }
  }

  /** Sorted and joined files have rows above a header, and those must not pass for titles. */
  private Start belowHeader() {
    for (int at = 0; at < from; at++) {
      if (mayBeReading(lines.get(at)) || lacksOnlyValue(lines.get(at))) {
        throw fatal(
            at,
            "this may be a row, but is above the header on line "
                + (from + 1)
                + "; if it is a title, give skip="
                + (at + 1));
      }
    }
    int first = until;
    while (CsvLines.startsWithHash(lines.get(from))
        && first < lines.size()
        && isEmptyOrComment(lines.get(first))) {
      first++;
    }
    return new Start(layout, first, skippedLines + filled(0, from) + filled(until, first));
  }

  /** A joined file may have no values, and would load with {@code constant=}. */
  private boolean lacksOnlyValue(String line) {
    int needed = Integer.bitCount(options.neededFields() & ~Field.VALUE.bit());
    return !line.startsWith("#")
        && CsvLines.hasDegrees(line, options)
        && CsvLines.SEPARATORS
            .chars()
            .mapToObj(separator -> cells(line, (char) separator))
            .anyMatch(cells ->
                CsvLines.filled(cells) >= needed && cells.stream().anyMatch(options.times::isTime));
  }

  private Start belowTitles(CsvLayout columns) {
    int first = 0;
    while (first < from && isTitle(lines.get(first), columns.separator())) {
      first++;
    }
    return new Start(columns, first, skippedLines + filled(0, first));
  }

  private int filled(int first, int end) {
    int count = 0;
    for (int at = first; at < end; at++) {
      count += CsvLines.isEmpty(lines.get(at)) ? 0 : 1;
    }
    return count;
  }

  /** With no header to show where rows begin, a title must not even be a row that was cut short. */
  private boolean isTitle(String line, char separator) {
    List<String> cells = cells(line, separator);
    boolean unread = cells.equals(List.of(line));
    int filled = unread ? CsvLines.filledWithoutQuotes(line, separator) : CsvLines.filled(cells);
    return isComment(line) || (filled <= 1 && !mayBeReading(line));
  }

  private boolean isEmptyOrComment(String line) {
    return CsvLines.isEmpty(line) || isComment(line);
  }

  /** A sensor may start with {@code #} too. */
  private boolean isComment(String line) {
    return line.startsWith("#")
        && !mayBeReading(line)
        && (line.startsWith("# ")
            || !CsvLines.hasDigit(line)
            || CsvLines.filled(CsvLines.pieces(line)) <= 1);
  }

  private boolean mayBeSeveral(String line) {
    if (options.columns == null) {
      return (layout != null || fewestMissing < Field.ALL.size() || line.startsWith("#"))
          && fewestMissing > 0
          && mayBeReading(line);
    }
    if (layout == null || options.takesFurtherCells) {
      return false;
    }
    List<String> cells = cells(line, layout.separator());
    int listed = options.columns.size();
    return cells.size() > listed && CsvLines.filled(cells.subList(listed, cells.size())) > 0;
  }

  private boolean mayBeReading(String line) {
    return CsvLines.mayBeReading(line, options);
  }

  private List<String> cells(String record, char separator) {
    return options.hasQuotes
        ? CsvLines.cells(record, separator)
        : CsvLines.split(record, separator);
  }

  private void miss(int missing, int line, String fault) {
    if (missing < fewestMissing) {
      fewestMissing = missing;
      String shown = BadInputException.printable(lines.get(line).replace('\t', ' '), 200);
      miss = fatal(line, fault + "; the line is \"" + shown + '"');
    }
  }

  private @Nullable String fault(CsvLayout candidate) {
    if (candidate.fields().length > InputLimits.MAX_COLUMNS) {
      return "the header has over "
          + InputLimits.MAX_COLUMNS
          + " columns, which is the limit. "
          + InputLimits.LOST_LINE_ENDS;
    }
    return candidate.fault(options);
  }

  private static BadInputException fatal(int linesAbove, String reason) {
    return InputFormat.CSV.fault(linesAbove + 1L, reason);
  }
}
