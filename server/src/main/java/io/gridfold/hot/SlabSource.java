package io.gridfold.hot;

import io.gridfold.cell.PlaceSample;
import io.gridfold.cell.RowSink;
import io.gridfold.cell.RunSource;
import io.gridfold.hot.slab.HotShape;
import io.gridfold.hot.stored.SlabScan;
import io.gridfold.hot.stored.SlabVersion;
import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.Scan;
import io.gridfold.reading.StoredRows;
import java.util.Arrays;
import java.util.Iterator;

/** A slab whose bins are all in files, as rows to build runs from. */
public record SlabSource(TileSlab.At at) implements RunSource.Stored {
  /** A sample is from so many spells of its time. */
  private static final int SPELLS = 4;

  /** It reads so many rows for each that it takes, from each spell's middle if that will do. */
  private static final int READ_FOR_ONE = 64;

  @Override
  public int rows() {
    return at.rows().rows();
  }

  @Override
  public int sensorCount() {
    return at.rows().sensorCount();
  }

  @Override
  public long sensorBytes() {
    return at.rows().sensorBytes();
  }

  @Override
  public Box bounds() {
    return at.rows().bounds();
  }

  @Override
  public long typicalMillis() {
    return at.rows().fromMillis() + (at.rows().untilMillis() - at.rows().fromMillis()) / 2;
  }

  @Override
  public Box usualTimes() {
    return bounds();
  }

  @Override
  public Cuts cuts() {
    SlabVersion slab = at.rows();
    var cuts = new Cuts.Builder();
    for (int bin = slab.firstBin; bin < slab.endBin; bin++) {
      cuts.add(at.cuts().of(slab.millis(bin)), 1 + rows() / (slab.endBin - slab.firstBin));
    }
    return cuts.build();
  }

  @Override
  public int rowsIn(Box box) {
    return (int) at.rowsIn(box);
  }

  @Override
  public void read(Box box, RowSink sink) {
    SlabVersion slab = at.rows();
    int[] layers = new int[slab.endBin];
    Arrays.setAll(layers, bin -> sink.layerOf(at.cuts().of(slab.millis(bin))));
    SlabScan scan = slab.columns(box).sweep();
    while (scan.next()) {
      for (int row = 0; row < scan.size(); row++) {
        sink.add(
            scan.sensors[row],
            scan.times[row],
            scan.lons[row],
            scan.lats[row],
            scan.values[row],
            scan.tags[row],
            layers[slab.binAt(scan.times[row])]);
      }
    }
    try (var access = scan.open()) {
      sink.nameSensors(access::readId);
    }
  }

  @Override
  public void evict() {
    at.rows().evict();
  }

  /** As {@link io.gridfold.cell.Part#scan}. */
  public Iterator<StoredRows> scan(Box box, Scan scan) {
    return at.scan(box, scan, HotShape.MOST_SCAN_ROWS);
  }

  @Override
  public void sample(Box box, PlaceSample.Builder sample) {
    Box all = box.intersect(bounds());
    int thinning = Math.max(1, sample.meanStride() / READ_FOR_ONE);
    long spell = Math.ceilDiv(all.untilMillis() - all.fromMillis(), SPELLS);
    long read = Math.ceilDiv(spell, thinning);
    for (long from = all.fromMillis(); from < all.untilMillis(); from += spell) {
      Box whole = all.during(from, from + spell);
      Box middle = all.during(from + (spell - read) / 2, from + (spell - read) / 2 + read);
      int share = thinning > 1 && standsFor(middle, thinning, whole) ? thinning : 1;
      SlabScan scan = at.rows().columns(share > 1 ? middle : whole);
      for (int row = 0; scan.next(); row -= scan.size()) {
        while (row < scan.size()) {
          row += Math.ceilDiv(sample.add(scan.lons[row], scan.lats[row], scan.times[row]), share);
        }
      }
    }
  }

  /** Whether a part has about one in so many of the whole's rows. Coarse times can give it none. */
  private boolean standsFor(Box part, int oneIn, Box whole) {
    long rows = at.rowsIn(whole);
    return 2 * Math.abs(oneIn * at.rowsIn(part) - rows) <= rows;
  }
}
