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
    /** It has an offset straight after its minutes. */
    OFFSET,
    /** It is an interval, unless other times show that its end is an offset. */
    SLOT
  }

  /** A time whose sign is neither of the first two. */
  record Spelling(Sign sign, String text) {}

  /** The times of day that one sensor has had before one end. */
  private record Starts(byte[] sensor, Set<String> clocks) {}

  private static final long MINUTE_MILLIS = 60_000;

  /** An interval, and a total that ends with it. */
  private static final int MOST_STARTS = 2;

  private boolean hasFine;
  private boolean hasEightDigits;
  private boolean roundedToEight;

  /** The first row whose time has eight digits and is on no whole minute. */
  private byte @Nullable [] oddSensor;

  private long oddMillis;
  private final Map<String, Starts> firstSensorByEnd = new HashMap<>(0);
  private final Set<String> offsets = new HashSet<>(0);

  void showFine() {
    hasFine = true;
  }

  void show(Spelling time, byte[] sensor, long millis) {
    if (time.sign == Sign.EIGHT_DIGITS) {
      hasEightDigits = true;
      showEightDigits(sensor, millis);
    } else if (time.sign == Sign.OFFSET || time.sign == Sign.SLOT) {
      showMinus(time, sensor);
    }
  }

  /**
   * Intervals may share their end, as when a counter starts late, or has totals beside its quarter
   * hours. But none starts in the day and ends the next morning, and no sensor has many with one
   * end.
   */
  private void showMinus(Spelling time, byte[] sensor) {
    String end = TimeSlots.end(time.text);
    if (offsets.contains(end)) {
      return;
    }
    Starts first = firstSensorByEnd.computeIfAbsent(end, _ -> new Starts(sensor, new HashSet<>()));
    if (Arrays.equals(first.sensor, sensor)) {
      first.clocks.add(TimeSlots.start(time.text));
    }
    if (first.clocks.size() > MOST_STARTS
        || (time.sign == Sign.OFFSET && !TimeSlots.startsInEvening(time.text))) {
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
      case SLOT -> offsets.contains(TimeSlots.end(time.text));
      case NONE, FINE, OFFSET -> true;
    };
  }

  /** What is wrong with a time, by the rows so far. */
  @Nullable String fault(Spelling time) {
    if (isSettled(time)) {
      return null;
    }
    if (time.sign == Sign.SLOT) {
      return TimeSlots.fault(time.text);
    }
    return hasEightDigits && !roundedToEight ? null : TimeDigits.lost(time.text);
  }
}
