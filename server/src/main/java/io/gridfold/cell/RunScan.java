package io.gridfold.cell;

import io.gridfold.env.Work;
import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Scan;
import io.gridfold.reading.SensorSet;
import io.gridfold.reading.StoredRows;
import io.gridfold.walk.RowFilter;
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

  /** The rows of the leaf in hand that are wanted. */
  private int[] wanted = {};

  private RunScan(Run run, Box box, Scan scan, @Nullable BitSet wantedCodes) {
    sensors = run.sensors();
    layerCuts = run.layerTable();
    this.box = box;
    this.scan = scan;
    this.wantedCodes = wantedCodes;
  }

  /** The filter is the scan's. It only spares leaves: the rows are yet to be put to it. */
  static Iterator<StoredRows> of(Run run, Box box, Scan scan, RowFilter filter) {
    RunZones zones = null;
    BitSet codes = null;
    if (!(filter.sensors() instanceof SensorSet chosen)) {
      run.sensors().announce();
    } else if (run.hasZones()) {
      zones = new RunZones(run.sensors(), chosen);
      codes = zones.codes;
    } else {
      codes = SensorIndex.search(chosen, run.sensorCount(), run.sensors().inOrder());
    }
    if (codes != null && codes.isEmpty()) {
      return Collections.emptyIterator();
    }
    var rows = new RunScan(run, box, scan, codes);
    return Stream.generate(new Leaves(run, box, filter, zones)::next)
        .takeWhile(Objects::nonNull)
        .map(leaf -> rows.rowsIn(Objects.requireNonNull(leaf)))
        .iterator();
  }

  private int listWanted(long[] codes, int rows) {
    wanted = wanted.length < rows ? new int[rows] : wanted;
    int least = wantedCodes == null ? 0 : wantedCodes.nextSetBit(0);
    int span = wantedCodes == null ? Integer.MAX_VALUE : wantedCodes.length() - least;
    int listed = 0;
    for (int row = 0; row < rows; row++) {
      int code = (int) codes[row];
      // For one sensor, the first test is all that nearly every row needs.
      if (Integer.compareUnsigned(code - least, span) < 0
          && (wantedCodes == null || wantedCodes.get(code))) {
        wanted[listed++] = row;
      }
    }
    return listed;
  }

  private StoredRows rowsIn(Leaf leaf) {
    long[] codes = leaf.decode(Leaf.SENSOR);
    Work.SENSOR_DECODED.count(leaf.rows());
    int listed = listWanted(codes, leaf.rows());
    if (listed == 0) {
      return StoredRows.NONE;
    }
    long[] times = leaf.decode(Leaf.TIME, wanted, listed);
    long[] layers = leaf.decode(Leaf.LAYER);
    int count = 0;
    for (int i = 0; i < listed; i++) {
      int row = wanted[i];
      if (layerCuts[(int) layers[row]] > scan.sinceCut()
          && times[row] >= box.fromMillis()
          && times[row] < box.untilMillis()
          && scan.takesTime(times[row])) {
        wanted[count++] = row;
      }
    }
    if (count == 0) {
      return StoredRows.NONE;
    }
    long[] lons = leaf.decode(Leaf.LON, wanted, count);
    long[] values = leaf.decode(Leaf.VALUE, wanted, count);
    long[] lats = leaf.decode(Leaf.LAT, wanted, count);
    long[] tags = leaf.decode(Leaf.TAG, wanted, count);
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
