package io.gridfold.cell;

import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Scan;
import io.gridfold.reading.StoredRows;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Unpacks the whole rows that a scan wants of a run, by leaves. One thread uses it at a time. */
final class RunScan {
  private final Dictionary sensors;
  private final long[] layerCuts;
  private final Box box;
  private final Scan scan;
  private final Dictionary.Reader sensor = new Dictionary.Reader();

  /** Null if it wants every sensor. */
  private final @Nullable BitSet wantedCodes;

  RunScan(Dictionary sensors, long[] layerCuts, Box box, Scan scan) {
    this.sensors = sensors;
    this.layerCuts = layerCuts;
    this.box = box;
    this.scan = scan;
    sensors.announce();
    wantedCodes = scan.sensorBytes() instanceof byte[] id ? codesOf(sensors, id) : null;
  }

  private static BitSet codesOf(Dictionary sensors, byte[] wanted) {
    var codes = new BitSet();
    UnpackedRows.Ids ids = sensors.inOrder();
    byte[] id = new byte[Rows.MAX_SENSOR_BYTES];
    for (int code = 0; code < sensors.size(); code++) {
      if (Arrays.equals(id, 0, ids.read(code, id, 0), wanted, 0, wanted.length)) {
        codes.set(code);
      }
    }
    return codes;
  }

  Iterator<StoredRows> of(Leaves leaves) {
    if (wantedCodes != null && wantedCodes.isEmpty()) {
      return Collections.emptyIterator();
    }
    return Stream.generate(leaves::next)
        .takeWhile(Objects::nonNull)
        .map(leaf -> rowsIn(Objects.requireNonNull(leaf)))
        .iterator();
  }

  private StoredRows rowsIn(Leaf leaf) {
    long[] times = leaf.decode(Leaf.TIME);
    long[] codes = leaf.decode(Leaf.SENSOR);
    long[] layers = leaf.decode(Leaf.LAYER);
    int[] wanted = new int[leaf.rows()];
    int count = 0;
    for (int row = 0; row < leaf.rows(); row++) {
      if ((wantedCodes == null || wantedCodes.get((int) codes[row]))
          && layerCuts[(int) layers[row]] > scan.sinceCut()
          && times[row] >= box.fromMillis()
          && times[row] < box.untilMillis()
          && scan.takesTime(times[row])) {
        wanted[count++] = row;
      }
    }
    if (count == 0) {
      return StoredRows.NONE;
    }
    long[] lons = leaf.decode(Leaf.LON);
    long[] values = leaf.decode(Leaf.VALUE);
    long[] lats = leaf.decode(Leaf.LAT);
    long[] tags = leaf.decode(Leaf.TAG);
    var found = new RowsBuilder(count);
    var cuts = new Cuts.Builder();
    for (int i = 0; i < count; i++) {
      int row = wanted[i];
      int lon = (int) lons[row];
      int lat = (int) lats[row];
      if (box.contains(lon, lat, times[row])) {
        sensor.seek(sensors, (int) codes[row]);
        found.add(
            sensor.bytes(), sensor.from(), sensor.length(), times[row], lat, lon, values[row]);
        found.tagLast((int) tags[row]);
        cuts.add(layerCuts[(int) layers[row]], 1);
      }
    }
    return new StoredRows(found.build(), cuts.build());
  }
}
