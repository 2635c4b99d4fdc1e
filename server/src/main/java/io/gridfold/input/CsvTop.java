package io.gridfold.input;

import static io.gridfold.input.CsvLines.cells;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the top of a CSV input, line by line, to find its separator, its columns and its first row.
 * The header is the first line that names every needed column. A {@code #} line that does so is the
 * header only if no plain one follows before the rows. One thread uses it.
 */
final class CsvTop {
  static final int MAX_LINES = 1000;

  private static final char[] SEPARATORS = CsvLines.SEPARATORS.toCharArray();

  /** Working this out would be a third of the cost of a request with one row. */
  private static final CsvLayout USUAL =
      CsvLayout.of(',', cells(CsvExport.HEADER, ','), InputOptions.DEFAULTS);

  private record Miss(int missing, BadInputException fault) {}

  private final InputOptions options;
  private final List<String> passed = new ArrayList<>();
  private @Nullable CsvLayout layout;
  private @Nullable CsvLayout commented;

  /**
   * With no header, the layout of a {@code #} line that is a row or a comment, as the rest shows.
   */
  private @Nullable CsvLayout guessed;

  /** With no header, the lines above the first row, for each separator that the input may have. */
  private final Map<Character, Integer> linesAboveBySeparator = new HashMap<>();

  /** With no header, the lines above the one whose quote is still open, or -1. */
  private int linesAboveOpenQuote = -1;

  private int linesAboveRows;
  private @Nullable Miss nearestMiss;
  private @Nullable Miss nearestComment;
  private int filledLines;

  /** What is wrong with the first filled line if no other follows. */
  private @Nullable BadInputException faultIfAlone;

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

  /** As {@link #take(String)}, for a record of several lines. */
  boolean take(String record, int lines) {
    boolean over = take(record);
    for (int more = 1; more < lines; more++) {
      linesAboveRows += linesAboveRows == passed.size() ? 1 : 0;
      passed.add("");
    }
    return over;
  }

  /** Takes the next line, and says whether the search is over. */
  boolean take(String line) {
    if (passed.isEmpty() && options.expectsUsualHeader() && line.equals(CsvExport.HEADER)) {
      layout = USUAL;
      linesAboveRows = 1;
      return true;
    }
    if (line.startsWith(CsvExport.BROKEN_OFF)) {
      throw fatal(passed.size(), CsvExport.BROKEN_OFF_FAULT);
    }
    if (!CsvLines.isEmpty(line)) {
      if (layout == null && options.columns == null) {
        takeAsHeader(line);
      } else if (layout == null && options.columns != null) {
        takeAsFirstRow(line, options.columns);
        pairQuotes(line);
      }
      faultIfAlone = ++filledLines == 1 ? gluedLines(line) : null;
    }
    if (layout == null
        && guessed == null
        && linesAboveRows == passed.size()
        && (CsvLines.isEmpty(line) || CsvLines.isComment(line))) {
      linesAboveRows++;
    }
    passed.add(line);
    chars += line.length() + 2;
    if (layout != null && faultIfAlone == null) {
      return true;
    }
    boolean atLimit = passed.size() >= MAX_LINES || chars > Input.MAX_LINE_CHARS;
    if (atLimit && layout() == null) {
      throw new BadInputException("no row is among the first " + passed.size() + " lines");
    }
    return atLimit;
  }

  /** The layout, or null for an input with nothing but empty lines and comments. */
  @Nullable CsvLayout layout() {
    if (faultIfAlone != null) {
      throw faultIfAlone;
    }
    CsvLayout found = layout != null ? layout : commented != null ? commented : guessed;
    if (found == null && nearestMiss != null) {
      boolean comment = nearestComment != null && nearestComment.missing < nearestMiss.missing;
      throw (nearestComment != null && comment ? nearestComment : nearestMiss).fault;
    }
    for (int i = 0; found == null && i < passed.size(); i++) {
      // With no row below them, such lines are no notes on rows.
      String line = passed.get(i);
      if (CsvLines.isLikeRow(line, mayStartRow(line) ? 2 : 4)) {
        throw fatal(i, "this is a row with too few cells, or a comment with no row below it");
      }
    }
    return found;
  }

  int linesAboveRows() {
    return linesAboveRows;
  }

  int linesTaken() {
    return passed.size();
  }

  private void takeAsHeader(String line) {
    if (commented != null
        && (commented.fits(cells(line, commented.separator()))
            || (CsvLines.isComment(line) && isLikeRow(line)))) {
      layout = commented;
      return;
    }
    boolean comment = CsvLines.isComment(line);
    for (char separator : SEPARATORS) {
      if (separator == ',' || line.indexOf(separator) >= 0) {
        CsvLayout candidate = CsvLayout.of(separator, cells(line, separator), options);
        String fault = fault(candidate);
        if (fault == null) {
          takeHeader(candidate, comment);
          return;
        }
        if (candidate.missing() == 0 && !comment) {
          throw fatal(passed.size(), fault);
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

  private void takeHeader(CsvLayout header, boolean comment) {
    if (comment && commented != null) {
      if (!commented.readsLike(header)) {
        throw fatal(passed.size(), "two # lines name the columns in different orders; remove one");
      }
      return;
    }
    refuseRowsAbove(header);
    linesAboveRows = passed.size() + 1;
    if (comment) {
      commented = header;
    } else {
      layout = header;
    }
  }

  /** Without a header, a line is passed over only if it cannot be a row, not even a bad one. */
  private void takeAsFirstRow(String line, List<String> columns) {
    if (guessed == null) {
      linesAboveRows = passed.size();
    }
    CsvLayout widest = null;
    int mostCells = 1;
    for (char separator : SEPARATORS) {
      if (line.indexOf(separator) >= 0) {
        List<String> cells = cells(line, separator);
        CsvLayout candidate = CsvLayout.of(separator, columns, options);
        if (candidate.fits(cells)) {
          takeRow(candidate, true, !line.startsWith("# "));
          return;
        }
        int filled = (int) cells.stream().filter(cell -> !cell.isBlank()).count();
        if (filled > mostCells) {
          mostCells = filled;
          widest = candidate;
        }
      }
    }
    if (widest == null && !line.startsWith("#")) {
      String shown = CsvLines.unhidden(line, bare -> fits(bare, columns));
      if (!shown.equals(line)) {
        takeAsFirstRow(shown, columns);
        return;
      }
    }
    if (!line.startsWith("#") || isLikeRow(line)) {
      if (widest != null) {
        takeRow(widest, guessed == null, guessed == null && !line.startsWith("#"));
      }
      miss(0, "the cells must be separated by commas, semicolons or tabs", line);
    }
  }

  /** What passed for a title is the start of the first row, if that closes its quote. */
  private void pairQuotes(String line) {
    if (line.startsWith("#") || !CsvLines.hasOddQuotes(line)) {
      return;
    }
    if (layout != null && linesAboveOpenQuote >= 0) {
      linesAboveRows = Math.min(linesAboveRows, linesAboveOpenQuote);
    }
    linesAboveOpenQuote = linesAboveOpenQuote < 0 && line.startsWith("\"") ? passed.size() : -1;
  }

  private boolean fits(String line, List<String> columns) {
    return CsvLines.separatorsIn(line)
        .anyMatch(
            separator -> CsvLayout.of(separator, columns, options).fits(cells(line, separator)));
  }

  /** A line that may be a comment must not settle the separator of the rows below it. */
  private void takeRow(CsvLayout row, boolean bestSoFar, boolean settles) {
    int above = linesAboveBySeparator.computeIfAbsent(row.separator(), _ -> passed.size());
    if (bestSoFar) {
      guessed = row;
      linesAboveRows = above;
    }
    if (settles) {
      layout = row;
    }
  }

  /** The fault of an input's only line, if that looks like several without their line ends. */
  private @Nullable BadInputException gluedLines(String line) {
    if (options.columns != null && guessed != null) {
      List<String> cells = cells(line, guessed.separator());
      int named = options.columns.size();
      boolean more = cells.size() > named && !cells.stream().skip(named).allMatch(String::isBlank);
      return more
          ? fatal(
              passed.size(),
              "the only line has "
                  + (cells.size() > CsvLines.MAX_COLUMNS
                      ? "over " + CsvLines.MAX_COLUMNS
                      : cells.size())
                  + " cells but columns= lists "
                  + named
                  + ". Add a comma to columns= for each column to pass over, or put quotes around a"
                  + " decimal comma. "
                  + Input.LOST_LINE_ENDS)
          : null;
    }
    if (!CsvLines.hasDigit(line) || (!CsvLines.holdsTime(line) && CsvLines.numbers(line) < 2)) {
      return null;
    }
    boolean header =
        layout != null
            || commented != null
            || (CsvLines.isComment(line) && CsvLines.pieces(line).size() >= 4)
            || Integer.bitCount(options.names.namedAmong(CsvLines.pieces(line))) >= 2;
    return header
        ? fatal(
            passed.size(),
            "the only line is a header or comment that holds a time. " + Input.LOST_LINE_ENDS)
        : null;
  }

  private boolean isLikeRow(String line) {
    // A time and a number behind a word such as #17 are the start of a row that was cut short.
    boolean cutShort =
        mayStartRow(line)
            && CsvLines.holdsTime(line)
            && CsvLines.pieces(line).stream()
                .anyMatch(cell -> CsvLines.isNumber(cell) && !CsvLines.holdsTime(cell));
    boolean note =
        CsvLines.pieces(line).size() < expected().named()
            && CsvLines.numbers(line) < 2
            && !suitsColumns(line);
    return cutShort
        || (!note
            && CsvLines.isLikeRow(line, Math.min(4, Integer.bitCount(options.neededFields()))));
  }

  private boolean mayStartRow(String line) {
    return !line.startsWith("# ") && suitsColumns(line);
  }

  private boolean suitsColumns(String line) {
    CsvLayout columns = expected();
    return CsvLines.separatorsIn(line)
        .limit(1)
        .allMatch(separator -> columns.mayStartWith(cells(line, separator)));
  }

  /** The columns that a row would have, by what is known so far. */
  private CsvLayout expected() {
    if (options.columns != null) {
      return CsvLayout.of(',', options.columns, options);
    }
    return commented != null ? commented : USUAL;
  }

  private void miss(int missing, String fault, String line) {
    boolean comment = CsvLines.isComment(line) && !isLikeRow(line);
    Miss nearest = comment ? nearestComment : nearestMiss;
    if (nearest == null || missing < nearest.missing) {
      String shown = BadInputException.printable(line.replace('\t', ' '), 200);
      var miss = new Miss(missing, fatal(passed.size(), fault + "; the line is \"" + shown + '"'));
      if (comment) {
        nearestComment = miss;
      } else {
        nearestMiss = miss;
      }
    }
  }

  private @Nullable String fault(CsvLayout candidate) {
    if (candidate.fields().length > CsvLines.MAX_COLUMNS) {
      return "the header has over "
          + CsvLines.MAX_COLUMNS
          + " columns, which is the limit. "
          + Input.LOST_LINE_ENDS;
    }
    if (candidate.missing() != 0) {
      return options.names.missing(Field.first(candidate.missing()), "column");
    }
    if (candidate.repeated() != 0) {
      return ColumnNames.repeated(Field.first(candidate.repeated()), "column");
    }
    boolean twoValues = options.constantE6 != null && candidate.column(Field.VALUE) >= 0;
    return twoValues ? InputOptions.CONSTANT_AND_VALUE : null;
  }

  /** Sorted and joined files have rows above a header, and those must not pass for titles. */
  private void refuseRowsAbove(CsvLayout header) {
    Predicate<String> fits = line -> header.fits(cells(line, header.separator()));
    for (int i = 0; i < passed.size(); i++) {
      String line = CsvLines.unhidden(passed.get(i), fits);
      if (!line.startsWith("#") && (fits.test(line) || CsvLines.holdsReading(line))) {
        throw fatal(i, "this row is above the header, which is on line " + (passed.size() + 1));
      }
    }
  }

  private static BadInputException fatal(int linesAbove, String reason) {
    return new BadInputException(InputFormat.CSV, linesAbove + 1L, reason);
  }
}
