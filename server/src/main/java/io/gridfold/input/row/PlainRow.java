package io.gridfold.input.row;

import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Decimals;
import io.gridfold.input.text.NullMarks;
import io.gridfold.input.text.Precision;
import io.gridfold.input.text.SensorText;
import io.gridfold.input.text.TagReader;
import io.gridfold.input.text.Times;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tag;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Reads the fields of a row from {@link PlainText}. It takes only what is certainly valid, and
 * gives it the meaning that {@link RowDraft} would. It never says what is wrong: a row that it does
 * not take is read again in the general way. One thread uses it.
 */
public final class PlainRow {
  private static final int MOST_CHARS = 40;
  private static final long NONE = Decimals.NOT_A_NUMBER;

  /** As in {@code 2027-01-05T08:00}. */
  private static final int MINUTE_CHARS = 16;

  private final PlainText text;
  private final TimeReader times;
  private final InputOptions options;
  private final LongSupplier clockMillis;
  private final Batches batches;
  private final char mark;
  private final boolean markIsStated;
  private final boolean hasConstant;
  private final boolean checksHemispheres;
  private final boolean checksNulls;
  private final int[] choices;
  private final char[] chars = new char[MOST_CHARS];

  /** The text of the latest minute whose times are all valid, and when it starts. */
  private long minuteHead;

  private long minuteTail;
  private long minuteMillis = NONE;

  /** When that minute's day starts, if its times are all valid too. */
  private long dayMillis = NONE;

  private byte[] unescaped = {};

  /** Where the sensor is in the text, or -1 if it is in {@link #unescaped}. */
  private int sensorAt;

  private int sensorLength;
  private long timeMillis;
  private long latE7;
  private long lonE7;
  private long valueE6;

  /** How many digits followed the latest number's mark. */
  private int decimals;

  /** What this row means to {@link Doubts}. */
  private boolean showsMark;

  private boolean mayGroup;

  /** The {@link Hemispheres} that the row's unread cells name. */
  private int unreadHemispheres;

  public PlainRow(
      PlainText text, InputOptions options, char mark, LongSupplier clockMillis, Batches batches) {
    this.text = text;
    this.times = options.times;
    this.options = options;
    this.mark = mark;
    choices = new int[options.tags().list().size()];
    this.clockMillis = clockMillis;
    this.batches = batches;
    markIsStated = options.decimalMark != NumberReader.NO_MARK;
    checksHemispheres = options.checksHemispheres && batches.format != InputFormat.GEOJSON;
    checksNulls = options.checksNulls && batches.format == InputFormat.CSV;
    hasConstant = options.constantE6 != null;
    valueE6 = options.constantE6 == null ? 0 : options.constantE6;
  }

  /** Whether the options let rows be read with this decimal mark. */
  public static boolean suits(InputOptions options, char mark) {
    return options.readsPlainRows
        && (options.decimalMark == NumberReader.NO_MARK || options.decimalMark == mark);
  }

  public void begin() {
    Arrays.fill(choices, Tag.NULL);
    showsMark = false;
    mayGroup = false;
    unreadHemispheres = 0;
  }

  /**
   * Reads a field, or passes a cell that holds none, perhaps in quotes. The caller checks that the
   * cell ends there.
   *
   * @param fields the mask of one field, or 0
   */
  public boolean read(int fields, char separator) {
    boolean quoted = text.skip('"');
    if (fields == 0) {
      int from = text.at;
      text.skipText(quoted ? '"' : separator);
      passUnread(from);
    } else if (!readBare(Field.first(fields), quoted ? '"' : separator)) {
      return false;
    }
    return !quoted || text.skip('"');
  }

  private void passUnread(int from) {
    if (checksHemispheres
        && Hemispheres.mayStartWith(text.bytes[from])
        && text.at - from <= Hemispheres.MOST_CHARS) {
      unreadHemispheres |= Hemispheres.of(widen(from), 0, text.at - from);
    }
  }

  /** As {@link #read}, for a number of JSON. A sensor or a time must be a whole one. */
  public boolean readNumber(int fields) {
    if (fields == 0) {
      return number(Decimals.DEGREE_SCALE) != NONE;
    }
    Field field = Field.first(fields);
    int from = text.at;
    if (field.tag() >= 0) {
      return number(Decimals.DEGREE_SCALE) != NONE && setTag(field, from);
    }
    if (field != Field.SENSOR && field != Field.TIME) {
      boolean taken = field != Field.POSITION && readBare(field, '"');
      mayGroup &= field != Field.VALUE;
      return taken;
    }
    return skipDigits() > 0
        && text.bytes[from] != '0'
        && (field == Field.SENSOR ? setSensor(from) : setTime(from));
  }

  private boolean readBare(Field field, char separator) {
    if (field == Field.SENSOR) {
      int from = text.at;
      text.skipText(separator);
      return setSensor(from);
    }
    if (field == Field.TIME) {
      return readTime(separator);
    }
    if (field.index() > Field.VALUE.index()) {
      if (field.tag() >= 0) {
        int from = text.at;
        text.skipText(separator);
        return setTag(field, from);
      }
      return field == Field.POSITION && mark == '.' && separator != ',' && readPosition();
    }
    long number = number(field == Field.VALUE ? Decimals.VALUE_SCALE : Decimals.DEGREE_SCALE);
    if (field == Field.LAT) {
      latE7 = number;
      showsMark |= decimals > 0;
    } else if (field == Field.LON) {
      lonE7 = number;
      showsMark |= decimals > 0;
    } else if (hasConstant) {
      return false;
    } else {
      valueE6 = number;
      mayGroup = decimals == 3 && !markIsStated;
    }
    return number != NONE;
  }

  private boolean readPosition() {
    if (!readBare(options.lonComesFirst ? Field.LON : Field.LAT, ',') || !text.skip(',')) {
      return false;
    }
    text.skip(' ');
    return readBare(options.lonComesFirst ? Field.LAT : Field.LON, ',');
  }

  /** As {@link #read}, for the value of a tag in line protocol. */
  public boolean readTag(int fields) {
    int from = text.at;
    if (fields == 0) {
      boolean filled = text.skipEscapedName();
      passUnread(from);
      return filled;
    }
    if ((fields & Field.TAGS) != 0) {
      return text.skipName() && setTag(Field.first(fields), from);
    }
    if (fields != Field.SENSOR.bit()) {
      return readBare(Field.first(fields), ',');
    }
    text.skipName();
    return text.skipEscapedName() ? setEscapedSensor(from) : setSensor(from);
  }

  /** Each backslash up to the cursor is an escape. */
  private boolean setEscapedSensor(int from) {
    unescaped = new byte[text.at - from];
    sensorAt = -1;
    sensorLength = 0;
    for (int at = from; at < text.at; at++) {
      if (text.bytes[at] != '\\') {
        unescaped[sensorLength++] = text.bytes[at];
      }
    }
    return isSureSensor(unescaped, 0)
        && new String(unescaped, 0, sensorLength, StandardCharsets.UTF_8).indexOf('\ufffd') < 0;
  }

  /** As {@link #read}, for the value of a field in line protocol. */
  public boolean readField(int fields) {
    int from = text.at;
    if (text.bytes[from] == '"') {
      return read(fields, '"');
    }
    if (fields == 0) {
      return text.skipName();
    }
    if (!readNumber(fields)) {
      return false;
    }
    byte suffix = text.bytes[text.at];
    if (suffix != 'i' && suffix != 'u') {
      return true;
    }
    int end = text.at;
    text.at = suffix == 'i' && text.bytes[from] == '-' ? from + 1 : from;
    skipDigits();
    return text.at == end && text.skip((char) suffix);
  }

  /** Reads the time that ends a line of line protocol. */
  public boolean readTimestamp(Precision precision) {
    int first = text.at;
    long time = 0;
    for (int count = text.skipDigits(); count > 0; count = text.skipDigits()) {
      time =
          time * Decimals.tenTo(count) + PlainText.digits(text.word(text.at - count), count, count);
    }
    // Nineteen digits overflow into the sign at worst.
    if (text.at == first || text.at - first > 19 || time < 0) {
      return false;
    }
    try {
      timeMillis = precision.millis(time, clockMillis.getAsLong());
      return true;
    } catch (BadInputException _) {
      return false;
    }
  }

  /**
   * Adds the row whose needed fields have all been read, unless one is out of range or in doubt.
   */
  public boolean end() {
    if (!settle()) {
      return false;
    }
    batches
        .rows()
        .add(
            sensorAt < 0 ? unescaped : text.bytes,
            Math.max(0, sensorAt),
            sensorLength,
            timeMillis,
            (int) latE7,
            (int) lonE7,
            valueE6);
    if (choices.length > 0) {
      batches.rows().tagLast(options.tags().code(choices));
    }
    batches.handOnIfFull();
    return true;
  }

  /** As {@link #end()}, for a row that goes elsewhere first, with the mask of its fields. */
  public boolean end(int held, Consumer<RowFields> sink) {
    if (!settle()) {
      return false;
    }
    int from = Math.max(0, sensorAt);
    byte[] sensor =
        Arrays.copyOfRange(sensorAt < 0 ? unescaped : text.bytes, from, from + sensorLength);
    int tags = options.tags().code(choices);
    sink.accept(
        RowFields.ofPlain(
            held,
            sensor,
            timeMillis,
            (int) latE7,
            (int) lonE7,
            valueE6,
            tags,
            batches.doubts.shownMark()));
    return true;
  }

  private boolean settle() {
    if (Math.abs(latE7) > NumberReader.MAX_LAT_E7
        || Math.abs(lonE7) > NumberReader.MAX_LON_E7
        || Math.abs(valueE6) >= Decimals.LIMIT
        || Hemispheres.mayMove(unreadHemispheres, latE7, lonE7)
        || (batches.fence != null && !batches.fence.holds((int) latE7, (int) lonE7))) {
      return false;
    }
    Doubts doubts = batches.doubts;
    if (doubts.holdsRows() || (mayGroup && !showsMark && doubts.shownMark() != mark)) {
      return false;
    }
    if (showsMark) {
      doubts.showMark(mark);
    }
    return true;
  }

  /** Reads a decimal that JSON would allow too, with no exponent. */
  private long number(int scale) {
    int from = text.at;
    int sign = ((Byte.toUnsignedInt(text.bytes[from]) ^ '-') - 1) >>> 31;
    long whole = text.word(from + sign);
    int wholeDigits = countDigits(from + sign, whole);
    int at = from + sign + wholeDigits;
    boolean marked = text.bytes[at] == mark;
    long fraction = text.word(at + 1);
    int fractionDigits = marked ? countDigits(at + 1, fraction) : 0;
    at += marked ? 1 + fractionDigits : 0;
    text.at = at;
    decimals = fractionDigits;
    if (wholeDigits == 0
        || ((byte) whole == '0' && wholeDigits > 1)
        || (marked && fractionDigits == 0)) {
      return NONE;
    }

    if (wholeDigits > Long.BYTES || fractionDigits > scale) {
      return at - from > MOST_CHARS
          ? NONE
          : Decimals.scan(widen(from), 0, at - from, mark, scale, false);
    }
    long scaled = PlainText.digits(whole, wholeDigits, wholeDigits) * Decimals.tenTo(scale);
    scaled += marked ? PlainText.digits(fraction, fractionDigits, scale) : 0;
    return (scaled ^ -sign) + sign;
  }

  /** How many digits there are from a place on, where this word is. It may move the cursor. */
  private int countDigits(int from, long word) {
    int count = PlainText.countDigits(word);
    if (count < Long.BYTES) {
      return count;
    }
    text.at = from;
    return skipDigits();
  }

  private int skipDigits() {
    int count = text.skipDigits();
    for (int more = count; more == Long.BYTES; count += more) {
      more = text.skipDigits();
    }
    return count;
  }

  /** Rows mostly come in order of time, so the calendar is worked out once for each minute. */
  private boolean readTime(char separator) {
    int from = text.at;
    long head = text.word(from);
    long tail = text.word(from + Long.BYTES);
    if (head == minuteHead
        && minuteMillis != NONE
        && (tail == minuteTail || turnToMinute(tail))
        && readWithinMinute(from)) {
      timeMillis += minuteMillis;
      return true;
    }
    boolean usual = !times.hasPattern() && readWithinMinute(from);
    long withinMinute = timeMillis;
    int usualEnd = text.at;
    text.at = from;
    text.skipText(separator);
    if (!setTime(from)) {
      return false;
    }
    if (usual
        && text.at == usualEnd
        && timeMillis + 60_000 - clockMillis.getAsLong() <= Times.DAY_MILLIS) {
      minuteHead = head;
      minuteTail = tail;
      minuteMillis = timeMillis - withinMinute;
      long day = minuteMillis - sinceMidnight(tail);
      boolean isAllValid = day >= Times.AMBIGUOUS_BELOW_MILLIS && day <= clockMillis.getAsLong();
      dayMillis =
          isAllValid && day % Times.DAY_MILLIS == 0 && sinceMidnight(tail) >= 0 ? day : NONE;
    }
    return true;
  }

  /** Moves to another minute of the same day, as the rows of a backlog do all the time. */
  private boolean turnToMinute(long tail) {
    long millis = sinceMidnight(tail);
    if (dayMillis == NONE || (tail ^ minuteTail) << 40 != 0 || millis < 0) {
      return false;
    }
    minuteTail = tail;
    minuteMillis = dayMillis + millis;
    return true;
  }

  /** The time of day in a word that ends with {@code hh:mm}, or -1. */
  private static long sinceMidnight(long tail) {
    long hours = PlainText.digits(tail >>> 24, 2, 2);
    long minutes = PlainText.digits(tail >>> 48, 2, 2);
    boolean isTime =
        PlainText.countDigits(tail >>> 24) == 2
            && (byte) (tail >>> 40) == ':'
            && PlainText.countDigits(tail >>> 48) == 2;
    return isTime && hours < 24 && minutes < 60 ? 60_000 * (60 * hours + minutes) : -1;
  }

  /** Reads a time's end, which is {@code :ssZ} or {@code :ss.SSSZ}, as if its minute began at 0. */
  private boolean readWithinMinute(int from) {
    long word = text.word(from + MINUTE_CHARS);
    boolean hasMillis = (byte) (word >>> 24) == '.';
    long seconds = (word >>> 8) & 0xFFFF;
    long millis = hasMillis ? (word >>> 32) & 0xFFFFFF : '0' * 0x010101;
    long both = seconds | (millis << 16);
    text.at = from + MINUTE_CHARS + (hasMillis ? 7 : 3);
    timeMillis = PlainText.digits(both, 5, 5);
    return (byte) word == ':'
        && PlainText.countDigits(both) == 5
        && timeMillis < 60_000
        && text.skip('Z');
  }

  private boolean setSensor(int from) {
    sensorAt = from;
    sensorLength = text.at - from;
    return isTrimmed(from) && isSureSensor(text.bytes, from);
  }

  private boolean isSureSensor(byte[] name, int from) {
    return sensorLength <= Rows.MAX_SENSOR_BYTES
        && !(SensorText.mayBeRounded(name, from, sensorLength) && options.checksSensors)
        && !(checksNulls && NullMarks.is(name, from, from + sensorLength));
  }

  private boolean setTag(Field field, int from) {

    int tag = field.tag();
    int length = text.at - from;
    choices[tag] =
        length > MOST_CHARS ? TagReader.BAD : options.tagReader.choice(tag, widen(from), 0, length);
    return choices[tag] != TagReader.BAD;
  }

  private boolean setTime(int from) {
    if (!isTrimmed(from) || text.at - from > MOST_CHARS) {
      return false;
    }
    try {
      timeMillis = times.read(widen(from), 0, text.at - from, clockMillis.getAsLong());
      return true;
    } catch (BadInputException _) {
      return false;
    }
  }

  /** Whether the text up to the cursor is not empty, and has no blank or guard at its ends. */
  private boolean isTrimmed(int from) {
    return text.at > from && text.bytes[from] > '\'' && text.bytes[text.at - 1] > '\'';
  }

  private char[] widen(int from) {
    for (int at = from; at < text.at; at++) {
      chars[at - from] = (char) text.bytes[at];
    }
    return chars;
  }
}
