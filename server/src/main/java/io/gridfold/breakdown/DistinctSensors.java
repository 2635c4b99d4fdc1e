package io.gridfold.breakdown;

import io.gridfold.cell.Sensors;
import io.gridfold.reading.Rows;
import io.gridfold.reading.SensorNames;

/** Gives each distinct id one code, whatever codes its rows come with. One thread uses it. */
final class DistinctSensors {
  final Sensors table = Sensors.expecting(0, 0);

  private final byte[] id = new byte[Rows.MAX_SENSOR_BYTES];
  private final int[] ends = new int[2];

  int code(SensorNames names, int theirCode) {
    ends[1] = names.id(theirCode, id, 0);
    return table.number(id, ends, 0, 1)[0];
  }

  /** The room that the ids and their offsets take in {@link TileTallies}. */
  int words() {
    return Math.ceilDiv(
        Integer.BYTES * (table.size() + 1) + table.offsets()[table.size()], Long.BYTES);
  }
}
