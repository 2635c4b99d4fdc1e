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

  KeptPiece(PieceState state, long nowNanos) {
    states = List.of(state);
    usedAtNanos = nowNanos;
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
  }

  /** Older states share all with the newest but what has been packed again since. */
  long bytes() {
    long bytes = newest().bytes();
    PieceState newer = newest();
    for (PieceState state : states) {
      bytes += state.sum().equals(newer.sum()) ? 0 : 3L * state.sum().size() + state.logBytes();
      newer = state;
    }
    return bytes;
  }
}
