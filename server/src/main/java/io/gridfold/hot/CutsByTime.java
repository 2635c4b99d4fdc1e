package io.gridfold.hot;

import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.Rows;
import io.gridfold.reading.StoredRows;
import java.util.Arrays;
import java.util.stream.LongStream;

/** By which cuts a slab's rows had been stored: those by which their bins closed. Immutable. */
public final class CutsByTime {
  static final CutsByTime NONE = new CutsByTime(new long[0]);

  /** Pairs of a time, and a cut by which all rows before it had been stored. Neither goes down. */
  private final long[] steps;

  private CutsByTime(long[] steps) {
    this.steps = steps;
  }

  /** The steps for a file with the bins of these times. */
  public long[] during(long fromMillis, long untilMillis) {
    return Arrays.copyOfRange(steps, 2 * stepsUpTo(0, fromMillis), 2 * stepsUpTo(0, untilMillis));
  }

  CutsByTime then(long... later) {
    return new CutsByTime(LongStream.concat(Arrays.stream(steps), Arrays.stream(later)).toArray());
  }

  public long last() {
    return steps.length == 0 ? Cuts.EVER : steps[steps.length - 1];
  }

  long of(long timeMillis) {
    return steps[2 * stepsUpTo(0, timeMillis) + 1];
  }

  /** The times of the rows that may have come after a cut. */
  Box since(long cut) {
    int earlier = stepsUpTo(1, cut);
    return earlier == 0 ? Box.ALL : Box.ALL.during(steps[2 * earlier - 2], Box.FOREVER);
  }

  StoredRows label(Rows rows) {
    var cuts = new Cuts.Builder();
    for (int row = 0; row < rows.size(); row++) {
      cuts.add(of(rows.timeMillis()[row]), 1);
    }
    return new StoredRows(rows, cuts.build());
  }

  /** How many steps have at most this time (0) or cut (1). */
  private int stepsUpTo(int field, long most) {
    int low = 0;
    for (int high = steps.length / 2; low < high; ) {
      int middle = (low + high) >>> 1;
      if (steps[2 * middle + field] <= most) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
