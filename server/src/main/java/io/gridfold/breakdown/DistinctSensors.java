package io.gridfold.breakdown;

import io.gridfold.cell.Sensors;
import io.gridfold.env.Turn;
import io.gridfold.reading.Rows;
import io.gridfold.reading.SensorNames;

/** Gives each distinct id one number, whatever codes its rows come with. One thread uses it. */
final class DistinctSensors {
  final Sensors table = Sensors.expecting(0, 0);

  /** Replaces the first so many codes by their ids' numbers. */
  void number(SensorNames names, int[] codes, int until) {
    int[] some = new int[Math.min(Sensors.BATCH, until)];
    byte[] text = new byte[some.length * Rows.MAX_SENSOR_BYTES];
    int[] offsets = new int[some.length + 1];
    for (int at = 0; at < until; at += some.length) {
      Turn.giveWay();
      int count = Math.min(some.length, until - at);
      System.arraycopy(codes, at, some, 0, count);
      names.ids(some, count, text, offsets);
      System.arraycopy(table.number(text, offsets, 0, count), 0, codes, at, count);
    }
  }

  /** The room that the ids and their offsets take in {@link TileTallies}. */
  int words() {
    return Math.ceilDiv(
        Integer.BYTES * (table.size() + 1) + table.offsets()[table.size()], Long.BYTES);
  }
}
