package io.gridfold.piece;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Piece;
import io.gridfold.reading.PieceCells;
import io.gridfold.reading.Totals;
import io.gridfold.walk.Walk;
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
  private static final long UNUSED_NANOS = 15_000_000_000L;

  /** Each row is offered to every kept window and filter of its piece. */
  private static final int MOST_OF_A_PIECE = 8;

  private final PieceMemory memory;
  private final int denseRows;
  private final Map<PieceKey, KeptPiece> kept = new LinkedHashMap<>();
  private boolean closed;

  /** A piece whose cells have more than {@code denseRows} each is kept in panes. */
  public TilePieces(PieceMemory memory, int denseRows) {
    this.denseRows = denseRows;
    this.memory = memory;
  }

  /** A piece's cells in a version, within a clip, as a share's result. */
  public long[] answer(NumberedRows version, Box clip, Buckets buckets, Piece.Asked asked) {
    Box box = clip.intersect(buckets.bounds());
    if (box.isEmpty() || asked.panes() == 0 || asked.panes() > RowLog.MOST_PANES) {
      return search(version, box, buckets);
    }
    PieceKey key = PieceKey.of(asked, box, buckets);
    KeptPiece piece = use(key);
    if (piece == null && !(memory.hasRoom() && mayAdopt(key))) {
      return search(version, box, buckets);
    }
    long fromMillis = buckets.timeEdgesMillis()[0];
    PieceState known = piece == null ? null : piece.before(version);
    long[] edges = key.edges(fromMillis, box, known != null && wantsPanes(known));
    if (known != null && Arrays.equals(known.edges(), edges)) {
      return recall(known, version, box, buckets);
    }
    List<PieceCells> knownPanes =
        known == null || known.panes().size() == 1 ? List.of() : panesAt(version, key, known);
    var work = new Totals(0);
    var panes = new ArrayList<PieceCells>(edges.length - 1);
    for (int i = 0; i + 1 < edges.length; i++) {
      int pane = knownPanes.isEmpty() || known == null ? -1 : known.paneOf(edges[i], edges[i + 1]);
      panes.add(
          pane >= 0
              ? knownPanes.get(pane)
              : PieceCells.unpack(
                  search(version, box.during(edges[i], edges[i + 1]), buckets), work));
    }
    PieceState state = PieceState.of(version.addedRows(), fromMillis, edges, panes);
    offer(key, state);
    return state.sum().packWith(work);
  }

  /** Where cells have few rows, searching them again is cheaper than adding up panes. */
  private boolean wantsPanes(PieceState state) {
    return state.panes().size() > 1
        || (state.firstRows() > (long) denseRows * state.sum().cells() && memory.hasRoomForPanes());
  }

  private static long[] search(NumberedRows version, Box box, Buckets buckets) {
    if (box.isEmpty()) {
      return PieceCells.NONE.packWith(new Totals(0));
    }
    Totals totals = PieceCells.scratch();
    version.aggregate(box, buckets, totals);
    return PieceCells.pack(totals);
  }

  private static long[] recall(PieceState state, NumberedRows version, Box box, Buckets buckets) {
    long newRows = version.addedRows() - state.addedRows();
    if (newRows == 0 && state.log() == null) {
      return state.sum().packWith(new Totals(0));
    }
    Totals totals = PieceCells.scratch();
    state.addTo(totals);
    Walk walk = Walk.of(box, buckets, totals);
    version.forEachOfLast(newRows, (tail, first) -> tail.offer(first, walk));
    return PieceCells.pack(totals);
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
