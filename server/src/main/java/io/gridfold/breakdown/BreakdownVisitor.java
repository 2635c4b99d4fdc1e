package io.gridfold.breakdown;

import static io.gridfold.breakdown.Tallies.KEY;
import static io.gridfold.breakdown.Tallies.SUMMED;

import io.gridfold.reading.Breakdown;
import io.gridfold.reading.SensorNames;
import io.gridfold.reading.Totals;
import io.gridfold.walk.Cell;
import io.gridfold.walk.Column;
import io.gridfold.walk.Marks;
import io.gridfold.walk.RowChunk;
import io.gridfold.walk.Visitor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Works out each bucket's totals, and tallies its rows by value or by sensor. Once the tallies
 * outgrow their room it drops them, and goes on with the totals alone.
 */
public final class BreakdownVisitor implements Visitor {
  /** With the tables' indexes and spare room, and the packed copy. */
  public static final int HEAP_BYTES_A_WORD = 32;

  /** Few of the usual thousand values then share a slot, which would cost a mispredicted branch. */
  private static final int VALUE_SLOTS = 16_384;

  /** A cell's sensors have neighbouring codes, and seldom more than so many. */
  private static final int RECENT = 16_384;

  private static final int[] NO_OFFSETS = new int[RowChunk.MOST_ROWS];

  private final Breakdown asked;
  private final SearchRoom room;
  private final Totals totals;
  private final Tallies byValue;

  /** A key is the place of some names among the sources, followed by a code of theirs. */
  private Tallies byCode = new Tallies(SUMMED, Tallies.FEW_SLOTS);

  /** The same by distinct id, to which they move at the end, or when they grow large. */
  private final Tallies bySensor = new Tallies(SUMMED, Tallies.FEW_SLOTS);

  private final DistinctSensors sensors = new DistinctSensors();
  private final List<SensorNames> sources = new ArrayList<>();
  private final IdentityHashMap<SensorNames, Integer> placesOfSources = new IdentityHashMap<>();

  /** By a code's low bits, the entry that was last added to. */
  private final int[] recentEntries;

  /** What has been read of the chunk in hand. */
  private long @Nullable [] values;

  private final int[] codes;
  private long source;
  private boolean full;

  public BreakdownVisitor(int buckets, Breakdown asked) {
    this(buckets, asked, SearchRoom.UNBOUNDED);
  }

  public BreakdownVisitor(int buckets, Breakdown asked, SearchRoom room) {
    this.room = room;
    this.asked = asked;
    totals = new Totals(buckets);
    byValue = new Tallies(Tallies.COUNTED, asked.byValue() ? VALUE_SLOTS : Tallies.FEW_SLOTS);
    recentEntries = new int[asked.bySensor() ? RECENT : 0];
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
        if (asked.bySensor()) {
          byCode.add(entryOf(codes[row], bucket), 1, valuesE6[row] >> 63, valuesE6[row]);
        }
      }
    }
    if (byCode.used() > Math.min(asked.mostWords(), room.assuredWords()) / 4) {
      name();
    }
    full = isTooLong();
  }

  private boolean isTooLong() {
    long words = (long) byValue.used() + bySensor.used() + sensors.words();
    return full || words > asked.mostWords() || !room.growTo(words);
  }

  private long[] read(RowChunk chunk) {
    if (asked.bySensor()) {
      SensorNames names = chunk.readSensors(codes);
      source = placesOfSources.computeIfAbsent(names, _ -> sources.size());
      if (source == sources.size()) {
        sources.add(names);
      }
    }
    values = chunk.read(Column.VALUE);
    return values;
  }

  private int entryOf(int code, int bucket) {
    long key = source << Integer.SIZE | Integer.toUnsignedLong(code);
    int entry = recentEntries[code & (RECENT - 1)];
    long[] words = byCode.words();
    if (words[entry + KEY] != key || Tallies.bucket(words, entry) != bucket || byCode.used() == 0) {
      entry = byCode.entry(bucket, key);
      recentEntries[code & (RECENT - 1)] = entry;
    }
    return entry;
  }

  @Override
  public void addWork(long cells, long scanned, long buffered) {
    totals.addWork(cells, scanned, buffered);
  }

  /** For {@link TileTallies}. */
  public long[] pack() {
    name();
    return isTooLong()
        ? TileTallies.packTotals(totals)
        : TileTallies.pack(totals, byValue, bySensor, sensors);
  }

  /** Reads the codes' ids, each once and in the order of their files. */
  private void name() {
    long[] words = byCode.words();
    long[] keys = new long[byCode.used() / SUMMED];
    Arrays.setAll(keys, at -> words[SUMMED * at + KEY]);
    Arrays.sort(keys);
    int[] numbers = new int[keys.length];
    int distinct = 0;
    for (long key : keys) {
      if (distinct == 0 || key != keys[distinct - 1]) {
        numbers[distinct] = (int) key;
        keys[distinct++] = key;
      }
    }
    for (int from = 0, until = 0; from < distinct; from = until) {
      int place = (int) (keys[from] >> Integer.SIZE);
      while (until < distinct && keys[until] >> Integer.SIZE == place) {
        until++;
      }
      sensors.number(sources.get(place), numbers, from, until);
    }
    for (int entry = 0; entry < byCode.used(); entry += SUMMED) {
      int number = numbers[Arrays.binarySearch(keys, 0, distinct, words[entry + KEY])];
      bySensor.add(bySensor.entry(Tallies.bucket(words, entry), number), words, entry);
    }
    byCode = new Tallies(SUMMED, Tallies.FEW_SLOTS);
    Arrays.fill(recentEntries, 0);
  }
}
