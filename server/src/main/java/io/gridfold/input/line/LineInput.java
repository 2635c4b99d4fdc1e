package io.gridfold.input.line;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.input.row.Batches;
import io.gridfold.input.row.Field;
import io.gridfold.input.row.Hemispheres;
import io.gridfold.input.row.InputKey;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.PlainRow;
import io.gridfold.input.row.PlainText;
import io.gridfold.input.row.RowDraft;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.InputLimits;
import io.gridfold.input.text.Times;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads one input of InfluxDB's line protocol, {@code measurement,tag=text field=1.5 time}. All its
 * lines must pass {@link TakenMeasurements}. {@link PlainLines} is offered each line first. One
 * thread uses it.
 */
public final class LineInput {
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
  private final InputKey tags;
  private final InputKey fields;

  /** One for each dataset. */
  private final List<TakenMeasurements> measurements = new ArrayList<>();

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
    options
        .all()
        .forEach(own -> measurements.add(new TakenMeasurements(own, batches, measurements.size())));
    draft = new RowDraft(options, '.', clockMillis, batches);
    tags = InputKey.forAll(options, InputKey::tags);
    fields = InputKey.forAll(options, own -> InputKey.fields(own.names, own.dataset));
  }

  public void read() throws IOException {
    var row = new PlainRow(text, options, '.', clockMillis, batches);
    var plain = new PlainLines(text, row, options, tags, fields, measurements.getFirst());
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
    fieldsInLine = 0;
    String time = !measurement.isEmpty() && readTags() && readFields() ? tokens.name(false) : null;
    boolean whole =
        time != null
            && (time.isEmpty() || integerEnd(time) == time.length())
            && tokens.endsAfterBlanks();
    if (!whole && tokens.spansLines()) {
      // Nobody can tell which of those lines were rows, so on_error=skip cannot go on.
      throw tokens.fatal("a quote that opens here is closed on a later line, in the wrong place");
    }
    String fault = time != null && whole ? finish(time) : syntaxFault(time);
    if (fault == null && !draft.lacksValues() && draft.fault() == null) {
      fault = takeMeasurement(line, measurement);
    }
    if (fault == null) {
      draft.end(line);
      batches.handOnIfFull();
    } else {
      draft.reject(line, fault);
    }
  }

  /** Each dataset that a line gives a reading must take it. */
  private @Nullable String takeMeasurement(long line, String measurement) {
    for (int share = 0; share < measurements.size(); share++) {
      TakenMeasurements own = measurements.get(share);
      if (draft.feeds(share) && own.fault(measurement) instanceof String fault) {
        if (!own.areDeclared()) {
          throw batches.format.fault(line, fault);
        }
        return fault;
      }
    }
    for (int share = 0; share < measurements.size(); share++) {
      if (draft.feeds(share)) {
        measurements.get(share).take(measurement);
      }
    }
    return null;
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
      set(key, tags.inside(key), tokens.name(true));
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
      if (tokens.skip('"')) {
        set(key, fields.inside(key), tokens.string());
      } else {
        String bare = tokens.name(true);
        var _ = draft.offer(fields.inside(key), (own, field) -> setBare(own, field, bare));
      }
    } while (tokens.skip(','));
    return tokens.skipSpaces() || tokens.isAtEnd();
  }

  private static void setBare(RowDraft draft, Field field, String bare) {
    int end = integerEnd(bare);
    if (end > 0
        && end == bare.length() - 1
        && (bare.endsWith("i") || (bare.endsWith("u") && !bare.startsWith("-")))) {
      set(draft, field, bare.substring(0, end));
    } else if (end == bare.length() || (!field.isOfSensor() && isDecimal(bare, end))) {
      draft.setNumber(field, bare.toCharArray(), 0, bare.length());
    } else if (field.tag() >= 0 && BOOLEAN.matcher(bare).matches()) {
      set(draft, field, Boolean.toString(Character.toLowerCase(bare.charAt(0)) == 't'));
    } else {
      String wanted =
          field == Field.SENSOR
              ? "text in quotes, or an integer"
              : field.tag() >= 0 ? "text in quotes, or a number" : "a number";
      draft.fail(
          field, draft.options.names.title(field) + " must be " + wanted + ", not " + quote(bare));
    }
  }

  /** Where the digits end that a text begins with, after any minus, or -1 if there are none. */
  private static int integerEnd(String text) {
    return digitsEnd(text, text.startsWith("-") ? 1 : 0);
  }

  private static int digitsEnd(String text, int from) {
    int at = from;
    while (at < text.length() && Times.isDigit(text.charAt(at))) {
      at++;
    }
    return at > from ? at : -1;
  }

  /** The pattern alone took a quarter of the time of a line with several values. */
  private static boolean isDecimal(String text, int integerEnd) {
    return (text.startsWith(".", integerEnd) && digitsEnd(text, integerEnd + 1) == text.length())
        || DECIMAL.matcher(text).matches();
  }

  private void set(String name, InputKey key, String value) {
    if (!draft.offer(key, (own, field) -> set(own, field, value))) {
      int letters = Hemispheres.of(value.toCharArray(), 0, value.length());
      draft.passUnread(letters != 0 && Hemispheres.mayBeUnder(name) ? letters : 0);
    }
  }

  private static void set(RowDraft draft, Field field, String value) {
    draft.set(field, value.toCharArray(), 0, value.length());
  }

  /** Gives what is wrong with the line as a whole. */
  private @Nullable String finish(String time) {
    if (draft.lacksValues()) {
      return null;
    }
    if (time.isEmpty()) {
      return "the line has no time. The clock cannot stand in, or a retry would count it twice";
    }
    int missing = options.missingKeysBeside(draft.held() | Field.TIME.bit());
    if (missing != 0) {
      boolean placeless = (missing & (Field.LAT.bit() | Field.LON.bit())) != 0;
      return missing(Field.first(missing)) + (placeless && fieldsInLine == 1 ? ONE_FIELD : "");
    }
    if (draft.further.lackedKey("tag or field") instanceof String fault) {
      return fault;
    }
    try {
      draft.setMillis(options.precision.millis(Long.parseLong(time), clockMillis.getAsLong()));
    } catch (NumberFormatException _) {
      return "time " + quote(time) + " does not fit in 64 bits";
    } catch (BadInputException e) {
      return e.reason();
    }
    return draft.settle();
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
