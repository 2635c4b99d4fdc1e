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

  private final Sensors sensors = new Sensors();
  private final long[] words;
  private int size;

  /** The rows of some parts that lie in a box. */
  Draft(List<? extends Part> parts, Box kept) {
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
    sensors.expect(sensors.size() + rows.size());
    for (int row = 0; row < rows.size(); row++) {
      int hash = Hashes.sensor(rows, row);
      int code =
          sensors.code(rows.sensorBytes(), rows.sensorOffsets()[row], rows.sensorLength(row), hash);
      long place = Pairs.of(rows.lonE7()[row], rows.latE7()[row]);
      add(Pairs.of(hash, code), rows.timeMillis()[row], place, rows.valueE6()[row]);
    }
  }

  void add(Run run) {
    Dictionary dictionary = run.sensors();
    long[] renamed = new long[dictionary.size()];
    sensors.expect(dictionary.size());
    var sensor = new Dictionary.Reader();
    for (int code = 0; code < renamed.length; code++) {
      sensor.advance(dictionary, code);
      int hash = sensor.hash();
      renamed[code] =
          Pairs.of(hash, sensors.code(sensor.bytes(), sensor.from(), sensor.length(), hash));
    }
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
      long place = Pairs.of((int) lons[row], (int) lats[row]);
      add(renamed[(int) codes[row]], times[row], place, values[row]);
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
