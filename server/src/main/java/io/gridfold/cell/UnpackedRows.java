package io.gridfold.cell;

import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.walk.RowFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Rows of a run that is being built, unpacked and in no order. A row's fields share a cache line,
 * since leaves pick their rows from all over. The slabs of the runs that are being merged are
 * unpacked only when asked for, the latest first, so a long run takes little more room than one
 * slab. One thread uses it.
 */
final class UnpackedRows {
  private static final int WORDS = 4;

  /** With the array's header, these make the first row begin on half a cache line. */
  private static final int SKIPPED_WORDS = 2;

  static final int TIME = SKIPPED_WORDS;
  static final int PLACE = TIME + 1;
  private static final int VALUE = TIME + 2;
  private static final int HASH_AND_SENSOR = TIME + 3;

  /** A slab, and for each sensor of its run the pair of a hash and a new code. */
  private record Packed(Run run, int slab, long[] renamed) {
    int rows() {
      return run.slabs().count(slab);
    }
  }

  private final Sensors sensors;
  private final List<Packed> packed = new ArrayList<>();
  private long[] words = {};
  private int size;

  UnpackedRows(Sensors sensors) {
    this.sensors = sensors;
  }

  /** Becomes the rows of some parts that lie in a box. All their sensors are numbered at once. */
  void begin(List<? extends Part> parts, Box kept) {
    size = 0;
    sensors.begin(parts);
    int loose = 0;
    for (Part part : parts) {
      loose +=
          part instanceof Run run
              ? kept.contains(run.bounds()) ? 0 : run.rowsIn(kept)
              : part.rows();
    }
    makeRoom(loose);
    for (Part part : parts) {
      if (!kept.contains(part.bounds())) {
        switch (part) {
          case Tail tail ->
              tail.scan(kept)
                  .forEachRemaining(rows ->
                      add(rows, row -> Hashes.reading(Hashes.sensor(rows, row), rows, row)));
          case Run run -> addPartOf(run, kept);
        }
        continue;
      }
      switch (part) {
        case Tail tail -> add(tail.contents(), tail::hash);
        case Run run -> {
          long[] renamed = run.sensors().addTo(sensors);
          for (int slab = 0; slab < run.slabs().size(); slab++) {
            packed.add(new Packed(run, slab, renamed));
          }
        }
      }
    }
    packed.sort(Comparator.comparingLong(one -> one.run.slabs().timeMax(one.slab)));
  }

  /** The rows that are unpacked, and those to come. */
  int rowsLeft() {
    return size + packed.stream().mapToInt(Packed::rows).sum();
  }

  /** Unpacks slabs until it holds this many rows, or all. */
  void fill(int rows) {
    if (size < rows && !packed.isEmpty()) {
      int largest = packed.stream().mapToInt(Packed::rows).max().orElseThrow();
      makeRoom((int) Math.min(rowsLeft(), (long) rows + largest));
    }
    while (size < rows && !packed.isEmpty()) {
      Packed next = packed.removeLast();
      var leaves = new Leaves(next.run, next.slab);
      for (Leaf leaf = leaves.next(); leaf != null; leaf = leaves.next()) {
        Turn.giveWay();
        add(leaf, next.renamed);
      }
    }
  }

  /** Drops all but the first so many of these rows, and numbers those anew. */
  void keep(int[] rows, int count) {
    var kept = new BitSet(size);
    for (int i = 0; i < count; i++) {
      kept.set(rows[i]);
    }
    size = 0;
    for (int row = kept.nextSetBit(0); row >= 0; row = kept.nextSetBit(row + 1)) {
      System.arraycopy(words, WORDS * row + TIME, words, WORDS * size++ + TIME, WORDS);
    }
  }

  private void makeRoom(int rows) {
    if (capacity() < rows) {
      // Once it has been used, it grows in steps, so as to grow seldom.
      words =
          Arrays.copyOf(words, SKIPPED_WORDS + WORDS * Math.max(rows, capacity() + capacity() / 4));
    }
  }

  int capacity() {
    return words.length / WORDS;
  }

  private void add(Rows rows, IntUnaryOperator hashes) {
    for (int from = 0; from < rows.size(); from += Sensors.BATCH) {
      Turn.giveWay();
      int until = Math.min(rows.size(), from + Sensors.BATCH);
      int[] codes = sensors.number(rows.sensorBytes(), rows.sensorOffsets(), from, until);
      for (int row = from; row < until; row++) {
        long place = Pairs.of(rows.lonE7()[row], rows.latE7()[row]);
        put(
            hashes.applyAsInt(row),
            codes[row - from],
            rows.timeMillis()[row],
            place,
            rows.valueE6()[row]);
      }
    }
  }

  private void add(Leaf leaf, long[] renamed) {
    long[] lons = leaf.decode(Leaf.LON);
    long[] values = leaf.decode(Leaf.VALUE);
    long[] lats = leaf.decode(Leaf.LAT);
    long[] times = leaf.decode(Leaf.TIME);
    long[] codes = leaf.decode(Leaf.SENSOR);
    for (int row = 0; row < leaf.rows(); row++) {
      codes[row] = renamed[(int) codes[row]];
    }
    for (int row = 0; row < leaf.rows(); row++) {
      long place = Pairs.of((int) lons[row], (int) lats[row]);
      add(codes[row], times[row], place, values[row]);
    }
  }

  /** Unpacks a run's rows in a box, and numbers only the sensors that those have. */
  private void addPartOf(Run run, Box box) {
    long[] renamed = new long[run.sensorCount()];
    var known = new BitSet(renamed.length);
    var sensor = new Dictionary.Reader();
    var leaves = new Leaves(run, box, RowFilter.NONE);
    for (Leaf leaf = leaves.next(); leaf != null; leaf = leaves.next()) {
      Turn.giveWay();
      long[] lons = leaf.decode(Leaf.LON);
      long[] values = leaf.decode(Leaf.VALUE);
      long[] lats = leaf.decode(Leaf.LAT);
      long[] times = leaf.decode(Leaf.TIME);
      long[] codes = leaf.decode(Leaf.SENSOR);
      for (int row = 0; row < leaf.rows(); row++) {
        if (box.contains((int) lons[row], (int) lats[row], times[row])) {
          int code = (int) codes[row];
          if (!known.get(code)) {
            known.set(code);
            sensor.seek(run.sensors(), code);
            int[] ends = {sensor.from(), sensor.from() + sensor.length()};
            sensors.add(sensor.bytes(), ends, 1, renamed, code);
          }
          add(renamed[code], times[row], Pairs.of((int) lons[row], (int) lats[row]), values[row]);
        }
      }
    }
  }

  private void add(long sensorHashAndCode, long time, long place, long value) {
    int hash = Hashes.reading(Pairs.high(sensorHashAndCode), time, place, value);
    put(hash, Pairs.low(sensorHashAndCode), time, place, value);
  }

  private void put(int hash, int code, long time, long place, long value) {
    int at = WORDS * size++;
    words[at + TIME] = time;
    words[at + PLACE] = place;
    words[at + VALUE] = value;
    words[at + HASH_AND_SENSOR] = Pairs.of(hash, code);
  }

  int size() {
    return size;
  }

  Sensors sensors() {
    return sensors;
  }

  long field(int row, int field) {
    return words[WORDS * row + field];
  }

  long time(int row) {
    return words[WORDS * row + TIME];
  }

  long place(int row) {
    return words[WORDS * row + PLACE];
  }

  long value(int row) {
    return words[WORDS * row + VALUE];
  }

  int hash(int row) {
    return Pairs.high(words[WORDS * row + HASH_AND_SENSOR]);
  }

  int sensorCode(int row) {
    return Pairs.low(words[WORDS * row + HASH_AND_SENSOR]);
  }
}
