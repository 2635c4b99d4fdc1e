package io.gridfold.cell;

import io.gridfold.cell.codec.Hashes;
import io.gridfold.cell.codec.Pairs;
import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import java.util.Objects;

/**
 * Reads all of a run that another node has built, and gives a sink its rows in a box. It throws
 * {@link io.gridfold.env.DamagedFileException} unless each cell has the bounds and totals of its
 * rows, and an overview the places and values of its slices. One thread uses it.
 */
final class RunCheck {
  private final Run run;
  private final Box box;
  private final RowSink sink;
  private final Leaf leaf = new Leaf();
  private int[] sensorHashes = {};

  RunCheck(Run run, Box box, RowSink sink) {
    this.run = run;
    this.box = box;
    this.sink = sink;
  }

  void readAll() {
    try {
      readSlabs();
    } catch (IndexOutOfBoundsException _) {
      throw run.image().damaged("a column cannot be unpacked");
    }
  }

  private void readSlabs() {
    var _ = run.bytes(0, run.bytes().byteSize());
    sensorHashes = run.sensors().hashes();
    Cells slabs = run.slabs();
    for (int slab = 0; slab < slabs.size(); slab++) {
      long slices = read(slabs, slab, true);
      if (slabs.isPeriod(slab)) {
        var overview = new Cells(1);
        overview.add(slabs, slab);
        overview.turnToOverview(0);
        if (read(overview, 0, false) != slices) {
          throw run.image().damaged("its overview has other rows than its slices");
        }
      }
    }
    sink.nameSensors(run.sensors().inOrder());
  }

  /** Returns the sum of a hash of each row's place and value. An overview has no more. */
  private long read(Cells cells, int cell, boolean whole) {
    long digest = 0;
    Summary found;
    if (cells.children(cell) == 0) {
      Turn.giveWay();
      leaf.open(run, cells, cell);
      found = new Summary();
      digest = readLeaf(found, whole);
    } else {
      Cells children = new Cells(cells.children(cell)).readChildren(run.image(), cells, cell);
      for (int child = 0; child < children.size(); child++) {
        digest += read(children, child, whole);
      }
      found = Summary.of(children);
    }
    if (!found.describes(cells, cell, whole)) {
      throw run.image().damaged("a cell has other bounds or totals than its rows");
    }
    return digest;
  }

  private long readLeaf(Summary found, boolean whole) {
    long[] lons = leaf.decode(Leaf.LON);
    long[] lats = leaf.decode(Leaf.LAT);
    long[] values = leaf.decode(Leaf.VALUE);
    int rows = leaf.rows();
    found.coverPlaces(lons, lats, rows);
    found.addValues(values, rows);
    if (whole) {
      long[] times = leaf.decode(Leaf.TIME);
      long[] codes = leaf.decode(Leaf.SENSOR);
      long[] tags = leaf.decode(Leaf.TAG);
      long[] layers = leaf.decode(Leaf.LAYER);
      found.coverTimes(times, rows);
      for (int row = 0; row < rows; row++) {
        Objects.checkIndex(layers[row], run.layers());
        long place = Pairs.of((int) lons[row], (int) lats[row]);
        found.coverHash(
            Hashes.reading(sensorHashes[(int) codes[row]], times[row], place, values[row]));
        if (box.contains((int) lons[row], (int) lats[row], times[row])) {
          sink.add(
              (int) codes[row],
              times[row],
              (int) lons[row],
              (int) lats[row],
              values[row],
              (int) tags[row],
              0);
        }
      }
    }
    long digest = 0;
    for (int row = 0; row < rows; row++) {
      digest += RowDigest.ofRest(0, Pairs.of((int) lons[row], (int) lats[row]), values[row], 0);
    }
    return digest;
  }
}
