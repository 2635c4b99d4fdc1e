package io.gridfold.store;

import io.gridfold.breakdown.BreakdownVisitor;
import io.gridfold.breakdown.SearchRoom;
import io.gridfold.cell.Part;
import io.gridfold.cell.Search;
import io.gridfold.cell.Tail;
import io.gridfold.cell.TotalsCache;
import io.gridfold.env.HeapArrays;
import io.gridfold.env.Hold;
import io.gridfold.hot.HotVersion;
import io.gridfold.piece.NumberedRows;
import io.gridfold.piece.TilePieces;
import io.gridfold.reading.Box;
import io.gridfold.reading.Breakdown;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Piece;
import io.gridfold.reading.Scan;
import io.gridfold.reading.StoredRows;
import io.gridfold.reading.Totals;
import io.gridfold.walk.Walk;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/**
 * A tile's readings, as parts that share none: segments, the hot index's slabs and head, and tails.
 *
 * @param tailRows with more rows than this waiting for the front, folding lags
 */
record Version(
    TotalsCache totalsCache,
    TilePieces pieces,
    int tailRows,
    Segments segments,
    HotVersion hot,
    Tails tails)
    implements TileVersion, NumberedRows {
  @Override
  public long addedRows() {
    return tails.addedRows();
  }

  @Override
  public long rowsInTails() {
    return tails.arrivalRows();
  }

  @Override
  public void forEachOfLast(long lastRows, ObjIntConsumer<Tail> action) {
    tails.forEachOfLast(lastRows, action);
  }

  @Override
  public void aggregate(Box clip, Buckets buckets, Totals totals) {
    offer(Walk.of(clip, buckets, totals));
  }

  /**
   * Offers a walk each of its rows once. Whole tails get cells of their own if they are scanned
   * often, unless they are about to be divided.
   */
  void offer(Walk walk) {
    if (walk.box().isEmpty()) {
      return;
    }
    var parts = new ArrayList<Part>(tails.side());
    boolean passing = hot.hasFront() && tails.waitingRows() <= tailRows;
    tails.forEachWaiting((tail, first) -> {
      if (first > 0 || passing) {
        tail.offer(first, walk);
      } else {
        parts.add(tail);
      }
    });
    segments.read(() -> {
      hot.offer(walk, segments.during(walk.box()), parts);
      if (!parts.isEmpty()) {
        Search.offer(parts, walk, totalsCache);
      }
      return walk;
    });
  }

  @Override
  public boolean isPastItsIndex(Box box) {
    return hot.hasDropped(box);
  }

  @Override
  public long[] packed(Box clip, Buckets buckets, SearchRoom forTallies) {
    if (buckets.asked() instanceof Piece.Asked asked) {
      return pieces.answer(this, clip, buckets, asked);
    }
    if (buckets.breakdown() instanceof Breakdown asked) {
      var visitor = new BreakdownVisitor(buckets.count(), asked, forTallies);
      Walk walk = Walk.of(clip, buckets, visitor);
      long[] bounds = asked.stretchesMillis();
      for (int at = 0; at < bounds.length; at += 2) {
        offer(walk.during(bounds[at], bounds[at + 1]));
      }
      return segments.read(() -> visitor.pack(bucket -> buckets.liesIn(bucket, clip)));
    }
    var totals = new Totals(buckets.count());
    aggregate(clip, buckets, totals);
    return totals.pack();
  }

  /** For each part, the rows in a box; see {@link Part#scan}. */
  List<Supplier<Iterator<StoredRows>>> scans(Box box, Scan scan) {
    var scans = new ArrayList<Supplier<Iterator<StoredRows>>>();
    segments.forEach(segment -> scans.add(() -> segment.run().scan(box, scan)));
    scans.addAll(hot.slabScans(box, scan));
    scans.addAll(heapScans(box, scan));
    return scans;
  }

  /** Those of the head and the tails. */
  List<Supplier<Iterator<StoredRows>>> heapScans(Box box, Scan scan) {
    var scans = new ArrayList<Supplier<Iterator<StoredRows>>>();
    if (hot.headCut() > scan.sinceCut()) {
      scans.add(() -> hot.scanHead(box, scan));
    }
    tails.side().forEach(tail -> scans.add(() -> tail.scan(box, scan)));
    tails.forEachWaiting(
        (tail, first) -> scans.add(() -> tail.scanFrom(first, box, scan.sinceCut())));
    return scans;
  }

  @Override
  public Cursor scan(Box box, Scan scan) {
    return new PartsCursor(segments, scans(box, scan), scan);
  }

  @Override
  public long count(Box box, long sinceCut) {
    if (box.isEmpty()) {
      return 0;
    }
    var totals = new Totals(1);
    Walk walk = Walk.of(box, Buckets.of(box), totals);
    var parts = new ArrayList<Part>();
    segments.during(box).forEach(index -> parts.add(index.run));
    parts.removeIf(part -> part.lastCut() <= sinceCut);
    tails.side().forEach(tail -> tail.offer(0, walk));
    tails.forEachWaiting((tail, first) -> tail.offer(first, walk));
    return segments.read(() -> {
      if (!parts.isEmpty()) {
        Search.offer(parts, walk, totalsCache);
      }
      return totals.count(0) + hot.rowsIn(box);
    });
  }

  @Override
  public Hold hold() {
    return Hold.ofAll(List.of(segments::hold, hot::hold));
  }

  @Override
  public HeapArrays heapArrays() {
    var arrays = new HeapArrays();
    tails.all().forEach(tail -> arrays.add(tail.contents().timeMillis(), tail.memoryBytes()));
    hot.addTo(arrays);
    return arrays;
  }

  /** Those of its rows that are in files. */
  Version savedOnly() {
    return with(segments, hot.savedOnly(), Tails.NONE);
  }

  /** Whether a checkpoint would put some rows where they can stay, or may have to later. */
  boolean hasLooseRows() {
    return hot.isUnsaved() || segments.head() != null || !tails.isEmpty();
  }

  TileStore.Size size() {
    long rows = segments.rows + hot.rows() + tails.rows();
    return new TileStore.Size(
        rows,
        tails.addedRows(),
        Math.min(rows, segments.rows + segments.otherRows),
        segments.bytes,
        tails.memoryBytes(),
        hot.hasFront() ? hot.headBytes() : 0,
        tails.unfoldedRows());
  }

  Version with(TilePieces newPieces) {
    return new Version(totalsCache, newPieces, tailRows, segments, hot, tails);
  }

  Version with(Tails newTails) {
    return with(segments, hot, newTails);
  }

  Version with(Segments newSegments, HotVersion newHot, Tails newTails) {
    return new Version(totalsCache, pieces, tailRows, newSegments, newHot, newTails);
  }
}
