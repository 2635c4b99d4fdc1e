package io.gridfold.breakdown;

import io.gridfold.reading.Breakdown;
import io.gridfold.reading.SensorNames;
import io.gridfold.reading.Totals;
import io.gridfold.walk.Cell;
import io.gridfold.walk.Column;
import io.gridfold.walk.Marks;
import io.gridfold.walk.RowChunk;
import io.gridfold.walk.Visitor;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out each bucket's totals, and tallies its rows by value or by sensor. Once the tallies
 * outgrow their room it drops them, and goes on with the totals alone.
 */
public final class BreakdownVisitor implements Visitor {
  /** With the tables' indexes and spare room, and the packed copy. */
  public static final int HEAP_BYTES_A_WORD = 32;

  /** A cell's sensors have neighbouring codes, and seldom more than so many. */
  private static final int RECENT = 8_192;

  private static final int[] NO_OFFSETS = new int[RowChunk.MOST_ROWS];

  private final Breakdown asked;
  private final Totals totals;
  private final Tallies byValue = new Tallies(Tallies.COUNTED);
  private final Tallies bySensor = new Tallies(Tallies.SUMMED);
  private final DistinctSensors sensors = new DistinctSensors();

  /** Numbers each structure's codes, from 1. */
  private final IdentityHashMap<SensorNames, Integer> numberings = new IdentityHashMap<>();

  /**
   * By a code's low bits: its numbering followed by the code, and the entry that it was last added
   * to.
   */
  private final long[] recentCodes;

  private final int[] recentEntries;

  /** What has been read of the chunk in hand. */
  private long @Nullable [] values;

  private @Nullable SensorNames names;
  private final int[] codes;
  private long numbering;
  private boolean full;

  public BreakdownVisitor(int buckets, Breakdown asked) {
    this.asked = asked;
    totals = new Totals(buckets);
    recentCodes = new long[asked.bySensor() ? RECENT : 0];
    recentEntries = new int[recentCodes.length];
    codes = new int[asked.bySensor() ? RowChunk.MOST_ROWS : 0];
  }

  @Override
  public int columns() {
    return 1 << Column.VALUE | (asked.bySensor() && !full ? 1 << Column.SENSOR : 0);
  }

  @Override
  public boolean takeWhole(Cell cell, int bucket) {
    return full && cell.addTotals(totals, bucket);
  }

  @Override
  public void beginChunk() {
    values = null;
    names = null;
  }

  @Override
  public void takeMarked(RowChunk chunk, long[] marks, int bucket) {
    chunk.addMarked(marks, totals, bucket);
    tally(chunk, marks, bucket, NO_OFFSETS);
  }

  @Override
  public void takeEach(RowChunk chunk, long[] marks, int firstBucket, int[] offsets) {
    chunk.addEach(marks, totals, firstBucket, offsets);
    tally(chunk, marks, firstBucket, offsets);
  }

  private void tally(RowChunk chunk, long[] marks, int firstBucket, int[] offsets) {
    if (full) {
      return;
    }
    long[] valuesE6 = values != null ? values : read(chunk);
    for (int word = 0, words = Marks.words(chunk.rows()); word < words; word++) {
      for (long rest = marks[word]; rest != 0; rest &= rest - 1) {
        int row = Long.SIZE * word + Long.numberOfTrailingZeros(rest);
        int bucket = firstBucket + offsets[row];
        if (asked.byValue()) {
          byValue.addCount(byValue.entry(bucket, valuesE6[row]), 1);
        }
        if (names != null) {
          bySensor.add(entryOf(names, codes[row], bucket), 1, valuesE6[row] >> 63, valuesE6[row]);
        }
      }
    }
    full = (long) byValue.used() + bySensor.used() + sensors.words() > asked.mostWords();
  }

  private long[] read(RowChunk chunk) {
    if (asked.bySensor()) {
      names = chunk.readSensors(codes);
      numbering =
          (long) numberings.computeIfAbsent(names, _ -> numberings.size() + 1) << Integer.SIZE;
    }
    values = chunk.read(Column.VALUE);
    return values;
  }

  private int entryOf(SensorNames theirs, int code, int bucket) {
    int slot = code & (RECENT - 1);
    int entry = recentEntries[slot];
    if (recentCodes[slot] != numbering + code) {
      recentCodes[slot] = numbering + code;
      entry = bySensor.entry(bucket, sensors.code(theirs, code));
    } else if (Tallies.bucket(bySensor.words(), entry) != bucket) {
      entry = bySensor.entry(bucket, bySensor.words()[entry + Tallies.KEY]);
    }
    recentEntries[slot] = entry;
    return entry;
  }

  @Override
  public void addWork(long cells, long scanned, long buffered) {
    totals.addWork(cells, scanned, buffered);
  }

  /** For {@link TileTallies}. */
  public long[] pack() {
    return full
        ? TileTallies.packTotals(totals)
        : TileTallies.pack(totals, byValue, bySensor, sensors);
  }
}
