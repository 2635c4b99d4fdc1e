package io.gridfold.input;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What an input's times have shown of how they were written. Some spellings have two meanings, and
 * only other rows can tell which holds. One thread uses it.
 */
final class TimeDoubts {
  /** What one time's spelling says. */
  enum Sign {
    /** It is exact, and says nothing of the other times. */
    NONE,
    /** It has more digits than rounding leaves. */
    FINE,
    /** It has six or seven digits, and was rounded unless other times have more. */
    COARSE,
    /** It has eight digits, and is exact unless the times together show otherwise. */
    EIGHT_DIGITS,
    /** It has an offset straight after its minutes, and would be too long for an interval. */
    OFFSET,
    /** It is an interval within its day, unless other times show that its end is an offset. */
    DAY_SLOT,
    /** The same, over midnight. */
    NIGHT_SLOT,
    /** It is an interval, since no place has its end as an offset. */
    INTERVAL;

    /** Whether it has a minus after its minutes that may be no offset. */
    boolean hasMinus() {
      return this == OFFSET || this == DAY_SLOT || this == NIGHT_SLOT || this == INTERVAL;
    }
  }

  /** A time whose sign is neither of the first two. */
  record Spelling(Sign sign, String text) {}

  /** The times of day that count for one end, and the first sensor that had it. */
  private record Starts(byte[] sensor, Set<String> clocks) {}

  private static final long MINUTE_MILLIS = 60_000;

  /** Totals of a minute, of five, and so on up to a day may all end together. */
  private static final int MOST_STARTS = 12;

  private boolean hasFine;
  private boolean hasEightDigits;
  private boolean roundedToEight;
  private boolean hasInterval;

  /** The first row whose time has eight digits and is on no whole minute. */
  private byte @Nullable [] oddSensor;

  private long oddMillis;
  private final Map<String, Starts> startsByEnd = new HashMap<>(0);
  private final Set<String> offsets = new HashSet<>(0);

  void showFine() {
    hasFine = true;
  }

  void showInterval() {
    hasInterval = true;
  }

  void show(Spelling time, byte[] sensor, long millis) {
    if (time.sign == Sign.EIGHT_DIGITS) {
      hasEightDigits = true;
      showEightDigits(sensor, millis);
    } else if (time.sign.hasMinus()) {
      showMinus(time, sensor);
    }
  }

  /**
   * Intervals may share their end, but one sensor has only a few such. Any number of counters may
   * start late in one interval, so within the day only one sensor's starts count.
   */
  private void showMinus(Spelling time, byte[] sensor) {
    String end = TimeSlots.end(time.text);
    if (hasInterval || offsets.contains(end)) {
      return;
    }
    Starts starts = startsByEnd.computeIfAbsent(end, _ -> new Starts(sensor, new HashSet<>()));
    if (time.sign == Sign.NIGHT_SLOT || Arrays.equals(starts.sensor, sensor)) {
      starts.clocks.add(TimeSlots.start(time.text));
    }
    if (time.sign == Sign.OFFSET || starts.clocks.size() > MOST_STARTS) {
      offsets.add(end);
    }
  }

  /**
   * Eight digits count steps of 100 seconds. An exact feed has only such times if it keeps to whole
   * minutes, or if the input is one instant's readings.
   */
  private void showEightDigits(byte[] sensor, long millis) {
    if (millis % MINUTE_MILLIS == 0) {
      return;
    }
    if (oddSensor == null) {
      oddSensor = sensor;
      oddMillis = millis;
    } else {
      roundedToEight |= millis != oddMillis || Arrays.equals(sensor, oddSensor);
    }
  }

  /** Whether no later row can make this time good or bad. */
  boolean isSettled(Spelling time) {
    return switch (time.sign) {
      case COARSE, EIGHT_DIGITS -> hasFine;
      case OFFSET, DAY_SLOT, NIGHT_SLOT, INTERVAL -> offsets.contains(TimeSlots.end(time.text));
      case NONE, FINE -> true;
    };
  }

  /** What is wrong with a time, by the rows so far. */
  @Nullable String fault(Spelling time) {
    if (isSettled(time)) {
      return null;
    }
    if (time.sign.hasMinus()) {
      return TimeSlots.fault(time.text);
    }
    return hasEightDigits && !roundedToEight ? null : TimeDigits.lost(time.text);
  }
}
