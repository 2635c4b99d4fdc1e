package io.gridfold.store;

import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.util.Collection;

record Reading(String sensor, long time, int lat, int lon, long value) {
  static Reading of(Rows rows, int row) {
    return new Reading(
        rows.sensor(row),
        rows.timeMillis()[row],
        rows.latE7()[row],
        rows.lonE7()[row],
        rows.valueE6()[row]);
  }

  static Rows rows(Collection<Reading> readings) {
    var rows = new RowsBuilder(readings.size());
    readings.forEach(each -> rows.add(each.sensor, each.time, each.lat, each.lon, each.value));
    return rows.build();
  }

  boolean in(Box box) {
    return box.contains(lon, lat, time);
  }
}
