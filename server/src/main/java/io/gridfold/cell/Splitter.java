package io.gridfold.cell;

import java.util.Arrays;
import java.util.function.IntToLongFunction;

/**
 * Puts a draft's rows in k-d order. A range splits across its longer side; rows on one point split
 * by time, and those of one instant by hash, so that any reading is found in a few leaves. One
 * thread uses it.
 */
final class Splitter {
  private static final int SAMPLE = 63;

  private final Draft draft;
  private final int[] rows;
  private final long[] keys;
  private final long[] sample = new long[SAMPLE];

  Splitter(Draft draft) {
    this.draft = draft;
    rows = new int[draft.size()];
    keys = new long[draft.size()];
    for (int row = 0; row < rows.length; row++) {
      rows[row] = row;
      keys[row] = draft.time(row);
    }
  }

  /** The draft's rows in their present order. */
  int[] rows() {
    return rows;
  }

  /** Moves rows before a time to the front, and returns where the rest start. */
  int splitAtTime(int from, int until, long timeMillis) {
    return partition(from, until, 0, timeMillis);
  }

  /** Puts the earliest rows before {@code at}. */
  void splitInTime(int from, int at, int until) {
    select(from, at, until, 0);
  }

  /** Ends the splitting of a range in time, and begins that in place. */
  void turnToPlace(int from, int until) {
    load(from, until, draft::place);
  }

  void splitInPlace(int from, int at, int until) {
    if (!splitLongerSide(from, at, until, Math.max(1, (until - from) / SAMPLE))
        && !splitLongerSide(from, at, until, 1)) {
      long place = keys[from];
      if (!load(from, until, draft::time)) {
        load(from, until, draft::hash);
      }
      select(from, at, until, 0);
      Arrays.fill(keys, from, until, place);
    }
  }

  /** Returns false, and does nothing, if the rows at this stride all lie on one point. */
  private boolean splitLongerSide(int from, int at, int until, int stride) {
    var extent = new Summary();
    for (int i = from; i < until; i += stride) {
      extent.cover(Pairs.high(keys[i]), Pairs.low(keys[i]), 0);
    }
    double width = (double) extent.lonMax - extent.lonMin;
    double height = (double) extent.latMax - extent.latMin;
    if (width == 0 && height == 0) {
      return false;
    }
    double narrowing = Math.max(0.01, StrictMath.cos(Math.toRadians(extent.latMin / 1e7)));
    select(from, at, until, width * narrowing > height ? 0 : 32);
    return true;
  }

  /** Returns whether the keys differ. */
  private boolean load(int from, int until, IntToLongFunction key) {
    long differences = 0;
    for (int i = from; i < until; i++) {
      keys[i] = key.applyAsLong(rows[i]);
      differences |= keys[i] ^ keys[from];
    }
    return differences != 0;
  }

  /** Quickselect on the keys, rotated left by so many bits. */
  private void select(int from, int at, int until, int rotation) {
    while (from < at && at < until) {
      long pivot = pivot(from, at, until, rotation);
      int middle = partition(from, until, rotation, pivot);
      if (middle == from) {
        // The pivot is the least key: set its equals aside.
        from = partition(from, until, rotation, pivot + 1);
      } else if (middle <= at) {
        from = middle;
      } else {
        until = middle;
      }
    }
  }

  /** A key just past the wanted rank, toward the middle, so that the larger part drops out. */
  private long pivot(int from, int at, int until, int rotation) {
    int size = until - from;
    int taken = size > 8192 ? SAMPLE : size > 256 ? 15 : 3;
    for (int i = 0; i < taken; i++) {
      int position = from + (int) ((2L * i + 1) * size / (2L * taken));
      sample[i] = Long.rotateLeft(keys[position], rotation);
    }
    Arrays.sort(sample, 0, taken);
    int rank = (int) ((long) (at - from) * taken / size);
    return sample[rank + Integer.signum(taken / 2 - rank)];
  }

  /** Has no branch on the keys, which would be mispredicted half of the time. */
  private int partition(int from, int until, int rotation, long pivot) {
    int middle = from;
    for (int i = from; i < until; i++) {
      long key = keys[i];
      int row = rows[i];
      keys[i] = keys[middle];
      rows[i] = rows[middle];
      keys[middle] = key;
      rows[middle] = row;
      long rotated = Long.rotateLeft(key, rotation);
      long difference = rotated - pivot;
      middle += (int) ((difference ^ ((rotated ^ pivot) & (difference ^ rotated))) >>> 63);
    }
    return middle;
  }
}
