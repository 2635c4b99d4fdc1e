package io.gridfold.query;

import io.gridfold.api.Refusal;
import io.gridfold.breakdown.TileTallies;
import io.gridfold.reading.Breakdown;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the tallies that a node's questions hold while they wait for more. Any thread may use it.
 */
final class TallyRoom {
  private final long mostBytes;
  private long usedBytes;

  TallyRoom(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** One question's tallies, by part. */
  final class Held {
    private final int parts;
    private List<List<long[]>> tallies = List.of();
    private long bytes;
    private boolean closed;

    Held(int parts) {
      this.parts = parts;
    }

    /** Gives back what it holds, and its room. */
    List<List<long[]>> take() {
      synchronized (TallyRoom.this) {
        List<List<long[]>> taken = tallies;
        tallies = Stream.<List<long[]>>generate(ArrayList::new).limit(parts).toList();
        usedBytes -= bytes;
        bytes = 0;
        return taken;
      }
    }

    void close() {
      synchronized (TallyRoom.this) {
        closed = true;
        var _ = take();
      }
    }

    /** Gives the reason if there is no room for them. */
    @Nullable Refusal add(int part, Breakdown asked, long[] packed) {
      long more = (long) Long.BYTES * packed.length;
      synchronized (TallyRoom.this) {
        if (new TileTallies(packed).wereDropped() || bytes + more > mostBytes) {
          return new Refusal(
              Refusal.Reason.TOO_LARGE,
              "this has more distinct pairs of window and %s than the nodes' memory takes; ask for a smaller place or a shorter time, or raise --memory"
                  .formatted(asked.bySensor() ? "sensor" : "value"));
        }
        if (closed || usedBytes + more > mostBytes) {
          return QueryGateway.tooManyQueries();
        }
        bytes += more;
        usedBytes += more;
        tallies.get(part).add(packed);
        return null;
      }
    }
  }
}
