package io.gridfold.breakdown;

import io.gridfold.reading.Breakdown;
import io.gridfold.reading.Totals;
import io.gridfold.walk.Cell;
import io.gridfold.walk.Column;
import io.gridfold.walk.Marks;
import io.gridfold.walk.RowChunk;
import io.gridfold.walk.ValueScale;
import io.gridfold.walk.Visitor;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out each bucket's totals, and tallies its rows by value or by sensor. Once the tallies
 * outgrow their room, or the rows their limit, it drops them and goes on with the totals alone.
 */
public final class BreakdownVisitor implements Visitor {
  /** With the tables' indexes and spare room, and the packed copy. */
  static final int HEAP_BYTES_A_WORD = 32;

  /** Few of the usual thousand values then share a slot, which would cost a mispredicted branch. */
  private static final int VALUE_SLOTS = 16_384;

  /** A bucket with fewer rows is not worth an array of counts. */
  private static final int FEW_ROWS = 512;

  private static final int WHOLE_ROWS =
      Column.setOf(Column.LON, Column.LAT, Column.TIME, Column.TAGS, Column.SENSOR);

  private static final int[] NO_OFFSETS = new int[RowChunk.MOST_ROWS];

  private final Breakdown asked;
  private final SearchRoom room;
  private final Totals totals;
  private final ValueTallies byValue;
  private final Int2ObjectHashMap<ValueCounts> countsOfBuckets = new Int2ObjectHashMap<>();
  private final SensorTallies bySensor;
  private long countWords;
  private long talliedRows;
  private boolean full;

  /** What has been read of the chunk in hand. Its values are numbers on a scale, or else whole. */
  private boolean isRead;

  private final int[] codes;
  private final int[] numbers = new int[RowChunk.MOST_ROWS + Long.SIZE];
  private @Nullable ValueScale scale;
  private long @Nullable [] values;

  public BreakdownVisitor(int buckets, Breakdown asked) {
    this(buckets, asked, SearchRoom.UNBOUNDED);
  }

  public BreakdownVisitor(int buckets, Breakdown asked, SearchRoom room) {
    this.room = room;
    this.asked = asked;
    totals = new Totals(buckets);
    byValue = new ValueTallies(asked.byValue() ? VALUE_SLOTS : ValueTallies.FEW_SLOTS);
    bySensor = new SensorTallies(buckets, asked.withLast());
    codes = new int[asked.bySensor() ? numbers.length : 0];
  }

  @Override
  public int columns() {
    int tallied = asked.withLast() ? WHOLE_ROWS : asked.bySensor() ? 1 << Column.SENSOR : 0;
    return 1 << Column.VALUE | (full ? 0 : tallied);
  }

  @Override
  public boolean takeWhole(Cell cell, int bucket) {
    return full && cell.addTotals(totals, bucket);
  }

  @Override
  public void beginChunk() {
    isRead = false;
  }

  @Override
  public void takeMarked(RowChunk chunk, long[] marks, int bucket) {
    chunk.addMarked(marks, totals, bucket);
    if (!full) {
      read(chunk);
      if (asked.byValue() && !countOnScale(marks, chunk.rows(), bucket)) {
        countByHash(marks, chunk.rows(), bucket, NO_OFFSETS);
      }
      finish(chunk, marks, bucket, NO_OFFSETS);
    }
  }

  @Override
  public void takeEach(RowChunk chunk, long[] marks, int firstBucket, int[] offsets) {
    chunk.addEach(marks, totals, firstBucket, offsets);
    if (!full) {
      read(chunk);
      if (asked.byValue()) {
        countByHash(marks, chunk.rows(), firstBucket, offsets);
      }
      finish(chunk, marks, firstBucket, offsets);
    }
  }

  private void read(RowChunk chunk) {
    if (!isRead) {
      if (asked.bySensor()) {
        bySensor.begin(chunk.readSensors(codes));
      }
      scale = chunk.readNumbers(numbers);
      values = scale == null ? chunk.read(Column.VALUE) : null;
      isRead = true;
    }
  }

  private long valueE6(int row) {
    return scale != null
        ? scale.baseE6() + scale.stepE6() * numbers[row]
        : Objects.requireNonNull(values)[row];
  }

  private boolean countOnScale(long[] marks, int rows, int bucket) {
    if (!(scale instanceof ValueScale known) || totals.count(bucket) < FEW_ROWS) {
      return false;
    }
    ValueCounts counts = countsOfBuckets.computeIfAbsent(bucket, _ -> new ValueCounts());
    countWords -= counts.words();
    boolean covers = counts.cover(known, totals.count(bucket));
    countWords += counts.words();
    if (covers) {
      counts.add(known, numbers, marks, rows);
    }
    return covers;
  }

  private void countByHash(long[] marks, int rows, int firstBucket, int[] offsets) {
    for (int word = 0, words = Marks.words(rows); word < words; word++) {
      for (long rest = marks[word]; rest != 0; rest &= rest - 1) {
        int row = Long.SIZE * word + Long.numberOfTrailingZeros(rest);
        byValue.add(firstBucket + offsets[row], valueE6(row), 1);
      }
    }
  }

  private void addBySensor(long[] marks, int rows, int firstBucket, int[] offsets) {
    SensorSums sums = bySensor.sums;
    for (int word = 0, words = Marks.words(rows); word < words; word++) {
      for (long rest = marks[word]; rest != 0; rest &= rest - 1) {
        int row = Long.SIZE * word + Long.numberOfTrailingZeros(rest);
        sums.add(bySensor.entry(firstBucket + offsets[row], codes[row]), valueE6(row));
      }
    }
  }

  private void addWithLast(RowChunk chunk, long[] marks, int firstBucket, int[] offsets) {
    SensorSums sums = bySensor.sums;
    long[] times = chunk.read(Column.TIME);
    long[] lats = chunk.read(Column.LAT);
    long[] lons = chunk.read(Column.LON);
    long[] tags = chunk.read(Column.TAGS);
    for (int word = 0, words = Marks.words(chunk.rows()); word < words; word++) {
      for (long rest = marks[word]; rest != 0; rest &= rest - 1) {
        int row = Long.SIZE * word + Long.numberOfTrailingZeros(rest);
        int entry = bySensor.entry(firstBucket + offsets[row], codes[row]);
        long valueE6 = valueE6(row);
        long place = SensorSums.place((int) lats[row], (int) lons[row]);
        sums.offerExtremes(entry, valueE6, valueE6);
        sums.offerLast(entry, times[row], place, valueE6, tags[row]);
        sums.add(entry, valueE6);
      }
    }
  }

  private void finish(RowChunk chunk, long[] marks, int firstBucket, int[] offsets) {
    long spareWords = Math.min(asked.mostWords(), room.assuredWords());
    if (asked.withLast()) {
      addWithLast(chunk, marks, firstBucket, offsets);
    } else if (asked.bySensor()) {
      addBySensor(marks, chunk.rows(), firstBucket, offsets);
    }
    bySensor.mergeBeyond(spareWords / 2);
    if (countWords / 4 > spareWords) {
      moveCounts();
    }
    talliedRows += Marks.count(marks, chunk.rows());
    full = isTooLong();
  }

  private void moveCounts() {
    countsOfBuckets.forEachInt((bucket, counts) -> counts.moveTo(byValue, bucket));
    countsOfBuckets.clear();
    countWords = 0;
  }

  /** Counts need no index, spare room or copy. */
  private boolean isTooLong() {
    return full
        || talliedRows > asked.mostRows()
        || byValue.used + bySensor.leastWords() > asked.mostWords()
        || !room.growTo(byValue.used + bySensor.words() + countWords / 4);
  }

  @Override
  public void addWork(long cells, long scanned, long buffered) {
    totals.addWork(cells, scanned, buffered);
  }

  /** For {@link TileTallies}. It is told of which buckets no other tile has rows. */
  public long[] pack(IntPredicate isWhole) {
    if (!full) {
      moveCounts();
      bySensor.merge();
    }
    if (isTooLong()) {
      return TileTallies.packTotals(totals);
    }
    boolean needsIds = !asked.middleOnly() || bySensor.sums.settle(isWhole);
    return TileTallies.pack(
        totals, byValue, bySensor.sums, needsIds ? bySensor.sensors : new DistinctSensors());
  }
}
