package io.gridfold.piece;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A piece's latest states. Any thread may read them, and they change under its tile's lock. */
final class KeptPiece {
  /** A read that has waited for a core pins a version from some folds ago. */
  private static final int STATES = 8;

  volatile long usedAtNanos;

  /** Newest first. */
  private volatile List<PieceState> states;

  private long bytes;

  KeptPiece(PieceState state, long nowNanos) {
    states = List.of(state);
    usedAtNanos = nowNanos;
    bytes = state.bytes();
  }

  PieceState newest() {
    return states.getFirst();
  }

  /** The newest that a version follows on from. */
  @Nullable PieceState before(NumberedRows version) {
    for (PieceState state : states) {
      if (version.followsOn(state.addedRows())) {
        return state;
      }
    }
    return null;
  }

  void add(PieceState state) {
    states = Stream.concat(Stream.of(state), states.stream()).limit(STATES).toList();
    bytes = state.bytes();
    PieceState newer = state;
    for (PieceState older : states) {
      // It shares all with the newer one, unless the sum and the last panes were packed again.
      if (!older.sum().equals(newer.sum())) {
        bytes += Math.min(3L, older.panes().size()) * older.sum().size() + older.logBytes();
      }
      newer = older;
    }
  }

  long bytes() {
    return bytes;
  }
}
