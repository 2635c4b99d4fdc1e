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

  private static final long MINUTE_MILLIS = 60_000;

  private boolean hasFine;
  private boolean hasEightDigits;
  private boolean roundedToEight;

  /** The first row whose time has eight digits and is on no whole minute. */
  private byte @Nullable [] oddSensor;

  private long oddMillis;
  private final Map<String, String> firstStartByEnd = new HashMap<>(0);
  private final Set<String> offsets = new HashSet<>(0);

  void showFine() {
    hasFine = true;
  }

  void show(Spelling time, byte[] sensor, long millis) {
    if (time.sign == Sign.EIGHT_DIGITS) {
      hasEightDigits = true;
      showEightDigits(sensor, millis);
    } else if (time.sign == Sign.OFFSET || time.sign == Sign.SLOT) {
      // Intervals that start at different times of the day end at different ones.
      String start = TimeSlots.start(time.text);
      String end = TimeSlots.end(time.text);
      if (!firstStartByEnd.computeIfAbsent(end, _ -> start).equals(start)) {
        offsets.add(end);
      }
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
