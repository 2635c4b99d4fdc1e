package io.gridfold.input.csv;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.RowDraft;
import io.gridfold.input.text.NullMarks;
import io.gridfold.input.text.SensorText;
import org.jspecify.annotations.Nullable;

/**
 * Reads the sensor's cell of CSV, whose text may stand for something else: it may have a guard or
 * escapes, or be the mark of a null. One thread uses it.
 */
final class SensorCell {
  private static final String ESCAPED = "tnrbfv0\\'\"";
  private static final String MEANT = "\t\n\r\b\f\013\0\\'\"";

  private final InputOptions options;
  private final RowDraft draft;

  /** Databases' dumps have tabs between their cells, and backslashes in place of quotes. */
  private final boolean mayHaveEscapes;

  private @Nullable String fault;
  private boolean quoted;

  SensorCell(CsvLayout layout, InputOptions options, RowDraft draft) {
    this.options = options;
    this.draft = draft;
    mayHaveEscapes =
        layout.separator() == '\t' && options.hasQuotes && !options.trustsQuotes && !options.stored;
  }

  void beginRow() {
    fault = null;
    quoted = true;
  }

  /** Takes the sensor, or a part of it. */
  void set(Field field, char[] text, int from, int until, boolean inQuotes) {

    if (options.checksNulls && NullMarks.is(text, from, until)) {
      quoted &= inQuotes;
      fault =
          "sensor "
              + quote(text, from, until)
              + " is how some programs write a null; if it is a name, give nulls=none";
    } else if (mayHaveEscapes && !inQuotes && unescaped(text, from, until).length < until - from) {
      quoted = false;
      fault =
          "sensor "
              + quote(text, from, until)
              + " may hold an escape; give quotes=backslash for a database's dump, or quotes=rfc4180 if the backslash is text";
    }
    int start = SensorText.hasGuard(text, from, until) ? from + 1 : from;
    if (options.hasEscapes) {
      char[] name = unescaped(text, start, until);
      draft.set(field, name, 0, name.length);
    } else {
      draft.set(field, text, start, until);
    }
  }

  /**
   * What is wrong with the row's sensor.
   *
   * @param quotesShowText whether the row has a cell with no quotes, as all do unless their writer
   *     quotes its nulls too
   */
  @Nullable String fault(boolean quotesShowText) {
    return quoted && quotesShowText ? null : fault;
  }

  private static char[] unescaped(char[] text, int from, int until) {
    var name = new StringBuilder(until - from);
    for (int at = from; at < until; at++) {
      int escape = text[at] == '\\' && at + 1 < until ? ESCAPED.indexOf(text[at + 1]) : -1;
      name.append(escape < 0 ? text[at] : MEANT.charAt(escape));
      at += escape < 0 ? 0 : 1;
    }
    return name.toString().toCharArray();
  }
}
