package io.gridfold.intake.stream;

import io.gridfold.admission.Flow.Urgency;
import io.gridfold.env.Tuning;
import java.util.ArrayDeque;
import java.util.BitSet;

/**
 * The backlog of the tiles that a flow has gone on without. Their rows are safe in the buffer, and
 * only their own queries wait. Once the backlog is at its bound, the flow goes as fast as they
 * apply it. Owned by the main loop.
 */
final class LateTiles {
  /** A flow may go on without one in so many of its tiles. */
  static final int ONE_IN = 4;

  /** The bound is this part of a node's buffer, which holds about three streams. */
  private static final int BUFFER_PARTS = 32;

  /** About a page of the flow, which some tiles lacked. */
  private static final class Stretch {
    final BitSet tiles = new BitSet();
    final long sinceNanos;
    long cut;
    long bytes;

    Stretch(long sinceNanos) {
      this.sinceNanos = sinceNanos;
    }
  }

  private final Tuning tuning;
  private final ArrayDeque<Stretch> stretches = new ArrayDeque<>();
  private long bytes;

  LateTiles(Tuning tuning) {
    this.tuning = tuning;
  }

  boolean hasRoom() {
    return bytes < tuning.bufferBytes() / BUFFER_PARTS;
  }

  /** When the oldest of the backlog was cut, or the given time if there is none. */
  long sinceNanos(long otherwise) {
    return stretches.peek() instanceof Stretch first ? first.sinceNanos : otherwise;
  }

  void add(BitSet tiles, long cut, long cutAtNanos, long moreBytes) {
    if (stretches.isEmpty() || stretches.getLast().bytes >= tuning.pageBytes()) {
      stretches.add(new Stretch(cutAtNanos));
    }
    Stretch last = stretches.getLast();
    last.tiles.or(tiles);
    last.cut = cut;
    last.bytes += moreBytes;
    bytes += moreBytes;
  }

  void addTo(BitSet tiles) {
    stretches.forEach(stretch -> tiles.or(stretch.tiles));
  }

  /** Forgets what has been applied. */
  void settle(TileProgress progress, Urgency urgency) {
    while (stretches.peek() instanceof Stretch first
        && progress.lateTiles(first.tiles, first.cut, urgency, 1).isEmpty()) {
      bytes -= stretches.remove().bytes;
    }
  }
}
