package io.gridfold.sim.client;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Piece;
import io.gridfold.reading.Selection;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * Asks for the same few pieces again and again, as map pages do. It draws nothing from the world.
 */
final class Frames {
  private static final int PANES = 11;
  private static final List<Piece> PIECES =
      List.of(new Piece(24, 0, 0), Piece.around(14, 134_000_000, 525_200_000));
  private static final Selection MOVING = new Selection(List.of(), 3_000_000, Long.MAX_VALUE);

  private final SplittableRandom random;
  private final long paneMillis;

  Frames(long seed) {
    random = new SplittableRandom(~seed);
    paneMillis = 100L << (2 * random.nextInt(3));
  }

  /** Now and then one more part. */
  List<Buckets> besides(List<Buckets> parts, long nowMillis) {
    if (random.nextInt(5) > 0) {
      return parts;
    }
    Piece piece = PIECES.get(random.nextInt(4) / 3);
    long until = (nowMillis / paneMillis + 1) * paneMillis;
    Buckets part =
        random.nextInt(4) == 0
            ? piece.during(0, Box.FOREVER, 1)
            : piece.during(until - PANES * paneMillis, until, PANES);
    return Stream.concat(
            parts.stream(), Stream.of(random.nextInt(6) == 0 ? part.selecting(MOVING) : part))
        .toList();
  }
}
