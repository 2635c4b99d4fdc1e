package io.gridfold.tile;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.ChunkKey;
import io.gridfold.ledger.ChunkRef;
import io.gridfold.merge.Slice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The committed chunks that one replica has yet to apply, and their slices. Owned by the main loop.
 */
final class Backlog {
  private static final long EARLY_NANOS = Tuning.REQUEST_NANOS;

  /** A chunk of a cut that touches the tile. */
  static final class Need {
    final long cut;
    final ChunkRef chunk;
    final long seenAtNanos;
    @Nullable Slice slice;

    Need(long cut, ChunkRef chunk, long seenAtNanos) {
      this.cut = cut;
      this.chunk = chunk;
      this.seenAtNanos = seenAtNanos;
    }
  }

  /** Everything that one cut adds to the tile. */
  record Step(long cut, long seenAtNanos, List<Slice> slices) {
    long bytes() {
      return slices.stream().mapToLong(Slice::bytes).sum();
    }
  }

  private record Early(Slice slice, long atNanos) {}

  private final LinkedHashMap<ChunkKey, Need> needs = new LinkedHashMap<>();
  private final LinkedHashMap<ChunkKey, Early> early = new LinkedHashMap<>();
  private long heldBytes;

  void add(long cut, ChunkRef chunk, long nowNanos) {
    var need = new Need(cut, chunk, nowNanos);
    Early pushed = early.remove(chunk.key());
    need.slice = pushed == null ? null : pushed.slice;
    needs.put(chunk.key(), need);
  }

  /** Keeps a slice that is needed, or that came before its cut. */
  void offer(Slice slice, boolean committed, long nowNanos) {
    Need need = needs.get(slice.chunk());
    if (need != null && need.slice == null) {
      need.slice = slice;
      heldBytes += slice.bytes();
    } else if (need == null
        && !committed
        && early.putIfAbsent(slice.chunk(), new Early(slice, nowNanos)) == null) {
      heldBytes += slice.bytes();
    }
  }

  /** Drops pushed slices whose cut has not come. If it does come, they are pulled. */
  void expire(long nowNanos) {
    while (!early.isEmpty() && nowNanos - early.firstEntry().getValue().atNanos > EARLY_NANOS) {
      heldBytes -= early.pollFirstEntry().getValue().slice.bytes();
    }
  }

  @Nullable Need first() {
    return needs.isEmpty() ? null : needs.firstEntry().getValue();
  }

  boolean isEmpty() {
    return needs.isEmpty() && early.isEmpty();
  }

  long heldBytes() {
    return heldBytes;
  }

  /**
   * The needs without a slice among the first chunks, up to a size, and at least the first cut's.
   */
  List<Need> missing(long windowBytes) {
    var missing = new ArrayList<Need>();
    long room = windowBytes;
    long cut = -1;
    for (Need need : needs.values()) {
      if (need.cut != cut && room <= 0) {
        break;
      }
      cut = need.cut;
      room -= need.chunk.bytes() + 4_096;
      if (need.slice == null) {
        missing.add(need);
      }
    }
    return missing;
  }

  /** Removes the first cuts that have all their slices, up to about a size. */
  List<Step> takeWhole(long maxBytes) {
    var steps = new ArrayList<Step>();
    long bytes = 0;
    for (Step step; bytes < maxBytes && (step = firstIfWhole()) != null; steps.add(step)) {
      step.slices.forEach(_ -> needs.pollFirstEntry());
      bytes += step.bytes();
    }
    heldBytes -= bytes;
    return steps;
  }

  private @Nullable Step firstIfWhole() {
    Need first = first();
    if (first == null || first.slice == null) {
      return null;
    }
    var slices = new ArrayList<Slice>();
    for (Need need : needs.values()) {
      if (need.cut != first.cut) {
        break;
      }
      if (need.slice == null) {
        return null;
      }
      slices.add(need.slice);
    }
    return new Step(first.cut, first.seenAtNanos, slices);
  }
}
