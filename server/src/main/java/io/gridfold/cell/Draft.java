package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import java.util.List;

/**
 * The rows of a run that is being built, unpacked and in no order. A row's fields share a cache
 * line, since leaves pick their rows from all over. One thread uses it.
 */
public final class Draft {
  private static final int TIME = 0;
  private static final int PLACE = 1;
  private static final int VALUE = 2;
  private static final int HASH_AND_SENSOR = 3;
  private static final int WORDS = 4;

  private final Sensors sensors;
  private final long[] words;
  private int size;

  /** The rows of some parts that lie in a box. */
  Draft(List<? extends Part> parts, Box kept, Sensors sensors) {
    this.sensors = sensors;
    sensors.expect(parts);
    words = new long[WORDS * parts.stream().mapToInt(Part::rows).sum()];
    for (Part part : parts) {
      if (kept.contains(part.bounds())) {
        part.copyTo(this);
      } else {
        part.scan(kept).forEachRemaining(this::add);
      }
    }
  }

  void add(Rows rows) {
    long[] named = new long[rows.size()];
    sensors.add(rows.sensorBytes(), rows.sensorOffsets(), rows.size(), named, 0);
    for (int row = 0; row < rows.size(); row++) {
      long place = Pairs.of(rows.lonE7()[row], rows.latE7()[row]);
      add(named[row], rows.timeMillis()[row], place, rows.valueE6()[row]);
    }
  }

  void add(Run run) {
    long[] renamed = run.sensors().addTo(sensors);
    var leaves = new Leaves(run, run.bounds());
    for (Leaf leaf = leaves.next(); leaf != null; leaf = leaves.next()) {
      add(leaf, renamed);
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

  private void add(long sensorHashAndCode, long time, long place, long value) {
    int at = WORDS * size++;
    int hash = Hashes.reading(Pairs.high(sensorHashAndCode), time, place, value);
    words[at + TIME] = time;
    words[at + PLACE] = place;
    words[at + VALUE] = value;
    words[at + HASH_AND_SENSOR] = Pairs.of(hash, Pairs.low(sensorHashAndCode));
  }

  int size() {
    return size;
  }

  Sensors sensors() {
    return sensors;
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
