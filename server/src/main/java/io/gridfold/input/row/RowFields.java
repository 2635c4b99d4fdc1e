package io.gridfold.input.row;

import org.jspecify.annotations.Nullable;

/**
 * What a {@link RowDraft} has converted so far. Its size does not depend on the text that it came
 * from. Immutable.
 *
 * @param share the place of its dataset in the list
 * @param held the mask of the fields that have had a key
 * @param faulty the mask of those that are bad
 * @param shownMark the decimal mark that positions had shown up to its own
 * @param texts for each field its fault, or else its text if it is a part. Null if there are none
 * @param next the same for the next dataset of a list that holds anything
 */
@SuppressWarnings("ArrayRecordComponent") // never compared or changed
public record RowFields(
    byte share,
    int held,
    int faulty,
    byte[] sensor,
    boolean sensorMayBeRounded,
    long timeMillis,
    int latE7,
    int lonE7,
    boolean latFitsAsLon,
    byte latSign,
    byte lonSign,
    byte unreadHemispheres,
    boolean hasValue,
    long valueE6,
    char doubtfulMark,
    char shownMark,
    int tags,
    @Nullable String @Nullable [] texts,
    @Nullable RowFields next) {

  /** Those of a good row for one dataset, which has no doubts. */
  static RowFields ofPlain(
      int held,
      byte[] sensor,
      long timeMillis,
      int latE7,
      int lonE7,
      long valueE6,
      int tags,
      char shownMark) {
    byte none = 0;
    return new RowFields(
        none,
        held,
        0,
        sensor,
        false,
        timeMillis,
        latE7,
        lonE7,
        false,
        none,
        none,
        none,
        true,
        valueE6,
        NumberReader.NO_MARK,
        shownMark,
        tags,
        null,
        null);
  }

  /** The mask of the fields that have had a key, for the dataset at some place of the list. */
  int heldFor(int place) {
    return place == share ? held : next == null ? 0 : next.heldFor(place);
  }

  static long heapBytes(String text) {
    return 48 + 2L * text.length();
  }

  long heapBytes() {
    long bytes = 96 + sensor.length + (next == null ? 0 : next.heapBytes());
    for (int at = 0; texts != null && at < texts.length; at++) {
      bytes += texts[at] instanceof String text ? heapBytes(text) : 5;
    }
    return bytes;
  }
}
