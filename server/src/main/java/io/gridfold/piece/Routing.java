package io.gridfold.piece;

import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.reading.Piece;
import io.gridfold.reading.Rows;
import io.gridfold.walk.RowChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Brings some pieces up to a version, in one pass over its newest rows for each level. One thread
 * uses it, once.
 */
final class Routing {
  private static final int ROWS_A_TURN = RowChunk.MOST_ROWS;

  /** A piece, and the rows that it has been given. */
  static final class Target {
    private final PieceKey key;
    private final PieceState state;
    private final Box box;
    private @Nullable Target sibling;
    private char[] places = {};
    private long[] valuesE6 = {};
    private int size;

    /** The rows of this turn that are in its box, and have yet to meet its filter. */
    private int[] offered = {};

    private int offers;

    private Target(PieceKey key, PieceState state) {
      this.key = key;
      this.state = state;
      box = key.place().during(state.edges()[0], state.edges()[state.panes().size()]);
    }

    private void offer(Rows rows, int row, long number) {
      if (number < state.addedRows()
          || !box.contains(rows.lonE7()[row], rows.latE7()[row], rows.timeMillis()[row])) {
        return;
      }
      if (offers == offered.length) {
        offered = Arrays.copyOf(offered, 16 + 3 * offers);
      }
      offered[offers++] = row;
    }

    private void takeOffered(Rows rows) {
      int count = key.filter().keep(rows, offered, offers);
      if (size + count > places.length) {
        places = Arrays.copyOf(places, 2 * size + count);
        valuesE6 = Arrays.copyOf(valuesE6, places.length);
      }
      for (int i = 0; i < count; i++) {
        take(rows, offered[i]);
      }
      offers = 0;
    }

    private void take(Rows rows, int row) {
      long millis = rows.timeMillis()[row];
      long[] edges = state.edges();
      int pane = edges.length - 2;
      while (millis < edges[pane]) {
        pane--;
      }
      int column = Piece.column(key.piece().level(), rows.lonE7()[row]);
      int line = Piece.row(key.piece().level(), rows.latE7()[row]);
      int cell = line % Piece.SIDE * Piece.SIDE + column % Piece.SIDE;
      places[size] = (char) (pane * Piece.CELLS + cell);
      valuesE6[size++] = rows.valueE6()[row];
    }

    /** Its state at the version, once the routing has run. */
    PieceState at(NumberedRows version) {
      return state.after(
          version.addedRows(),
          size == 0
              ? state.log()
              : RowLog.of(Arrays.copyOf(places, size), Arrays.copyOf(valuesE6, size), state.log()));
    }
  }

  private final NumberedRows version;
  private final Map<Integer, List<Target>> byLevel = new HashMap<>();

  Routing(NumberedRows version) {
    this.version = version;
  }

  /** The version must follow on from the state. */
  Target add(PieceKey key, PieceState state) {
    var target = new Target(key, state);
    byLevel.computeIfAbsent(key.piece().level(), _ -> new ArrayList<>()).add(target);
    return target;
  }

  void run() {
    byLevel.forEach(this::route);
  }

  /** Pieces that share a place in the table are chained, and each tests its own box. */
  private void route(int level, List<Target> targets) {
    int bits = 3 + Integer.SIZE - Integer.numberOfLeadingZeros(targets.size());
    @Nullable Target[] table = new Target[1 << bits];
    long first = version.addedRows();
    for (Target target : targets) {
      int slot = slot(target.key.piece().x(), target.key.piece().y(), bits);
      target.sibling = table[slot];
      table[slot] = target;
      first = Math.min(first, target.state.addedRows());
    }
    long[] next = {first};
    version.forEachOfLast(
        version.addedRows() - first,
        (tail, firstRow) -> {
          for (int from = firstRow; from < tail.rows(); from += ROWS_A_TURN) {
            Turn.giveWay();
            int until = Math.min(tail.rows(), from + ROWS_A_TURN);
            route(level, table, tail.contents(), from, until, next[0] - from);
            targets.forEach(target -> target.takeOffered(tail.contents()));
            next[0] += until - from;
          }
        });
  }

  private static void route(
      int level, @Nullable Target[] table, Rows rows, int from, int until, long numberOfRow0) {
    int bits = Integer.numberOfTrailingZeros(table.length);
    for (int row = from; row < until; row++) {
      int column = Piece.column(level, rows.lonE7()[row]);
      int line = Piece.row(level, rows.latE7()[row]);
      Target target = table[slot(column / Piece.SIDE, line / Piece.SIDE, bits)];
      for (; target != null; target = target.sibling) {
        target.offer(rows, row, numberOfRow0 + row);
      }
    }
  }

  private static int slot(int x, int y, int bits) {
    return (x * 0x9E37_79B1 + y * 0x85EB_CA6B) >>> (Integer.SIZE - bits);
  }
}
