package io.gridfold.breakdown;

import io.gridfold.walk.Marks;
import io.gridfold.walk.ValueScale;

/**
 * Counts one bucket's rows by value with no hash: it has a count for each step of a range. The
 * range widens, and its step narrows, as chunks need. One thread uses it.
 */
final class ValueCounts {
  private static final int MOST_STEPS = 1 << 16;

  /** Within this, no sum or difference of two values overflows. */
  private static final long MOST_E6 = 1L << 61;

  private int[] counts = {};
  private long leastE6;

  /** 0 while it has one value at most. */
  private long stepE6;

  int words() {
    return counts.length / 2;
  }

  /** Makes room for a scale's values, unless that takes more counts than the bucket has rows. */
  boolean cover(ValueScale scale, long rows) {
    long step = scale.bits() == 0 ? 0 : scale.stepE6();
    if (scale.bits() >= Integer.SIZE
        || step > MOST_E6 >> scale.bits()
        || scale.baseE6() < -MOST_E6
        || scale.baseE6() > MOST_E6) {
      return false;
    }
    long least = scale.baseE6();
    long greatest = least + (step << scale.bits()) - step;
    if (counts.length > 0) {
      step = divisor(divisor(step, stepE6), Math.abs(least - leastE6));
      least = Math.min(least, leastE6);
      greatest = Math.max(greatest, leastE6 + stepE6 * (counts.length - 1));
    }
    long steps = step == 0 ? 0 : (greatest - least) / step;
    if (steps == counts.length - 1) {
      return true;
    }
    if (steps >= Math.min(MOST_STEPS, rows)) {
      return false;
    }
    int[] wider = new int[(int) steps + 1];
    if (counts.length > 0) {
      int first = (int) ((leastE6 - least) / step);
      int stride = (int) (stepE6 / step);
      for (int at = 0; at < counts.length; at++) {
        wider[first + stride * at] = counts[at];
      }
    }
    counts = wider;
    leastE6 = least;
    stepE6 = step;
    return true;
  }

  private static long divisor(long one, long other) {
    return other == 0 ? one : divisor(other, one % other);
  }

  /** Counts the marked rows of a chunk whose scale it covers. */
  void add(ValueScale scale, int[] numbers, long[] marks, int rows) {
    int first = (int) ((scale.baseE6() - leastE6) / Math.max(1, stepE6));
    int stride = (int) (scale.stepE6() / Math.max(1, stepE6));
    int[] own = counts;
    for (int word = 0, words = Marks.words(rows); word < words; word++) {
      if (marks[word] == -1) {
        for (int row = Long.SIZE * word; row < Long.SIZE * (word + 1); row++) {
          own[first + stride * numbers[row]]++;
        }
      } else {
        for (long rest = marks[word]; rest != 0; rest &= rest - 1) {
          own[first + stride * numbers[Long.SIZE * word + Long.numberOfTrailingZeros(rest)]]++;
        }
      }
    }
  }

  void moveTo(ValueTallies tallies, int bucket) {
    for (int at = 0; at < counts.length; at++) {
      if (counts[at] != 0) {
        tallies.add(bucket, leastE6 + stepE6 * at, counts[at]);
      }
    }
  }
}
