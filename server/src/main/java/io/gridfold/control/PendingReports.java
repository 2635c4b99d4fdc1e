package io.gridfold.control;

import io.gridfold.control.placement.Placement;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.ChunkRef;
import io.gridfold.ledger.map.ChunkKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;

/**
 * The chunks that streams' writers have reported, and no cut has taken yet. Owned by the main loop.
 */
final class PendingReports {
  /** A stream's next chunk, and what the cut has of that stream so far. */
  private record Turn(ChunkKey key, long takenBytes, int rank) {}

  private final Context context;
  private final Map<Integer, TreeMap<Long, ChunkRef>> reported = new TreeMap<>();

  /** The streams of the last cut that have not reported since. */
  private final Set<Integer> awaited = new HashSet<>();

  private int streamsOfLastCut;
  private long halfAtNanos;

  PendingReports(Context context) {
    this.context = context;
  }

  void add(ChunkRef chunk) {
    reported
        .computeIfAbsent(chunk.key().stream(), _ -> new TreeMap<>())
        .put(chunk.key().index(), chunk);
    if (awaited.remove(chunk.key().stream()) && awaited.size() == streamsOfLastCut / 2) {
      halfAtNanos = context.nowNanos();
    }
  }

  void onCut(List<ChunkRef> chunks) {
    awaited.clear();
    chunks.forEach(chunk -> awaited.add(chunk.key().stream()));
    streamsOfLastCut = awaited.size();
  }

  /**
   * When the cut after one at this time is due, on a beat. A chunk that just misses a cut waits for
   * the whole next one, so it waits for most streams, and then a little for the rest.
   */
  long beatNanos(long lastCutNanos, long gapNanos) {
    long waitNanos;
    if (streamsOfLastCut < Placement.COPIES) {
      waitNanos = gapNanos;
    } else if (awaited.size() > streamsOfLastCut / 2) {
      waitNanos = 2 * gapNanos;
    } else {
      waitNanos = awaited.isEmpty() ? 0 : halfAtNanos + gapNanos / 3 - lastCutNanos;
    }
    return lastCutNanos + Math.clamp(waitNanos, gapNanos / 2, gapNanos * 3 / 2);
  }

  void clear() {
    reported.clear();
  }

  /**
   * The reported chunks that come next in open streams. A tile applies a cut all at once, so a
   * cut's size is bounded. The bound grows with the streams, or it would be the cluster's limit.
   * They share it by bytes, or one with many small chunks would fall ever further behind.
   */
  List<ChunkRef> nextChunks() {
    reported
        .entrySet()
        .removeIf(entry -> {
          entry.getValue().headMap(context.cuts().progress(entry.getKey()).length()).clear();
          return entry.getValue().isEmpty() || !context.map().isOpen(entry.getKey());
        });
    var streams = new ArrayList<>(reported.keySet());
    Collections.rotate(streams, (int) (context.view().cut() % Math.max(1, streams.size())));
    var turns =
        new PriorityQueue<>(
            Comparator.comparingLong(Turn::takenBytes).thenComparingInt(Turn::rank));
    for (int stream : streams) {
      var first = new ChunkKey(stream, context.cuts().progress(stream).length());
      turns.add(new Turn(first, 0, turns.size()));
    }
    var chunks = new ArrayList<ChunkRef>();
    long room = Math.max(8, 3L * streams.size() - 1) * context.tuning().pageBytes();
    while (room > 0 && turns.poll() instanceof Turn(ChunkKey key, long takenBytes, int rank)) {
      if (Objects.requireNonNull(reported.get(key.stream())).get(key.index())
          instanceof ChunkRef chunk) {
        chunks.add(chunk);
        room -= chunk.bytes();
        var next = new ChunkKey(key.stream(), key.index() + 1);
        turns.add(new Turn(next, takenBytes + chunk.bytes(), rank));
      }
    }
    return chunks;
  }
}
