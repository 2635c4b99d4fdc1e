package io.gridfold.cell;

import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.Rows;
import io.gridfold.walk.RowFilter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;

/**
 * Rows of a run that is being built, unpacked and in no order. A row's fields share a cache line,
 * since leaves pick their rows from all over. One thread uses it.
 */
final class UnpackedRows {
  private static final int WORDS = 4;

  /** With the array's header, these make the first row begin on half a cache line. */
  private static final int SKIPPED_WORDS = 2;

  static final int TIME = SKIPPED_WORDS;
  static final int PLACE = TIME + 1;
  private static final int VALUE = TIME + 2;
  private static final int HASH_AND_SENSOR = TIME + 3;

  /** A row's layer lies above its sensor's code. */
  private static final int CODE_BITS = Integer.SIZE - Layers.MOST_BITS;

  private final Sensors sensors;
  private long[] words = {};
  private Layers layers = new Layers(List.of());
  private int tagBits;

  /** Used only if {@link #tagBits} is not 0. */
  private char[] tags = {};

  private int size;

  UnpackedRows(Sensors sensors) {
    this.sensors = sensors;
  }

  /** Becomes the rows of some parts that lie in a box. All their sensors are numbered at once. */
  void begin(List<? extends Part> parts, Box kept) {
    size = 0;
    sensors.begin(parts);
    layers = new Layers(parts.stream().map(Part::cuts).toList());
    tagBits = parts.stream().mapToInt(Part::tagBits).max().orElse(0);
    makeRoom(
        parts.stream()
            .mapToInt(part -> part instanceof Run run ? run.rowsIn(kept) : part.rows())
            .sum());
    for (Part part : parts) {
      if (!kept.contains(part.bounds())) {
        switch (part) {
          case Tail tail ->
              tail.scan(kept)
                  .forEachRemaining(some ->
                      add(
                          some.rows(),
                          some.cuts(),
                          row ->
                              Hashes.reading(Hashes.sensor(some.rows(), row), some.rows(), row)));
          case Run run -> addPartOf(run, kept);
        }
        continue;
      }
      switch (part) {
        case Tail tail -> add(tail.contents(), tail.cuts(), tail::hash);
        case Run run -> {
          long[] renamed = run.sensors().addTo(sensors);
          int[] relayered = relayer(run);
          var leaves = new Leaves(run, kept, RowFilter.NONE);
          for (Leaf leaf = leaves.next(); leaf != null; leaf = leaves.next()) {
            Turn.giveWay();
            add(leaf, renamed, relayered);
          }
        }
      }
    }
  }

  private int[] relayer(Run run) {
    return Arrays.stream(run.layerTable(), 0, run.layers()).mapToInt(layers::of).toArray();
  }

  private void makeRoom(int rows) {
    if (capacity() < rows) {
      // Once it has been used, it grows in steps, so as to grow seldom.
      words = new long[SKIPPED_WORDS + WORDS * Math.max(rows, capacity() + capacity() / 4)];
    }
    if (tagBits > 0 && tags.length < capacity()) {
      tags = new char[capacity()];
    }
  }

  int capacity() {
    return words.length / WORDS;
  }

  private void add(Rows rows, Cuts cuts, IntUnaryOperator hashes) {
    int stretch = 0;
    int layer = 0;
    int layerUntil = 0;
    for (int from = 0; from < rows.size(); from += Sensors.BATCH) {
      Turn.giveWay();
      int until = Math.min(rows.size(), from + Sensors.BATCH);
      int[] codes = sensors.number(rows.sensorBytes(), rows.sensorOffsets(), from, until);
      for (int row = from; row < until; row++) {
        if (row == layerUntil) {
          layer = layers.of(cuts.cut(stretch));
          layerUntil = cuts.until(stretch++);
        }
        long place = Pairs.of(rows.lonE7()[row], rows.latE7()[row]);
        put(
            hashes.applyAsInt(row),
            codes[row - from],
            rows.timeMillis()[row],
            place,
            rows.valueE6()[row]);
        labelLast(rows.tag(row), layer);
      }
    }
  }

  private void add(Leaf leaf, long[] renamed, int[] relayered) {
    long[] lons = leaf.decode(Leaf.LON);
    long[] values = leaf.decode(Leaf.VALUE);
    long[] lats = leaf.decode(Leaf.LAT);
    long[] times = leaf.decode(Leaf.TIME);
    long[] codes = leaf.decode(Leaf.SENSOR);
    long[] tagOf = leaf.decode(Leaf.TAG);
    long[] layerOf = leaf.decode(Leaf.LAYER);
    for (int row = 0; row < leaf.rows(); row++) {
      codes[row] = renamed[(int) codes[row]];
    }
    for (int row = 0; row < leaf.rows(); row++) {
      long place = Pairs.of((int) lons[row], (int) lats[row]);
      add(codes[row], times[row], place, values[row]);
      labelLast((int) tagOf[row], relayered[(int) layerOf[row]]);
    }
  }

  /** Unpacks a run's rows in a box, and numbers only the sensors that those have. */
  private void addPartOf(Run run, Box box) {
    long[] renamed = new long[run.sensorCount()];
    int[] relayered = relayer(run);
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
      long[] tagOf = leaf.decode(Leaf.TAG);
      long[] layerOf = leaf.decode(Leaf.LAYER);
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
          labelLast((int) tagOf[row], relayered[(int) layerOf[row]]);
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

  private void labelLast(int tag, int layer) {
    words[WORDS * (size - 1) + HASH_AND_SENSOR] |= (long) layer << CODE_BITS;
    if (tagBits > 0) {
      tags[size - 1] = (char) tag;
    }
  }

  Layers layers() {
    return layers;
  }

  int tagBits() {
    return tagBits;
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
    return Pairs.low(words[WORDS * row + HASH_AND_SENSOR]) & ((1 << CODE_BITS) - 1);
  }

  int layer(int row) {
    return Pairs.low(words[WORDS * row + HASH_AND_SENSOR]) >>> CODE_BITS;
  }

  int tag(int row) {
    return tagBits == 0 ? 0 : tags[row];
  }
}
