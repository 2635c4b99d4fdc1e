package io.gridfold.query;

import io.gridfold.api.Refusal;
import io.gridfold.breakdown.TallyMemory;
import io.gridfold.breakdown.TileTallies;
import io.gridfold.env.MemoryQueue;
import io.gridfold.reading.Breakdown;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One question's tallies by part, while they wait for more. Any thread may use it. */
final class HeldTallies {
  private final int parts;
  private final long mostBytes;
  private final MemoryQueue.Claim claim;
  private List<List<long[]>> tallies = List.of();
  private long rows;
  private boolean closed;

  HeldTallies(TallyMemory memory, int parts) {
    this.parts = parts;
    mostBytes = memory.mostWaitingBytes();
    claim = memory.claim();
  }

  /** Gives back what it holds, and its room. */
  synchronized List<List<long[]>> take() {
    List<List<long[]>> taken = tallies;
    tallies = Stream.<List<long[]>>generate(ArrayList::new).limit(parts).toList();
    claim.set(0);
    rows = 0;
    return taken;
  }

  synchronized void close() {
    closed = true;
    var _ = take();
  }

  /** Gives the reason if there is no room for them. */
  synchronized @Nullable Refusal add(int part, Breakdown asked, long[] packed) {
    long bytes = claim.bytes() + (long) Long.BYTES * packed.length;
    var tile = new TileTallies(packed);
    rows += tile.rows();
    if (rows > asked.mostRows()) {
      return new Refusal(
          Refusal.Reason.TOO_LARGE,
          "this may scan %d readings, but its places have at least %d; ask for a smaller place or a shorter time"
              .formatted(asked.mostRows(), rows));
    }
    if (tile.wereDropped() || bytes > mostBytes) {
      return new Refusal(
          Refusal.Reason.TOO_LARGE,
          "this has more distinct %s than the nodes' memory takes, where each counts once for every window and tile that has it; ask for a smaller place or a shorter time, or raise --memory"
              .formatted(asked.bySensor() ? "sensors" : "values"));
    }
    if (closed || !claim.trySet(bytes)) {
      return QueryGateway.tooManyQueries();
    }
    tallies.get(part).add(packed);
    return null;
  }
}
