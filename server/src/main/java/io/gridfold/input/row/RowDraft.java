package io.gridfold.input.row;

import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Blanks;
import io.gridfold.input.text.InputLimits;
import io.gridfold.input.text.NullMarks;
import io.gridfold.input.text.PointText;
import io.gridfold.input.text.SensorText;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tag;
import io.gridfold.reading.Tags;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The row being read, in any format. Fields are converted as they arrive, since the tokenizers
 * reuse their buffers, and faults wait for the row's end. One thread uses it.
 */
public final class RowDraft {
  private static final char[] NAN = "NaN".toCharArray();

  public final InputOptions options;
  public final FurtherDrafts further;
  private final NumberReader numbers;
  private final LongSupplier clockMillis;
  private final Batches batches;
  private final byte[] sensor = new byte[Rows.MAX_SENSOR_BYTES];
  private final @Nullable String[] faults = new String[Field.ALL.size()];
  private final int[] choices = new int[Tags.MOST];
  private final boolean hasConstant;
  private final @Nullable String[] parts = new String[Field.ALL.size()];
  private final KeyChoice choice = new KeyChoice();

  /** The mask of the fields that the row has had a key for. */
  private int held;

  private int faultyFields;
  private int sensorLength;
  private long timeMillis;
  private int latE7;
  private int lonE7;
  private long valueE6;
  private boolean sensorMayBeRounded;

  /** Whether the row has had a value so far, good or bad. */
  private boolean hasValue;

  /** The {@link Hemispheres} that the row's unread cells name. */
  private int unreadHemispheres;

  /** What the cells that {@code hemispheres=} names say, or 0 with no such cells. */
  private int latSign;

  private int lonSign;

  public RowDraft(
      InputOptions options, char likelyMark, LongSupplier clockMillis, Batches batches) {
    this.options = options;
    this.numbers = new NumberReader(options.decimalMark, likelyMark, batches.doubts);
    this.clockMillis = clockMillis;
    this.batches = batches;
    hasConstant = options.constantE6 != null;
    valueE6 = options.constantE6 == null ? 0 : options.constantE6;
    further =
        options.further.isEmpty()
            ? FurtherDrafts.NONE
            : new FurtherDrafts(
                options.further, own -> new RowDraft(own, likelyMark, clockMillis, batches));
  }

  /**
   * Gives a key's value to each field of each dataset that it holds, and says whether there is any.
   * A field that two keys could hold equally well is bad, unless a better key follows.
   */
  public boolean offer(InputKey key, FurtherDrafts.Cell cell) {
    boolean taken = offer(key, -1, cell);
    for (int at = 0; at < key.further().size(); at++) {
      taken |= further.drafts[at].offer(key.further().get(at), Field.OWN, cell);
    }
    return taken;
  }

  private boolean offer(InputKey key, int wanted, FurtherDrafts.Cell cell) {
    int tiedBefore = choice.tied();
    int won = choice.offer(key) & wanted;
    for (int tied = choice.tied() & ~tiedBefore & wanted; tied != 0; tied &= tied - 1) {
      fail(Field.first(tied), options.names.repeated(Field.first(tied), "key"));
    }
    read(won, cell);
    return won != 0;
  }

  void read(int fields, FurtherDrafts.Cell cell) {
    held |= fields;
    for (int mask = fields; mask != 0; mask &= mask - 1) {
      cell.read(this, Field.first(mask));
    }
  }

  /** The mask of the fields that the row has had a key for. */
  public int held() {
    return held;
  }

  /** The draft of the dataset at some place of the list. */
  RowDraft ofShare(int share) {
    return share == 0 ? this : further.drafts[share - 1];
  }

  /** What it holds for all its datasets. */
  RowFields save() {
    RowFields next = null;
    for (int share = further.drafts.length; share > 0; share--) {
      next = ofShare(share).held == 0 ? next : ofShare(share).save(share, next);
    }
    return save(0, next);
  }

  private RowFields save(int share, @Nullable RowFields next) {
    @Nullable String[] texts = null;
    for (int mask = faultyFields | (held & Field.PARTS); mask != 0; mask &= mask - 1) {
      Field field = Field.first(mask);
      texts = texts == null ? new String[parts.length] : texts;
      texts[field.index()] = ((faultyFields & field.bit()) != 0 ? faults : parts)[field.index()];
    }
    return new RowFields(
        (byte) share,
        held,
        faultyFields,
        Arrays.copyOf(sensor, (held & Field.SENSOR.bit()) == 0 ? 0 : sensorLength),
        sensorMayBeRounded,
        timeMillis,
        latE7,
        lonE7,
        numbers.latFitsAsLon,
        (byte) latSign,
        (byte) lonSign,
        (byte) unreadHemispheres,
        hasValue,
        valueE6,
        numbers.doubtfulMark,
        batches.doubts.shownMark(),
        options.tags().code(choices),
        texts,
        next);
  }

  /** Goes on with a row that was saved. */
  void load(RowFields saved) {
    discard();
    unreadHemispheres = saved.unreadHemispheres();
    for (RowFields own = saved; own != null; own = own.next()) {
      ofShare(own.share()).take(own, own.held());
    }
  }

  /** Sets some fields as another draft has them. */
  void take(RowFields other, int fields) {
    held |= fields;
    faultyFields |= other.faulty() & fields;
    @Nullable String[] texts = other.texts();
    for (int mask = fields; mask != 0; mask &= mask - 1) {
      Field field = Field.first(mask);
      switch (field) {
        case SENSOR -> {
          sensorLength = other.sensor().length;
          System.arraycopy(other.sensor(), 0, sensor, 0, sensorLength);
          sensorMayBeRounded = other.sensorMayBeRounded();
        }
        case TIME -> timeMillis = other.timeMillis();
        case LAT, LON, POSITION -> {
          latE7 = field == Field.LON ? latE7 : other.latE7();
          lonE7 = field == Field.LAT ? lonE7 : other.lonE7();
          numbers.latFitsAsLon |= field != Field.LON && other.latFitsAsLon();
          if (other.shownMark() != NumberReader.NO_MARK) {
            batches.doubts.showMark(other.shownMark());
          }
        }
        case VALUE -> {
          hasValue = other.hasValue();
          valueE6 = other.valueE6();
          numbers.doubtfulMark = other.doubtfulMark();
        }
        case NORTH_SOUTH -> latSign = other.latSign();
        case EAST_WEST -> lonSign = other.lonSign();
        case FIRST_TAG, SECOND_TAG, THIRD_TAG, FOURTH_TAG ->
            choices[field.tag()] = options.tags().choice(other.tags(), field.tag());
        default -> {}
      }
      if (texts != null) {
        ((faultyFields & field.bit()) != 0 ? faults : parts)[field.index()] = texts[field.index()];
      }
    }
  }

  /** Sets a field, in place of whatever it held. All but a sensor may have blanks around it. */
  public void set(Field field, char[] text, int start, int end) {
    int from = field == Field.SENSOR ? start : Blanks.skip(text, start, end);
    int until = field == Field.SENSOR ? end : Blanks.drop(text, from, end);
    if (from == until && field.tag() < 0) {
      setNull(field, "is empty");
    } else {
      setTrimmed(field, text, from, until);
    }
  }

  /** As {@link #set}, for text that is not empty and has no blanks around it. */
  public void setTrimmed(Field field, char[] text, int from, int until) {
    convert(field, text, from, until, false);
  }

  /** As {@link #set}, for a bare number of JSON or line protocol. */
  public void setNumber(Field field, char[] text, int from, int until) {
    convert(field, text, from, until, true);
  }

  private void convert(Field field, char[] text, int from, int until, boolean bare) {
    try {
      switch (field) {
        case SENSOR -> setSensor(text, from, until);
        case TIME -> setTime(text, from, until);
        case LAT -> latE7 = numbers.position(field, text, from, until);
        case LON -> lonE7 = numbers.position(field, text, from, until);
        case VALUE -> setValue(text, from, until, bare);
        case POSITION -> setPosition(text, from, until);
        case NORTH_SOUTH -> latSign = Hemispheres.sign(field, text, from, until);
        case EAST_WEST -> lonSign = Hemispheres.sign(field, text, from, until);
        case FIRST_TAG, SECOND_TAG, THIRD_TAG, FOURTH_TAG ->
            choices[field.tag()] = options.tagReader.require(field.tag(), text, from, until);
        case DATE,
            CLOCK,
            THIRD_OF_TIME,
            FOURTH_OF_TIME,
            FIFTH_OF_TIME,
            SIXTH_OF_TIME,
            FIRST_OF_SENSOR,
            SECOND_OF_SENSOR ->
            setPart(field, text, from, until);
      }
      faultyFields &= ~field.bit();
    } catch (BadInputException e) {
      fail(field, e.reason());
    }
  }

  private void setPart(Field field, char[] text, int from, int until) {
    if (until - from > InputLimits.MAX_PART_CHARS) {
      throw new BadInputException(
          "a part of the " + field.key + " has over " + InputLimits.MAX_PART_CHARS + " characters");
    }
    parts[field.index()] = new String(text, from, until - from);
  }

  private void setSensor(char[] text, int from, int until) {
    sensorLength = SensorText.encode(text, from, until, sensor);
    sensorMayBeRounded = options.checksSensors && SensorText.mayBeRounded(sensor, 0, sensorLength);
  }

  /** Takes this row's sensor as it is. */
  public void trustSensor() {
    sensorMayBeRounded = false;
  }

  /** Takes text of the row that holds no field. */
  public void passUnread(char[] text, int from, int until) {
    passUnread(Hemispheres.of(text, from, until));
  }

  /** The same for the {@link Hemispheres} that such text names. */
  public void passUnread(int hemispheres) {
    unreadHemispheres |= options.checksHemispheres ? hemispheres : 0;
  }

  int unreadHemispheres() {
    return unreadHemispheres;
  }

  /** Whether the row has a position of its own, with no minus. */
  boolean isUnsigned() {
    return (held & (Field.LAT.bit() | Field.POSITION.bit())) != 0 && latE7 >= 0 && lonE7 >= 0;
  }

  private void setTime(char[] text, int from, int until) {
    timeMillis = options.times.read(text, from, until, clockMillis.getAsLong());
  }

  private void setValue(char[] text, int from, int until, boolean bare) {
    // Other forms have a null of their own, but a column of floats often has only NaN.
    hasValue =
        options.missing == Missing.FAIL
            || !options.checksNulls
            || !(batches.format == InputFormat.CSV
                ? NullMarks.is(text, from, until)
                : bare && Arrays.equals(NAN, 0, NAN.length, text, from, until));
    if (hasValue && !hasConstant) {
      valueE6 = numbers.value(text, from, until, bare);
    }
  }

  private void setPosition(char[] text, int from, int until) {
    if (text[from] <= '9') {
      setPair(text, from, until);
      return;
    }
    String cell = new String(text, from, until - from);
    String pair = PointText.asPair(cell);
    if (!pair.equals(cell) && !options.hasPositionOrder) {
      throw new BadInputException(
          "position "
              + BadInputException.quote(cell)
              + " is not a pair whose order is known; give position_order=lon,lat or position_order=lat,lon");
    }
    setPair(pair.toCharArray(), 0, pair.length());
  }

  /** Reads two numbers with a comma between them, perhaps in parentheses. */
  private void setPair(char[] text, int from, int until) {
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
    if (options.lonComesFirst) {
      lonE7 = partOfPosition(Field.LON, text, from + inset, comma);
      latE7 = partOfPosition(Field.LAT, text, comma + 1, until - inset);
    } else {
      latE7 = partOfPosition(Field.LAT, text, from + inset, comma);
      lonE7 = partOfPosition(Field.LON, text, comma + 1, until - inset);
    }
  }

  private int partOfPosition(Field field, char[] text, int start, int end) {
    int from = Blanks.skip(text, start, end);
    return numbers.partOfPosition(field, text, from, Blanks.drop(text, from, end));
  }

  /**
   * Says that a field's cell or key holds nothing.
   *
   * @param fault such as "is null", for a field that must hold something
   */
  public void setNull(Field field, String fault) {
    if (field.tag() >= 0) {
      choices[field.tag()] = Tag.NULL;
    } else if (field == Field.VALUE && options.missing != Missing.FAIL) {
      hasValue = false;
    } else {
      fail(field, field.key + " " + fault + (field == Field.VALUE ? Missing.ADVICE : ""));
      return;
    }
    faultyFields &= ~field.bit();
  }

  /** Whether the row is passed over unread, since {@code missing=skip} finds no value in it. */
  public boolean lacksValues() {
    return options.missing == Missing.SKIP && !hasValue && further.lackValues();
  }

  public void setMillis(long millis) {
    timeMillis = millis;
  }

  /**
   * Sets what the row has no column or key for: from its folders' names, or from its parts.
   *
   * @param own the mask of the fields that have been set or failed
   */
  public void complete(int own) {
    further.complete();
    for (int mask = options.fallbackFields & ~own; mask != 0; mask &= mask - 1) {
      char[] text = Objects.requireNonNull(options.fallbacks.get(Field.first(mask))).toCharArray();
      set(Field.first(mask), text, 0, text.length);
    }
    int all = own | options.fallbackFields;
    if ((all & Field.PARTS) == 0) {
      return;
    }
    for (Field whole : Field.JOINED) {
      if ((all & whole.bit()) != 0) {
        faultyFields &= ~whole.parts();
      } else if ((all & whole.parts()) != 0 && (faultyFields & whole.parts()) == 0) {
        var texts = new ArrayList<String>();
        for (int mask = all & whole.parts(); mask != 0; mask &= mask - 1) {
          texts.add(Objects.requireNonNull(parts[Field.first(mask).index()]));
        }
        if (whole == Field.TIME) {
          char[] joined = options.times.join(texts).toCharArray();
          setTrimmed(whole, joined, 0, joined.length);
        } else {
          joinSensor(texts.getFirst(), texts.getLast());
        }
      }
    }
  }

  private void joinSensor(String first, String second) {
    char[] joined = (first + '/' + second).toCharArray();
    setTrimmed(Field.SENSOR, joined, 0, joined.length);
    for (String part : List.of(first, second)) {
      byte[] name = part.getBytes(StandardCharsets.UTF_8);
      sensorMayBeRounded |= options.checksSensors && SensorText.mayBeRounded(name, 0, name.length);
    }
    if (first.contains("/")) {
      fail(
          Field.SENSOR,
          "the sensor's first part, "
              + BadInputException.quote(first)
              + ", has a slash, so two sensors could be joined alike; name it last in sensor=");
    }
  }

  /**
   * Settles a row whose keys have all passed, and hold every needed field. Gives what is wrong with
   * it as a whole.
   */
  public @Nullable String settle() {
    complete(held);
    return hasConstant && (held & Field.VALUE.bit()) != 0 ? InputOptions.CONSTANT_AND_VALUE : null;
  }

  /** Whether no position has shown a decimal comma since the last that showed a point. */
  public boolean readsPoints() {
    return numbers.readsPoints();
  }

  public void fail(Field field, String reason) {
    hasValue |= field == Field.VALUE;
    faultyFields |= field.bit();
    faults[field.index()] = reason;
  }

  /** The latest sensor that was valid. */
  public String sensor() {
    return new String(sensor, 0, sensorLength, StandardCharsets.UTF_8);
  }

  public boolean isFaulty() {
    return faultyFields != 0 || further.fault() != null;
  }

  /** Whether only its tags are bad, and {@link Batches#keepsBadTags such rows are handed on}. */
  public boolean isKeptWithBadTags() {
    return batches.keepsBadTags
        && further.isEmpty()
        && isFaulty()
        && (faultyFields & ~Field.TAGS) == 0;
  }

  /** What is wrong with the first bad field of a row that {@link #isFaulty}. */
  public String fieldFault() {
    if (faultyFields == 0) {
      return Objects.requireNonNull(further.fault());
    }
    Field first = Field.first(faultyFields);
    if (options.isListed && (first.bit() & Field.OWN) != 0) {
      return "for " + options.dataset + ", " + faults[first.index()];
    }
    boolean swapped =
        first == Field.LAT
            && (faultyFields & Field.LON.bit()) == 0
            && numbers.wouldFitSwapped(lonE7);
    return faults[first.index()] + (swapped ? "; are latitude and longitude swapped?" : "");
  }

  /** Null if {@link #end} would take the row. */
  public @Nullable String fault() {
    if (isFaulty()) {
      return fieldFault();
    }
    if (sensorMayBeRounded) {
      return "sensor " + BadInputException.quote(sensor()) + InputLimits.LOST_DIGITS;
    }
    if ((latSign > 0 && latE7 < 0) || (lonSign > 0 && lonE7 < 0)) {
      return "the position has a minus, but its hemisphere is N or E";
    }
    if (Hemispheres.mayMove(unreadHemispheres, latE7, lonE7)) {
      return Hemispheres.FAULT;
    }
    return batches.fence instanceof Fence fence
            && !fence.holds(signed(latE7, latSign), signed(lonE7, lonSign))
        ? fence.fault()
        : null;
  }

  private static int signed(int degreesE7, int sign) {
    return sign < 0 ? -Math.abs(degreesE7) : degreesE7;
  }

  /** Ends a row whose needed fields have all been set or failed. */
  public void end(long line) {
    for (int share = 0; share <= further.drafts.length; share++) {
      if (!ofShare(share).hasValue && (ofShare(share).held & Field.VALUE.bit()) != 0) {
        batches.noteEmptyValue(share);
      }
    }
    if (lacksValues()) {
      batches.passValueless(held);
      discard();
      return;
    }
    boolean badTags = isKeptWithBadTags();
    if (fault() instanceof String fault) {
      boolean hadValue = hasValue;
      reject(line, fault);
      if (!badTags) {
        return;
      }
      hasValue = hadValue;
    }
    latE7 = signed(latE7, latSign);
    lonE7 = signed(lonE7, lonSign);
    int tags = badTags ? Parsed.BAD_TAGS : options.tags().code(choices);
    char mark = doubtfulMark();
    boolean sure = mark == NumberReader.NO_MARK || mark == batches.doubts.shownMark();
    if (sure && !batches.doubts.holdsRows() && further.isEmpty()) {
      batches.add(0, sensor, sensorLength, timeMillis, latE7, lonE7, valueOrMissing(), tags);
      discard();
    } else {
      endByDoubts(line, tags);
    }
  }

  private void endByDoubts(long line, int tags) {
    var valuesE6 = new long[1 + further.drafts.length];
    var codes = new int[valuesE6.length];
    RowDraft doubted = this;
    for (int share = 0; share < valuesE6.length; share++) {
      RowDraft draft = ofShare(share);
      valuesE6[share] = draft.valueOrMissing();
      codes[share] = share == 0 ? tags : draft.options.tags().code(draft.choices);
      if (doubted.doubtfulMark() == NumberReader.NO_MARK) {
        doubted = draft;
      } else if (draft.doubtfulMark() != NumberReader.NO_MARK
          && draft.doubtfulMark() != doubted.doubtfulMark()) {
        reject(line, batches.doubts.ambiguity(draft.doubtfulMark(), draft.valueE6));
        return;
      }
    }
    byte[] name = Arrays.copyOf(sensor, sensorLength);
    var row =
        new Doubts.Row(
            line,
            name,
            timeMillis,
            latE7,
            lonE7,
            valuesE6,
            codes,
            doubted.doubtfulMark(),
            doubted.valueE6);
    discard();
    batches.doubts.add(row);
  }

  /** Whether a good row gives the dataset at some place of the list a reading. */
  public boolean feeds(int share) {
    return options.missing != Missing.SKIP || ofShare(share).hasValue;
  }

  private long valueOrMissing() {
    return hasValue || hasConstant ? valueE6 : Missing.VALUE_E6;
  }

  private char doubtfulMark() {
    return hasValue ? numbers.doubtfulMark : NumberReader.NO_MARK;
  }

  /** Ends a row that is bad as a whole. */
  public void reject(long line, String reason) {
    discard();
    batches.reject(line, reason);
  }

  /** Ends a row that repeats the header. */
  public void endHeader() {
    discard();
    batches.repeatHeader();
  }

  /** Ends a row that is no reading, and no fault either. */
  public void discard() {
    choice.beginRow();
    held = 0;
    faultyFields = 0;
    unreadHemispheres = 0;
    Arrays.fill(choices, Tag.NULL);
    numbers.latFitsAsLon = false;
    hasValue = false;
    further.discard();
  }
}
