package io.gridfold.store;

import io.gridfold.cell.Arrivals;
import io.gridfold.cell.Filter;
import io.gridfold.cell.Part;
import io.gridfold.cell.RowSet;
import io.gridfold.cell.Sieve;
import io.gridfold.cell.Tail;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Hold;
import io.gridfold.env.Work;
import io.gridfold.hot.HotVersion;
import io.gridfold.piece.TilePieces;
import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A tile's newest version, and the set that grows it. The writer adds rows and the background jobs
 * rearrange them; the lock is held only to swap versions. The open rows belong to the writer while
 * it is adding, and to the lock otherwise.
 */
final class Contents {
  /**
   * A checkpoint that has been asked for, which holds the segments and these tails. It is {@code
   * settled} once their rows have all been folded.
   *
   * @param partway it holds some rows of the next cut, so no manifest may name its segments yet
   * @param offeredRows the {@link Sieve}'s count at the mark, up to which it forgets after the seal
   */
  record Mark(
      long cut,
      boolean partway,
      List<? extends Part> parts,
      long offeredRows,
      boolean settled,
      CompletableFuture<Checkpoint> result) {}

  /** A large add makes tails of this many times the usual size, so that it has fewer to search. */
  private static final int BULK_FACTOR = 16;

  /** Slices with fewer rows than this, on average, are joined before they are searched for. */
  private static final int WORTH_A_BATCH = 128;

  /** With its index, and a sensor of the usual length. */
  private static final int TAIL_BYTES_A_ROW = 58;

  final int batchRows;
  final Locators locators;

  private final NodeStores node;
  private final Sieve sieve = new Sieve();
  private volatile Version version;

  /** The store's own hold on that version's files. */
  private Hold own;

  private volatile Box retained = Box.ALL;
  private long cut;
  private boolean adding;

  /** Whether it holds some rows of the cut after {@link #cut}. */
  private boolean partway;

  private @Nullable RowSet open;
  private @Nullable CompletableFuture<Checkpoint> wanted;
  private @Nullable Mark mark;

  Contents(NodeStores node, long cut, List<Segment> segments) {
    this.node = node;
    this.cut = cut;
    StoreSettings settings = node.settings;
    batchRows =
        Rows.batchSize(Math.min(BULK_FACTOR * settings.tailRows(), settings.segmentRows() / 16));
    segments.forEach(segment -> node.totalsCache.enroll(segment.run()));
    version =
        new Version(
            node.totalsCache,
            new TilePieces(node.pieceMemory, settings.leafRows()),
            new Segments(segments),
            List.of(),
            null,
            null,
            0,
            0);
    own = version.hold();
    locators = new Locators(node.mappings);
  }

  Version version() {
    return version;
  }

  /** The box outside which rows may be dropped. */
  Box retained() {
    return retained;
  }

  /** Narrows that box, and returns whether it changed. */
  synchronized boolean retain(Box box) {
    Box before = retained;
    retained = before.intersect(box);
    return !retained.equals(before);
  }

  /** The cuts are those of the offered rows, in order. */
  Version add(long newCut, boolean ends, List<Rows> offered, Cuts cuts) {
    int offeredRows = offered.stream().mapToInt(Rows::size).sum();
    Work.ROW_ADDED.count(offeredRows);
    Before before = beginAdd(newCut, offeredRows);
    try (var _ = before.hold) {
      // Whatever can meet damage comes first, so that an add is whole or not at all.
      var batches = new ArrayDeque<>(batches(offered));
      for (Arrivals batch : batches) {
        DamagedFileException.whileMapped(() -> {
          batch.markHeldIn(before.version.closed().reversed(), before.filters);
          locators.markHeld(before.version.segments().reaching(batch.firstMillis()), batch);
          return batch;
        });
      }
      var closed = new ArrayList<Tail>();
      int newRows = 0;
      // Each batch is let go once it is copied, or a large add would hold its rows three times.
      for (int from = 0; batches.poll() instanceof Arrivals batch; from += batch.size()) {
        newRows += append(batch, cuts.range(from, from + batch.size()), before.version, closed);
      }
      Tail tail = open == null ? null : open.tail();
      synchronized (this) {
        cut = ends ? newCut : cut;
        partway = !ends;
        version = version.withTails(closed, tail, newRows);
        return version;
      }
    } finally {
      endAdd();
    }
  }

  /** A version, and as of the same moment the filters that hold its rows in memory. */
  private record Before(Version version, Hold hold, List<Filter> filters) {}

  private synchronized Before beginAdd(long newCut, int rows) {
    if (newCut < cut) {
      throw new IllegalArgumentException("expected cut " + cut + " or later but got " + newCut);
    }
    Hold hold = version.hold();
    adding = true;
    return new Before(version, hold, sieve.offer(rows));
  }

  private synchronized void endAdd() {
    adding = false;
    serveRequests();
  }

  private List<Arrivals> batches(List<Rows> offered) {
    int left = offered.stream().mapToInt(Rows::size).sum();
    if (offered.size() <= 1 + left / WORTH_A_BATCH
        && offered.stream().allMatch(rows -> rows.size() > 0 && rows.size() <= batchRows)) {
      return offered.stream().map(Arrivals::new).toList();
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

  /** Returns how many of the rows were new. */
  private int append(Arrivals batch, Cuts cuts, Version before, List<Tail> closed) {
    int tailRows = node.settings.tailRows();
    if (open != null && open.size() + batch.size() > tailRows) {
      closed.add(open.tail());
      open = null;
    }
    closed.forEach(tail -> tail.markHeld(batch));
    if (open == null && batch.areAllHeld()) {
      // An empty set is in no version, so nothing would count its memory.
      node.repeatedRows.accept(batch.size());
      return 0;
    }
    RowSet rows = open != null ? open : new RowSet(Math.max(spareRows(before), batch.size()));
    int held = rows.size();
    rows.addNew(batch, cuts);
    node.repeatedRows.accept(batch.size() - (rows.size() - held));
    open = rows;
    return rows.size() - held;
  }

  /**
   * The room that a new tail starts with, so that a busy tile's need not grow. It follows from the
   * rows that are still in memory, so a tile that has gone quiet sets nothing aside.
   */
  private int spareRows(Version now) {
    return (int) Math.min(node.settings.tailRows(), now.rowsInTails() * 5 / 4);
  }

  /** The memory that adding so many rows would set aside for later ones, at most. */
  long spareBytes(long rows) {
    Version now = version;
    long room = spareRows(now);
    if (now.open() instanceof Tail tail && tail.rows() + rows <= node.settings.tailRows()) {
      room = tail.rows() + rows <= tail.contents().timeMillis().length ? 0 : tail.rows();
    }
    return room * TAIL_BYTES_A_ROW;
  }

  /** Asks for a mark now, or at the end of the add that is under way. */
  synchronized void requestMark(CompletableFuture<Checkpoint> result) {
    if (wanted != null || mark != null) {
      throw new IllegalStateException("a checkpoint is already under way");
    }
    wanted = result;
    serveRequests();
  }

  private void serveRequests() {
    if (adding || wanted == null) {
      return;
    }
    Tail tail = version.open();
    version = version.withTails(tail == null ? List.of() : List.of(tail), null, 0);
    open = null;
    mark = new Mark(cut, partway, version.closed(), sieve.offered(), false, wanted);
    wanted = null;
  }

  /** The newest version and the mark, as of one moment. */
  record Snapshot(Version version, @Nullable Mark mark) {}

  synchronized Snapshot snapshot() {
    return new Snapshot(version, mark);
  }

  /** Only the folding job calls it. */
  synchronized void settle(Mark folded) {
    mark =
        new Mark(
            folded.cut(),
            folded.partway(),
            folded.parts(),
            folded.offeredRows(),
            true,
            folded.result());
  }

  /** Ends a mark whose rows are all in segments now. */
  synchronized void clearSealedMark(Mark sealed) {
    sieve.forget(sealed.offeredRows());
    mark = null;
  }

  synchronized void clearMark() {
    mark = null;
  }

  /** Takes an index that has been given so many more rows. Only the folding job calls it. */
  synchronized void folded(@Nullable HotVersion hot, int rows) {
    version = version.withHot(hot, rows);
  }

  /** Takes new segments, in place of the old ones and of some parts in memory. */
  synchronized void sealed(List<? extends Part> gone, List<Segment> segments) {
    version = version.withSegments(segments, gone);
    Hold replaced = own;
    own = version.hold();
    node.mappings.closeLater(replaced);
  }

  /** Lets go of the files. Only the disk job calls it. */
  synchronized void close() {
    node.mappings.closeLater(own);
    own = Hold.NONE;
    locators.close();
  }
}
