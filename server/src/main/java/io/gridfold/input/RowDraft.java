package io.gridfold.input;

import io.gridfold.input.TimeDoubts.Sign;
import io.gridfold.input.TimeDoubts.Spelling;
import io.gridfold.reading.Rows;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The row being read, in any format. Fields are converted as they arrive, since the tokenizers
 * reuse their buffers, and faults wait for the row's end. One thread uses it.
 */
final class RowDraft {
  private final TimeReader times;
  private final NumberReader numbers;
  private final LongSupplier clockMillis;
  private final Batches batches;
  private final byte[] sensor = new byte[Rows.MAX_SENSOR_BYTES];
  private final @Nullable String[] faults = new String[Field.ALL.size()];
  private final boolean hasConstant;
  private String date = "";
  private String clock = "";
  private int faultyFields;
  private int sensorLength;
  private long timeMillis;
  private @Nullable Spelling spelling;
  private int latE7;
  private int lonE7;
  private long valueE6;

  RowDraft(InputOptions options, char likelyMark, LongSupplier clockMillis, Batches batches) {
    this.times = options.times;
    this.numbers = new NumberReader(options.decimalMark, likelyMark, batches.doubts);
    this.clockMillis = clockMillis;
    this.batches = batches;
    hasConstant = options.constantE6 != null;
    valueE6 = options.constantE6 == null ? 0 : options.constantE6;
  }

  /** Sets a field, in place of whatever it held. All but a sensor may have blanks around it. */
  void set(Field field, char[] text, int start, int end) {
    int from = field == Field.SENSOR ? start : skipBlanks(text, start, end);
    int until = field == Field.SENSOR ? end : dropBlanks(text, from, end);
    if (from == until) {
      fail(field, field.key + " is empty");
    } else {
      setTrimmed(field, text, from, until);
    }
  }

  /** As {@link #set}, for text that is not empty and has no blanks around it. */
  void setTrimmed(Field field, char[] text, int from, int until) {
    convert(field, text, from, until, false);
  }

  /** As {@link #set}, for a bare number of JSON or line protocol. */
  void setNumber(Field field, char[] text, int from, int until) {
    convert(field, text, from, until, true);
  }

  private void convert(Field field, char[] text, int from, int until, boolean bare) {
    try {
      switch (field) {
        case SENSOR -> sensorLength = SensorText.encode(text, from, until, sensor);
        case TIME -> setTime(text, from, until);
        case LAT -> latE7 = numbers.position(field, text, from, until);
        case LON -> lonE7 = numbers.position(field, text, from, until);
        case VALUE -> setValue(text, from, until, bare);
        case POSITION -> setPosition(text, from, until);
        case DATE -> date = new String(text, from, until - from);
        case CLOCK -> clock = new String(text, from, until - from);
      }
      faultyFields &= ~field.bit();
    } catch (BadInputException e) {
      fail(field, e.reason());
    }
  }

  private void setTime(char[] text, int from, int until) {
    timeMillis = times.readInDoubt(text, from, until, clockMillis.getAsLong());
    Sign sign = times.sign(text, from, until, timeMillis);
    if (sign == Sign.INTERVAL) {
      batches.doubts.times.showInterval();
      throw new BadInputException(TimeSlots.fault(new String(text, from, until - from)));
    }
    boolean sure = sign == Sign.FINE || sign == Sign.NONE;
    spelling = sure ? null : new Spelling(sign, new String(text, from, until - from));
    if (sign == Sign.FINE) {
      batches.doubts.times.showFine();
    }
  }

  private void setValue(char[] text, int from, int until, boolean bare) {
    if (!hasConstant) {
      valueE6 = numbers.value(text, from, until, bare);
    }
  }

  /** Reads {@code lat,lon}, perhaps in parentheses. Square brackets often have longitude first. */
  private void setPosition(char[] text, int from, int until) {
    int inset = text[from] == '(' && text[until - 1] == ')' ? 1 : 0;
    int comma = from;
    while (comma < until && text[comma] != ',') {
      comma++;
    }
    if (comma == until) {
      throw new BadInputException(
          "position "
              + BadInputException.quote(text, from, until)
              + " is not a latitude and a longitude, as in 52.52,13.40");
    }
    latE7 = partOfPosition(Field.LAT, text, from + inset, comma);
    lonE7 = partOfPosition(Field.LON, text, comma + 1, until - inset);
  }

  private int partOfPosition(Field field, char[] text, int start, int end) {
    int from = skipBlanks(text, start, end);
    return numbers.partOfPosition(field, text, from, dropBlanks(text, from, end));
  }

  void setMillis(long millis) {
    timeMillis = millis;
  }

  /** Sets the time from its two parts, which have been set or failed. */
  void joinTime() {
    char[] joined = (date + ' ' + clock).toCharArray();
    if ((faultyFields & Field.TIME_PARTS) == 0) {
      setTrimmed(Field.TIME, joined, 0, joined.length);
    }
  }

  /**
   * Settles a row whose keys have all passed, and hold every needed field. Gives what is wrong with
   * it as a whole.
   */
  @Nullable String settle(KeyChoice choice) {
    for (int tied = choice.tied(); tied != 0; tied &= tied - 1) {
      fail(Field.first(tied), ColumnNames.repeated(Field.first(tied), "key"));
    }
    if ((choice.seen() & Field.TIME.bit()) != 0) {
      faultyFields &= ~Field.TIME_PARTS;
    } else if ((choice.seen() & Field.TIME_PARTS) != 0) {
      joinTime();
    }
    boolean twoValues = hasConstant && (choice.seen() & Field.VALUE.bit()) != 0;
    return twoValues ? InputOptions.CONSTANT_AND_VALUE : null;
  }

  /** Whether no position has shown a decimal comma since the last that showed a point. */
  boolean readsPoints() {
    return numbers.readsPoints();
  }

  void fail(Field field, String reason) {
    faultyFields |= field.bit();
    faults[field.index()] = reason;
  }

  /** The latest sensor that was valid. */
  String sensor() {
    return new String(sensor, 0, sensorLength, StandardCharsets.UTF_8);
  }

  boolean isFaulty() {
    return faultyFields != 0;
  }

  /** Ends a row whose needed fields have all been set or failed. */
  void end(long line) {
    if (faultyFields != 0) {
      Field first = Field.first(faultyFields);
      boolean swapped =
          first == Field.LAT
              && (faultyFields & Field.LON.bit()) == 0
              && numbers.wouldFitSwapped(lonE7);
      reject(
          line, faults[first.index()] + (swapped ? "; are latitude and longitude swapped?" : ""));
      return;
    }
    char mark = numbers.doubtfulMark();
    boolean sure =
        spelling == null && (mark == NumberReader.NO_MARK || mark == batches.doubts.shownMark());
    if (sure && !batches.doubts.holdsRows()) {
      batches.rows().add(sensor, 0, sensorLength, timeMillis, latE7, lonE7, valueE6);
    } else {
      byte[] name = Arrays.copyOf(sensor, sensorLength);
      batches.doubts.add(
          new Doubts.Row(line, name, timeMillis, latE7, lonE7, valueE6, mark, spelling));
    }
  }

  /** Ends a row that is bad as a whole. */
  void reject(long line, String reason) {
    discard();
    batches.reject(line, reason);
  }

  /** Ends a row that repeats the header. */
  void endHeader() {
    discard();
    batches.repeatHeader();
  }

  /** Ends a row that is no reading, and no fault either. */
  void discard() {
    faultyFields = 0;
    numbers.forgetRow();
  }

  static int skipBlanks(char[] text, int from, int until) {
    int at = from;
    while (at < until && isBlank(text[at])) {
      at++;
    }
    return at;
  }

  static int dropBlanks(char[] text, int from, int until) {
    int at = until;
    while (at > from && isBlank(text[at - 1])) {
      at--;
    }
    return at;
  }

  private static boolean isBlank(char c) {
    return c == ' ' || c == '\t' || c == '\u00a0';
  }
}
