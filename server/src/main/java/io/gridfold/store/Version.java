package io.gridfold.store;

import io.gridfold.cell.Part;
import io.gridfold.cell.Search;
import io.gridfold.cell.Tail;
import io.gridfold.cell.TotalsCache;
import io.gridfold.env.Hold;
import io.gridfold.hot.Columns;
import io.gridfold.hot.HeldRows;
import io.gridfold.hot.HotVersion;
import io.gridfold.piece.NumberedRows;
import io.gridfold.piece.TilePieces;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Piece;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.walk.RowFilter;
import io.gridfold.walk.Walk;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A tile's readings, as parts that share none: segments, closed tails and the open one. The hot
 * index holds the recent ones once more, and answers for their times.
 *
 * @param addedRows how many the store had taken since it was opened
 * @param unfoldedRows so many of the tails' last rows have not been given to the hot index
 */
record Version(
    TotalsCache totalsCache,
    TilePieces pieces,
    Segments segments,
    List<Tail> closed,
    @Nullable Tail open,
    @Nullable HotVersion hot,
    long addedRows,
    int unfoldedRows)
    implements TileVersion, HeldRows, NumberedRows {

  /** The parts, oldest first. */
  List<Part> parts() {
    var parts = new ArrayList<Part>(segments.size() + closed.size() + 1);
    segments.forEach(segment -> parts.add(segment.run()));
    parts.addAll(closed);
    if (open != null) {
      parts.add(open);
    }
    return parts;
  }

  private List<Part> partsDuring(Box box) {
    var parts = new ArrayList<Part>();
    segments.addDuring(box, parts);
    parts.addAll(closed);
    if (open != null) {
      parts.add(open);
    }
    return parts;
  }

  /** Hands on each tail with unfolded rows, oldest first, and the first such row in it. */
  void forEachUnfolded(ObjIntConsumer<Tail> action) {
    forEachOfLast(unfoldedRows, action);
  }

  @Override
  public long rowsInTails() {
    long rows = open == null ? 0 : open.rows();
    for (Tail tail : closed) {
      rows += tail.rows();
    }
    return rows;
  }

  @Override
  public void forEachOfLast(long lastRows, ObjIntConsumer<Tail> action) {
    int first = closed.size();
    long rows = open == null ? 0 : open.rows();
    while (rows < lastRows) {
      rows += closed.get(--first).rows();
    }
    int skipped = (int) (rows - lastRows);
    for (int i = first; i < closed.size(); i++, skipped = 0) {
      action.accept(closed.get(i), skipped);
    }
    if (open != null && skipped < open.rows()) {
      action.accept(open, skipped);
    }
  }

  @Override
  public void aggregate(Box clip, Buckets buckets, Totals totals) {
    offer(Walk.of(clip, buckets, totals));
  }

  /** Offers a walk each of its rows once, from the hot index where that serves. */
  void offer(Walk walk) {
    Box covered = hot == null ? null : hot.offer(walk);
    if (covered == null || covered.isEmpty()) {
      search(walk, totalsCache);
      return;
    }
    offerUnfolded(walk.during(covered.fromMillis(), covered.untilMillis()));
    search(walk.during(0, covered.fromMillis()), totalsCache);
    search(walk.during(covered.untilMillis(), Box.FOREVER), totalsCache);
  }

  /**
   * Whole tails are searched as they are where there is no index, so they get cells of their own
   * while folding lags. At most one tail's rows are scanned however long that lasts.
   */
  private void offerUnfolded(Walk walk) {
    var whole = new ArrayList<Tail>(0);
    forEachUnfolded((tail, first) -> {
      if (first == 0) {
        whole.add(tail);
      } else {
        tail.offer(first, walk);
      }
    });
    if (!whole.isEmpty()) {
      Search.offer(whole, walk, totalsCache);
    }
  }

  @Override
  public boolean isPastItsIndex(Box box) {
    return hot != null && hot.hasDropped(box);
  }

  @Override
  public long[] packed(Box clip, Buckets buckets) {
    if (buckets.asked() instanceof Piece.Asked asked) {
      return pieces.answer(this, clip, buckets, asked);
    }
    var totals = new Totals(buckets.count());
    aggregate(clip, buckets, totals);
    return totals.pack();
  }

  private void search(Walk walk, @Nullable TotalsCache known) {
    if (walk.box().isEmpty()) {
      return;
    }
    segments.read(() -> {
      Search.offer(partsDuring(walk.box()), walk, known);
      return walk;
    });
  }

  @Override
  public Cursor scan(Box box, Selection selection, long sinceCut) {
    return new PartsCursor(this, box, RowFilter.of(selection), sinceCut);
  }

  @Override
  public Hold hold() {
    return segments.hold();
  }

  @Override
  public long count(long fromMillis, long untilMillis) {
    var totals = new Totals(1);
    search(Walk.of(Box.ALL.during(fromMillis, untilMillis), Buckets.of(Box.ALL), totals), null);
    return totals.count(0);
  }

  @Override
  public void read(long fromMillis, long untilMillis, Columns out) {
    segments.read(() -> {
      parts().forEach(part -> part.forEach(Box.ALL.during(fromMillis, untilMillis), out::add));
      return out;
    });
  }

  TileStore.Size size() {
    long unsealedRows = open == null ? 0 : open.rows();
    long memoryBytes = open == null ? 0 : open.memoryBytes();
    for (Tail tail : closed) {
      unsealedRows += tail.rows();
      memoryBytes += tail.memoryBytes();
    }
    return new TileStore.Size(
        segments.rows + unsealedRows, segments.rows, segments.bytes, memoryBytes, unfoldedRows);
  }

  /** The tails have so many rows more than before. */
  Version withTails(List<Tail> newlyClosed, @Nullable Tail newOpen, int newRows) {
    List<Tail> all =
        newlyClosed.isEmpty()
            ? closed
            : Stream.concat(closed.stream(), newlyClosed.stream()).toList();
    return new Version(
        totalsCache,
        pieces,
        segments,
        all,
        newOpen,
        hot,
        addedRows + newRows,
        unfoldedRows + newRows);
  }

  /** The same readings, with an index that has been given so many more of them. */
  Version withHot(@Nullable HotVersion newHot, int foldedRows) {
    return new Version(
        totalsCache, pieces, segments, closed, open, newHot, addedRows, unfoldedRows - foldedRows);
  }

  /** The same readings, with these segments in place of the old ones and of some folded tails. */
  Version withSegments(List<Segment> newSegments, List<? extends Part> gone) {
    List<Tail> left = closed.stream().filter(tail -> !gone.contains(tail)).toList();
    return new Version(
        totalsCache, pieces, new Segments(newSegments), left, open, hot, addedRows, unfoldedRows);
  }
}
