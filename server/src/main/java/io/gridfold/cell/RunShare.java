package io.gridfold.cell;

import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.ErasureRule;
import io.gridfold.reading.Rows;
import io.gridfold.walk.RowFilter;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;

/**
 * The rows of a run that pass a test, to build another run from. That run's dictionary has only
 * their sensors.
 */
public record RunShare(Run run, int rows, RowTest test) implements RunSource.Stored {
  /** Judges a row, given its sensor's code in the run. */
  public interface RowTest {
    boolean takes(int code, long timeMillis, int lonE7, int latE7, long valueE6);
  }

  /**
   * Those that match a filter. The run's bounds often settle that with no read, and else its
   * dictionary. Only then does it read leaves.
   */
  public static RunShare matching(Run run, ErasureFilter filter) {
    Box bounds = run.bounds();
    if (!filter.overlaps(bounds) || filter.covers(bounds)) {
      boolean all = filter.covers(bounds);
      return new RunShare(run, all ? run.rows() : 0, (_, _, _, _, _) -> all);
    }
    var suspects = new BitSet();
    var named = new HashMap<Integer, List<ErasureRule>>();
    UnpackedRows.Ids ids = run.sensors().inOrder();
    byte[] id = new byte[Rows.MAX_SENSOR_BYTES];
    for (int code = 0; code < run.sensorCount(); code++) {
      List<ErasureRule> rules = filter.naming(id, 0, ids.read(code, id, 0));
      if (!rules.isEmpty() && rules.stream().anyMatch(rule -> rule.overlaps(bounds))) {
        suspects.set(code);
        named.put(code, rules);
      }
      if (code % Sensors.BATCH == 0) {
        Turn.giveWay();
      }
    }
    boolean anySensor = filter.overlapsForAllSensors(bounds);
    RowTest test =
        (code, time, lon, lat, value) ->
            suspects.get(code)
                ? filter.matches(named.getOrDefault(code, List.of()), time, lon, lat, value)
                : anySensor && filter.matches(List.of(), time, lon, lat, value);
    return new RunShare(run, anySensor || !suspects.isEmpty() ? count(run, filter, test) : 0, test);
  }

  private static int count(Run run, ErasureFilter filter, RowTest test) {
    int count = 0;
    var leaves = new Leaves(run, filter.bounds, RowFilter.of(filter.values()));
    for (Leaf leaf = leaves.next(); leaf != null; leaf = leaves.next()) {
      Turn.giveWay();
      long[] lons = leaf.decode(Leaf.LON);
      long[] values = leaf.decode(Leaf.VALUE);
      long[] lats = leaf.decode(Leaf.LAT);
      long[] times = leaf.decode(Leaf.TIME);
      long[] codes = leaf.decode(Leaf.SENSOR);
      for (int row = 0; row < leaf.rows(); row++) {
        if (test.takes(
            (int) codes[row], times[row], (int) lons[row], (int) lats[row], values[row])) {
          count++;
        }
      }
    }
    return count;
  }

  /** The run's other rows. */
  public RunShare rest() {
    return new RunShare(
        run,
        run.rows() - rows,
        (code, time, lon, lat, value) -> !test.takes(code, time, lon, lat, value));
  }

  @Override
  public void read(Box box, RowSink sink) {
    run.read(box, test, sink);
  }

  @Override
  public void evict() {
    run.evict();
  }

  /** No fewer than there are. */
  @Override
  public int rowsIn(Box box) {
    return Math.min(rows, run.rowsIn(box));
  }

  @Override
  public int sensorCount() {
    return run.sensorCount();
  }

  @Override
  public long sensorBytes() {
    return run.sensorBytes();
  }

  @Override
  public Box bounds() {
    return run.bounds();
  }

  @Override
  public Cuts cuts() {
    return run.cuts();
  }

  @Override
  public long typicalMillis() {
    return run.typicalMillis();
  }

  @Override
  public Box usualTimes() {
    return run.usualTimes();
  }

  @Override
  public void sample(Box box, PlaceSample.Builder sample) {
    run.sample(box, sample);
  }
}
