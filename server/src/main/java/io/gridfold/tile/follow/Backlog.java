package io.gridfold.tile.follow;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.cut.ChunkRef;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.ChunkRun;
import io.gridfold.merge.Slice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The committed chunks that one replica has yet to apply, and their slices. Owned by the main loop.
 */
public final class Backlog {
  private static final long EARLY_NANOS = Tuning.REQUEST_NANOS;

  /** A chunk of a cut that touches the tile. */
  public static final class Need {
    public final long cut;

    /** The rows of the chunks that share this are compared. It differs only after a loss. */
    final long comparedAt;

    public final ChunkRef chunk;
    public final long seenAtNanos;
    @Nullable Slice slice;

    Need(long cut, long comparedAt, ChunkRef chunk, long seenAtNanos) {
      this.cut = cut;
      this.comparedAt = comparedAt;
      this.chunk = chunk;
      this.seenAtNanos = seenAtNanos;
    }
  }

  /**
   * What one cut adds to the tile, or a piece of that.
   *
   * @param ends whether it is the last of its cut
   * @param pieces if over 1, the slices are the whole cut's, and only one piece of their rows is
   *     meant
   */
  record Step(long cut, long seenAtNanos, List<Slice> slices, boolean ends, int piece, int pieces) {
    long bytes() {
      return bytesOf(slices) / pieces;
    }
  }

  private record Early(Slice slice, long atNanos) {}

  /** A cut of which further chunks will be added, or 0. */
  long unfinishedCut;

  private final LinkedHashMap<ChunkKey, Need> needs = new LinkedHashMap<>();
  private final LinkedHashMap<ChunkKey, Early> early = new LinkedHashMap<>();
  private long heldBytes;

  /** How many pieces of the first cut have been taken, while its slices stay. */
  private int takenPieces;

  private static long bytesOf(List<Slice> slices) {
    return slices.stream().mapToLong(Slice::bytes).sum();
  }

  void add(long cut, long comparedAt, ChunkRef chunk, long nowNanos) {
    var need = new Need(cut, comparedAt, chunk, nowNanos);
    Early pushed = early.remove(chunk.key());
    need.slice = pushed == null ? null : pushed.slice;
    needs.put(chunk.key(), need);
  }

  /** Keeps a slice that is needed, or that came before its cut. */
  public void offer(Slice slice, boolean committed, long nowNanos) {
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

  public @Nullable Need first() {
    return needs.isEmpty() ? null : needs.firstEntry().getValue();
  }

  /** Whether the first cut still needs a slice of one of these chunks. */
  boolean firstCutLacks(List<ChunkRun> chunks) {
    return !chunks.isEmpty()
        && first() instanceof Need first
        && needs.values().stream()
            .takeWhile(need -> need.cut == first.cut)
            .anyMatch(need -> need.slice == null && ChunkRun.anyHas(chunks, need.chunk.key()));
  }

  int size() {
    return needs.size();
  }

  boolean isEmpty() {
    return needs.isEmpty() && early.isEmpty();
  }

  public long heldBytes() {
    return heldBytes;
  }

  /**
   * The first chunks.
   *
   * @param missing those that have no slice
   * @param heldBytes the size of the others' slices
   */
  public record Window(List<Need> missing, long heldBytes) {}

  /** The first chunks up to a size, and as many more of the first cut as lack that much. */
  public Window window(long windowBytes) {
    var missing = new ArrayList<Need>();
    long held = 0;
    long room = windowBytes;
    long lackRoom = windowBytes;
    long cut = -1;
    for (Need need : needs.values()) {
      if ((need.cut != cut && room <= 0) || lackRoom <= 0) {
        break;
      }
      cut = need.cut;
      room -= need.chunk.bytes() + 4_096;
      if (need.slice == null) {
        missing.add(need);
        lackRoom -= need.chunk.bytes();
      } else {
        held += need.slice.bytes();
      }
    }
    return new Window(missing, held);
  }

  /**
   * Removes the first cuts that have all their slices, up to about {@code maxBytes}. A cut of more
   * than {@code pieceBytes} comes in pieces of about that size, as its slices arrive. Rows that
   * must be compared wait for each other. It takes only cuts before {@code untilCut}.
   */
  List<Step> take(long maxBytes, long pieceBytes, boolean compared, long untilCut) {
    var steps = new ArrayList<Step>();
    long bytes = 0;
    for (Step step;
        bytes < maxBytes
            && first() instanceof Need first
            && first.cut < untilCut
            && (step = takeFirst(pieceBytes, compared)) != null;
        steps.add(step)) {
      bytes += step.bytes();
    }

    return steps;
  }

  /** Whether {@link #take} would give anything. */
  boolean isReady(long pieceBytes, boolean compared) {
    return !firstSlices(pieceBytes, compared).isEmpty();
  }

  private @Nullable Step takeFirst(long pieceBytes, boolean compared) {
    Need first = first();
    List<Slice> slices = firstSlices(pieceBytes, compared);
    if (first == null || slices.isEmpty()) {
      return null;
    }
    long bytes = bytesOf(slices);
    int pieces = compared ? (int) (bytes / pieceBytes) + 1 : 1;
    if (takenPieces < pieces - 1) {
      return new Step(first.cut, first.seenAtNanos, slices, false, takenPieces++, pieces);
    }
    takenPieces = 0;
    heldBytes -= bytes;
    for (Slice taken : slices) {
      Need need = needs.firstEntry().getValue();
      Slice whole = Objects.requireNonNull(need.slice);
      if (taken.parts().size() == whole.parts().size()) {
        needs.pollFirstEntry();
      } else {
        need.slice = partsOf(whole, taken.parts().size(), whole.parts().size());
      }
    }
    boolean ends =
        first.cut != unfinishedCut && !(first() instanceof Need next && next.cut == first.cut);
    return new Step(first.cut, first.seenAtNanos, slices, ends, pieces - 1, pieces);
  }

  /** The first cut's slices, or their first parts up to about a size; none while one is lacking. */
  private List<Slice> firstSlices(long pieceBytes, boolean compared) {
    Need first = first();
    if (first == null || first.slice == null) {
      return List.of();
    }
    var slices = new ArrayList<Slice>();
    long room = compared ? Long.MAX_VALUE : pieceBytes;
    for (Need need : needs.values()) {
      if (need.cut != first.cut || room <= 0 || (compared && need.comparedAt != first.comparedAt)) {
        break;
      }
      if (need.slice == null) {
        return List.of();
      }
      List<byte[]> parts = need.slice.parts();
      int count = 0;
      while (count < parts.size() && room > 0) {
        room -= parts.get(count++).length;
      }
      slices.add(count == parts.size() ? need.slice : partsOf(need.slice, 0, count));
    }
    return slices;
  }

  private static Slice partsOf(Slice slice, int from, int until) {
    return new Slice(slice.chunk(), slice.tile(), List.copyOf(slice.parts().subList(from, until)));
  }
}
