package io.gridfold.piece;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Piece;
import io.gridfold.reading.PieceCells;
import io.gridfold.reading.Totals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The pieces that one store keeps. A piece is adopted when it is asked for, and dropped when it no
 * longer is. None of that changes an answer. Any thread may call; the lock guards only the map.
 */
public final class TilePieces {
  private static final long UNUSED_NANOS = 20_000_000_000L;

  /** Each row is offered to every kept window and range of values of its piece. */
  private static final int MOST_OF_A_PIECE = 8;

  private final PieceMemory memory;
  private final Map<PieceKey, KeptPiece> kept = new LinkedHashMap<>();
  private boolean closed;

  public TilePieces(PieceMemory memory) {
    this.memory = memory;
  }

  /** A piece's cells in a version, within a clip. The work is added to some other totals. */
  public PieceCells answer(
      NumberedRows version, Box clip, Buckets buckets, Piece.Asked asked, Totals work) {
    Box box = clip.intersect(buckets.bounds());
    if (box.isEmpty() || asked.panes() == 0 || asked.panes() > RowLog.MOST_PANES) {
      return search(version, box, buckets, work);
    }
    PieceKey key = PieceKey.of(asked, box, buckets);
    KeptPiece piece = use(key);
    if (piece == null && !(memory.hasRoom() && mayAdopt(key))) {
      return search(version, box, buckets, work);
    }
    long fromMillis = buckets.timeEdgesMillis()[0];
    long[] edges = key.edges(fromMillis, box);
    PieceState known = piece == null ? null : piece.before(version);
    if (known != null && Arrays.equals(known.edges(), edges)) {
      return recall(known, version, box, buckets, work);
    }
    List<PieceCells> knownPanes = known == null ? List.of() : panesAt(version, key, known);
    var panes = new ArrayList<PieceCells>(asked.panes());
    for (int i = 0; i < asked.panes(); i++) {
      int pane = known == null ? -1 : known.paneOf(edges[i], edges[i + 1]);
      panes.add(
          pane >= 0
              ? knownPanes.get(pane)
              : search(version, box.during(edges[i], edges[i + 1]), buckets, work));
    }
    PieceCells sum = PieceCells.sum(panes);
    offer(key, new PieceState(version.addedRows(), fromMillis, edges, panes, sum, null));
    return sum;
  }

  private static PieceCells search(NumberedRows version, Box box, Buckets buckets, Totals work) {
    if (box.isEmpty()) {
      return PieceCells.NONE;
    }
    Totals totals = PieceCells.scratch();
    version.aggregate(box, buckets, totals);
    return pack(totals, work);
  }

  private static PieceCells recall(
      PieceState state, NumberedRows version, Box box, Buckets buckets, Totals work) {
    work.addWork(state.sum().cells(), 0, 0);
    long newRows = version.addedRows() - state.addedRows();
    if (newRows == 0 && state.log() == null) {
      return state.sum();
    }
    Totals totals = PieceCells.scratch();
    state.addTo(totals);
    version.forEachOfLast(newRows, (tail, first) -> tail.aggregate(first, box, buckets, totals));
    return pack(totals, work);
  }

  private static PieceCells pack(Totals totals, Totals work) {
    work.addWork(totals.cellsSummarized(), totals.rowsScanned(), totals.rowsBuffered());
    return PieceCells.of(totals);
  }

  private static List<PieceCells> panesAt(NumberedRows version, PieceKey key, PieceState state) {
    var routing = new Routing(version);
    Routing.Target target = routing.add(key, state);
    routing.run();
    return target.at(version).wholePanes();
  }

  /**
   * Gives the pieces the rows that they lack. A piece is dropped unless that happens before those
   * rows leave the tails. One thread calls it at a time.
   */
  public void keepUp(NumberedRows version) {
    record Update(PieceKey key, PieceState old, Routing.Target target) {}
    var routing = new Routing(version);
    var updates = new ArrayList<Update>();
    dropUnused();
    synchronized (this) {
      long reach = version.addedRows() - version.rowsInTails();
      drop(piece -> piece.newest().addedRows() < reach || memory.isOver());
      kept.forEach((key, piece) -> {
        PieceState old = piece.newest();
        if (old.addedRows() < version.addedRows()) {
          updates.add(new Update(key, old, routing.add(key, old)));
        }
      });
    }
    routing.run();
    updates.forEach(update -> replace(update.key, update.old, update.target.at(version)));
  }

  /** Lets go of them all, for good. */
  public synchronized void close() {
    closed = true;
    drop(_ -> true);
  }

  synchronized void dropUnused() {
    long now = memory.clock.getAsLong();
    drop(piece -> now - piece.usedAtNanos > UNUSED_NANOS);
  }

  private synchronized @Nullable KeptPiece use(PieceKey key) {
    KeptPiece piece = kept.get(key);
    if (piece != null) {
      piece.usedAtNanos = memory.clock.getAsLong();
    }
    return piece;
  }

  private synchronized boolean mayAdopt(PieceKey key) {
    return !closed
        && !memory.isOver()
        && kept.keySet().stream().filter(other -> other.piece().equals(key.piece())).count()
            < MOST_OF_A_PIECE;
  }

  private synchronized void offer(PieceKey key, PieceState state) {
    if (kept.get(key) instanceof KeptPiece piece) {
      // Just after a window has moved on, a node with a slower clock still asks for the last.
      PieceState newest = piece.newest();
      if (!Arrays.equals(newest.edges(), state.edges())
          && newest.fromMillis() - state.fromMillis() != key.paneMillis()) {
        add(piece, state);
      }
    } else if (mayAdopt(key)) {
      var piece = new KeptPiece(state, memory.clock.getAsLong());
      kept.put(key, piece);
      memory.add(piece.bytes());
      memory.setHolding(this, true);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private synchronized void replace(PieceKey key, PieceState old, PieceState state) {
    if (kept.get(key) instanceof KeptPiece piece && piece.newest() == old) {
      add(piece, state);
    }
  }

  private void add(KeptPiece piece, PieceState state) {
    long before = piece.bytes();
    piece.add(state);
    memory.add(piece.bytes() - before);
  }

  private void drop(Predicate<KeptPiece> unwanted) {
    boolean any =
        kept.entrySet()
            .removeIf(entry -> {
              boolean gone = unwanted.test(entry.getValue());
              if (gone) {
                memory.add(-entry.getValue().bytes());
              }
              return gone;
            });
    if (any && kept.isEmpty()) {
      memory.setHolding(this, false);
    }
  }
}
