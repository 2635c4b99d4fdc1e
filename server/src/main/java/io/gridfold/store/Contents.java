package io.gridfold.store;

import io.gridfold.cell.Arrivals;
import io.gridfold.cell.Part;
import io.gridfold.cell.RowSet;
import io.gridfold.cell.Run;
import io.gridfold.cell.Tail;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A tile's newest version, and the set that grows it. The writer adds rows and the background job
 * rearranges them; the lock is held only to swap versions. The open rows belong to the writer while
 * it is adding, and to the lock otherwise.
 */
final class Contents {
  /** The readings at a cut: those of the segments, of the runs, and of these tails. */
  record Mark(long cut, List<Tail> tails, CompletableFuture<Checkpoint> result) {}

  /** A large add makes tails of this many times the usual size, so that it has fewer to search. */
  private static final int BULK_FACTOR = 16;

  private final NodeStores node;
  private final int batchRows;
  private volatile Version version;
  private long cut;
  private boolean adding;
  private boolean closeWanted;
  private @Nullable RowSet open;
  private int expectedRows;
  private @Nullable CompletableFuture<Checkpoint> wanted;
  private @Nullable Mark mark;

  Contents(NodeStores node, long cut, List<Segment> segments) {
    this.node = node;
    this.cut = cut;
    StoreSettings settings = node.settings;
    batchRows = Math.min(BULK_FACTOR * settings.tailRows(), settings.segmentRows() / 4);
    segments.forEach(segment -> node.partials.enroll(segment.run()));
    version = new Version(node.partials, segments, List.of(), List.of(), null);
  }

  Version version() {
    return version;
  }

  Version add(long newCut, List<Rows> offered) {
    Version before = beginAdd(newCut);
    try {
      // Whatever can meet damage comes first, so that an add is whole or not at all.
      List<Arrivals> batches = batches(offered);
      List<Part> parts = before.settledParts().reversed();
      for (Arrivals batch : batches) {
        parts.forEach(part -> part.markHeld(batch));
      }
      var closed = new ArrayList<Tail>();
      for (Arrivals batch : batches) {
        append(batch, closed);
      }
      Tail tail = open == null || open.size() == 0 ? null : open.tail();
      synchronized (this) {
        cut = newCut;
        version = version.withTails(closed, tail);
        return version;
      }
    } finally {
      endAdd();
    }
  }

  private synchronized Version beginAdd(long newCut) {
    if (newCut < cut) {
      throw new IllegalArgumentException("expected cut " + cut + " or later but got " + newCut);
    }
    adding = true;
    return version;
  }

  private synchronized void endAdd() {
    adding = false;
    serveRequests();
  }

  private List<Arrivals> batches(List<Rows> offered) {
    int left = offered.stream().mapToInt(Rows::size).sum();
    if (offered.size() == 1 && left > 0 && left <= batchRows) {
      return List.of(new Arrivals(offered.getFirst()));
    }
    var batches = new ArrayList<Arrivals>();
    var batch = new RowsBuilder(Math.min(left, batchRows));
    for (Rows rows : offered) {
      for (int row = 0; row < rows.size(); row++) {
        batch.add(rows, row);
        if (--left == 0 || batch.size() == batchRows) {
          batches.add(new Arrivals(batch.build()));
          batch = new RowsBuilder(Math.min(left, batchRows));
        }
      }
    }
    return batches;
  }

  private void append(Arrivals batch, List<Tail> closed) {
    closed.forEach(tail -> tail.markHeld(batch));
    RowSet rows = open != null ? open : new RowSet(Math.max(expectedRows, batch.size()));
    int before = rows.size();
    rows.addNew(batch);
    node.repeatedRows.accept(batch.size() - (rows.size() - before));
    open = rows;
    int tailRows = node.settings.tailRows();
    if (rows.size() >= tailRows) {
      closed.add(rows.tail());
      open = null;
      expectedRows = tailRows + Math.min(tailRows, 2 * batch.size());
    }
  }

  /** Asks for a mark now, or at the end of the add that is under way. */
  synchronized void requestMark(CompletableFuture<Checkpoint> result) {
    if (wanted != null || mark != null) {
      throw new IllegalStateException("a checkpoint is already under way");
    }
    wanted = result;
    requestClose();
  }

  /** Closes the open tail now, or at the end of the add that is under way. */
  synchronized void requestClose() {
    closeWanted = true;
    serveRequests();
  }

  private void serveRequests() {
    if (adding || !closeWanted) {
      return;
    }
    Tail tail = version.open();
    version = version.withTails(tail == null ? List.of() : List.of(tail), null);
    open = null;
    expectedRows = tail == null ? 0 : tail.rows() + tail.rows() / 4;
    closeWanted = false;
    if (wanted != null) {
      mark = new Mark(cut, version.closed(), wanted);
      wanted = null;
    }
  }

  /**
   * The newest version and the mark, as of one moment. Without a mark, the version holds no row
   * that a later mark leaves out, so its parts may be merged.
   */
  record Snapshot(Version version, @Nullable Mark mark) {}

  synchronized Snapshot snapshot() {
    return new Snapshot(version, mark);
  }

  synchronized void clearMark() {
    mark = null;
  }

  synchronized void rearrange(List<Segment> segments, List<? extends Part> gone, List<Run> added) {
    version = version.rearranged(segments, gone, added);
  }
}
