package io.gridfold.query;

import io.gridfold.reading.Piece;
import io.gridfold.reading.PieceCells;
import java.util.ArrayList;
import java.util.List;

/**
 * The cells that tiles have given for one piece. A few stay as they came, for the thread that
 * prints the reply to add up. More are added up here, so that a piece takes the same room however
 * many tiles it meets. One thread uses it at a time.
 */
final class PieceShares {
  /** About two full tiles, besides the first or the sum so far. */
  private static final int MOST_WAITING_BYTES = 20 * Piece.CELLS;

  private final List<PieceCells> held = new ArrayList<>(0);
  private int waitingBytes;

  void add(PieceCells share) {
    waitingBytes += held.isEmpty() ? 0 : share.size();
    held.add(share);
    if (waitingBytes > MOST_WAITING_BYTES) {
      PieceCells sum = PieceCells.sum(held);
      held.clear();
      held.add(sum);
      waitingBytes = 0;
    }
  }

  List<PieceCells> held() {
    return held;
  }
}
