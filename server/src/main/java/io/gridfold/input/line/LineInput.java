package io.gridfold.input.line;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.input.row.Batches;
import io.gridfold.input.row.Field;
import io.gridfold.input.row.InputKey;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.KeyChoice;
import io.gridfold.input.row.PlainRow;
import io.gridfold.input.row.PlainText;
import io.gridfold.input.row.RowDraft;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.InputLimits;
import java.io.IOException;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads one input of InfluxDB's line protocol, {@code measurement,tag=text field=1.5 time}. All its
 * lines must pass {@link TakenMeasurements}. {@link PlainLines} is offered each line first. One
 * thread uses it.
 */
public final class LineInput {
  private static final Pattern WHOLE = Pattern.compile("-?\\d++i|\\d++u");
  private static final Pattern DIGITS = Pattern.compile("-?\\d++");
  private static final Pattern BOOLEAN = Pattern.compile("[tT](rue)?|TRUE|[fF](alse)?|FALSE");
  private static final Pattern DECIMAL =
      Pattern.compile("[-+]?(\\d++\\.?+\\d*+|\\.\\d++)([eE][-+]?\\d++)?");

  /** A field, and then another or a time. */
  private static final Pattern READING = Pattern.compile("=[^\\s=,]++(,[^\\s=,]++=| ++\\d)");

  /** A single line that was put out of use. */
  private static final Pattern ONE_READING =
      Pattern.compile("\\s*+(\\S++ )?[^\\s=]++=\\S++ \\d++\\s*+");

  private static final String FORM =
      "a line must look like cars,sensor=car-17 lat=52.52,lon=13.4,value=47.5 1799136000250000000,"
          + " with a backslash before any other space, comma or = outside quotes";

  private static final String ONE_FIELD =
      ". InfluxDB's exports give each field a line of its own; save whole points as CSV in place of one, as with"
          + " influx -database DB -precision rfc3339 -format csv -execute 'SELECT * FROM cars'";

  private final PlainText text;
  private final LineTokens tokens;
  private final InputOptions options;
  private final LongSupplier clockMillis;
  private final Batches batches;
  private final RowDraft draft;
  private final KeyChoice choice = new KeyChoice();
  private final InputKey tags;
  private final InputKey fields;
  private final TakenMeasurements measurements;
  private long filledLines;
  private int fieldsInLine;

  /** What is wrong with the first filled line if no other follows. */
  private @Nullable BadInputException faultIfAlone;

  public LineInput(
      PlainText text, InputOptions options, LongSupplier clockMillis, Batches batches) {
    this.text = text;
    this.options = options;
    this.clockMillis = clockMillis;
    this.batches = batches;
    tokens = new LineTokens(text);
    measurements = new TakenMeasurements(options, batches);
    draft = new RowDraft(options, '.', clockMillis, batches);
    tags = InputKey.tags(options.names);
    fields = InputKey.fields(options.names, options.dataset);
  }

  public void read() throws IOException {
    var row = new PlainRow(text, options, '.', clockMillis, batches);
    var plain = new PlainLines(text, row, options, tags, fields, measurements);
    while (text.hasMore()) {
      if (PlainRow.suits(options, '.') && draft.readsPoints() && text.takeLine(plain)) {
        tokens.countLine();
        filledLines++;
      } else {
        readLine();
        tokens.endLine();
      }
    }
    if (filledLines == 1 && faultIfAlone != null) {
      throw faultIfAlone;
    }
  }

  private void readLine() throws IOException {
    long line = tokens.beginLine();
    String measurement = tokens.name(false).replace("\ufeff", "");
    if (measurement.isEmpty() && tokens.endsAfterBlanks()) {
      return;
    }
    filledLines++;
    if (measurement.startsWith("#")) {
      if (filledLines == 1 && isGlued(tokens.restOfLine())) {
        faultIfAlone =
            tokens.fatal(
                "the only line is a comment that holds a reading. " + InputLimits.LOST_LINE_ENDS);
      }
      return;
    }
    if (measurement.equals("CREATE") && tokens.isBefore(" DATABASE ")) {
      // InfluxDB's exports begin so.
      return;
    }
    choice.beginRow();
    fieldsInLine = 0;
    String time = !measurement.isEmpty() && readTags() && readFields() ? tokens.name(false) : null;
    boolean whole =
        time != null
            && (time.isEmpty() || DIGITS.matcher(time).matches())
            && tokens.endsAfterBlanks();
    if (!whole && tokens.spansLines()) {
      // Nobody can tell which of those lines were rows, so on_error=skip cannot go on.
      throw tokens.fatal("a quote that opens here is closed on a later line, in the wrong place");
    }
    String fault = time != null && whole ? finish(time) : syntaxFault(time);
    if (fault == null && draft.fault() == null) {
      fault = measurements.take(measurement);
      if (fault != null && !measurements.areDeclared()) {
        throw batches.format.fault(line, fault);
      }
    }
    if (fault == null) {
      draft.end(line);
      batches.handOnIfFull();
    } else {
      draft.reject(line, fault);
    }
  }

  /** Takes what follows a comment's first word. */
  private boolean isGlued(String rest) throws IOException {
    return READING.matcher(rest).find() && !(text.hasMore() && ONE_READING.matcher(rest).matches());
  }

  private static String syntaxFault(@Nullable String time) {
    return time == null
        ? FORM
        : "the fields must be followed by a whole number, the time, and nothing else, but are"
            + " followed by "
            + quote(time)
            + ". "
            + InputLimits.LOST_LINE_ENDS;
  }

  private boolean readTags() throws IOException {
    while (tokens.skip(',')) {
      String key = tokens.name(true);
      if (key.isEmpty() || !tokens.skip('=')) {
        return false;
      }
      set(key, choice.offer(tags.inside(key)), tokens.name(true));
    }
    return tokens.skipSpaces();
  }

  private boolean readFields() throws IOException {
    do {
      String key = tokens.name(true);
      if (key.isEmpty() || !tokens.skip('=')) {
        return false;
      }
      fieldsInLine++;
      int won = choice.offer(fields.inside(key));
      if (tokens.skip('"')) {
        set(key, won, tokens.string());
      } else {
        setBare(won, tokens.name(true));
      }
    } while (tokens.skip(','));
    return tokens.skipSpaces() || tokens.isAtEnd();
  }

  private void setBare(int won, String bare) {
    for (int mask = won; mask != 0; mask &= mask - 1) {
      Field field = Field.first(mask);
      if (WHOLE.matcher(bare).matches()) {
        set(field, bare.substring(0, bare.length() - 1));
      } else if ((field.isOfSensor() ? DIGITS : DECIMAL).matcher(bare).matches()) {
        draft.setNumber(field, bare.toCharArray(), 0, bare.length());
      } else if (field.tag() >= 0 && BOOLEAN.matcher(bare).matches()) {
        set(field, Boolean.toString(Character.toLowerCase(bare.charAt(0)) == 't'));
      } else {
        String wanted =
            field == Field.SENSOR
                ? "text in quotes, or an integer"
                : field.tag() >= 0 ? "text in quotes, or a number" : "a number";
        draft.fail(
            field, options.names.title(field) + " must be " + wanted + ", not " + quote(bare));
      }
    }
  }

  private void set(String key, int won, String value) {
    if (won == 0) {
      draft.passUnread(key, value.toCharArray(), 0, value.length());
    }
    for (int mask = won; mask != 0; mask &= mask - 1) {
      set(Field.first(mask), value);
    }
  }

  private void set(Field field, String value) {
    draft.set(field, value.toCharArray(), 0, value.length());
  }

  /** Gives what is wrong with the line as a whole. */
  private @Nullable String finish(String time) {
    if (time.isEmpty()) {
      return "the line has no time. The clock cannot stand in, or a retry would count it twice";
    }
    int missing = options.missingBeside(choice.seen() | Field.TIME.bit());
    if (missing != 0) {
      boolean placeless = (missing & (Field.LAT.bit() | Field.LON.bit())) != 0;
      return missing(Field.first(missing)) + (placeless && fieldsInLine == 1 ? ONE_FIELD : "");
    }
    try {
      draft.setMillis(options.precision.millis(Long.parseLong(time), clockMillis.getAsLong()));
    } catch (NumberFormatException _) {
      return "time " + quote(time) + " does not fit in 64 bits";
    } catch (BadInputException e) {
      return e.reason();
    }
    return draft.settle(choice);
  }

  private String missing(Field field) {
    if (!options.names.isGiven(field) && field == Field.SENSOR) {
      return "no tag is named \"sensor\" or \"id\"; name the tag or field with sensor=NAME";
    }
    if (!options.names.isGiven(field) && field == Field.VALUE) {
      return "no field is named "
          + quote(options.dataset)
          + " or \"value\"; name it with value=NAME, or give constant=1 if there is none";
    }
    return options.names.missing(field, "tag or field");
  }
}
