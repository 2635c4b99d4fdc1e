package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the buffer lacks, the tiles that its trims pass over, and the losses that were accepted. All
 * are empty unless two machines are at fault.
 *
 * @param missing the chunks that no running node has. No replica takes a slice of them, so one that
 *     has stalled on them stays so for as long as this record stands
 * @param holds by ascending tile
 * @param accepted oldest first. Each stays until its tiles are trimmed past it
 */
public record Gaps(
    @JsonProperty("changedAt") long changedAt,
    @JsonProperty("missing") List<ChunkRun> missing,
    @JsonProperty("holds") List<TileHold> holds,
    @JsonProperty("accepted") List<Acceptance> accepted) {
  public static final Gaps NONE = new Gaps(0, List.of(), List.of(), List.of());

  /**
   * From its cut on, these stalled tiles do without these chunks. All their other chunks since the
   * stall count at that one cut. So a copy that stands at a cut in between was made before the
   * acceptance, and may have the lost rows.
   *
   * @param tiles one that is {@link TileHold.Cause#GONE} begins empty, and does without every chunk
   *     up to its trim point as well
   * @param inOrder whether the earlier of those chunks' cuts still decides a reading's tags. If
   *     not, the lowest tags of all win, as they did before {@link Feature#ORDERED_ACCEPTANCES}
   */
  public record Acceptance(
      @JsonProperty("cut") long cut,
      @JsonProperty("chunks") List<ChunkRun> chunks,
      @JsonProperty("tiles") List<TileHold> tiles,
      @JsonProperty("inOrder") @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean inOrder) {

    public Acceptance without(Set<Integer> some) {
      return new Acceptance(
          cut,
          chunks,
          tiles.stream().filter(hold -> !some.contains(hold.tile())).toList(),
          inOrder);
    }

    private boolean covers(int tile, long earlierCut) {
      return earlierCut < cut
          && find(tiles, tile) instanceof TileHold hold
          && earlierCut >= hold.stalledAt();
    }
  }

  public @Nullable TileHold hold(int tile) {
    return find(holds, tile);
  }

  /** Whether no running node can answer for the tile. */
  public boolean lacksReadings(int tile) {
    return hold(tile) instanceof TileHold hold && hold.lacksReadings();
  }

  /** Whether no running node has any copy of the tile. */
  public boolean isGone(int tile) {
    return hold(tile) instanceof TileHold hold && hold.cause() == TileHold.Cause.GONE;
  }

  /** The cut at which a tile takes the chunks of a cut: the same, or an acceptance's. */
  public long countsAt(int tile, long cut) {
    return movedBy(_ -> true, tile, cut);
  }

  /** Is the same for the cuts among whose equal rows the lowest tags win. */
  public long comparedAt(int tile, long cut) {
    return movedBy(acceptance -> !acceptance.inOrder, tile, cut);
  }

  private long movedBy(Predicate<Acceptance> chosen, int tile, long cut) {
    long at = cut;
    for (Acceptance acceptance : accepted) {
      at = chosen.test(acceptance) && acceptance.covers(tile, at) ? acceptance.cut : at;
    }
    return at;
  }

  /** Whether the tile had no copy, and has begun again with the cuts after this one. */
  public boolean beginsAfter(int tile, long cut) {
    for (Acceptance acceptance : accepted) {
      if (find(acceptance.tiles, tile) instanceof TileHold hold
          && hold.cause() == TileHold.Cause.GONE
          && cut <= hold.trim()) {
        return true;
      }
    }
    return false;
  }

  /** Whether a tile does without a chunk of this cut. */
  public boolean forgoes(int tile, long cut, ChunkKey key) {
    long at = cut;
    for (Acceptance acceptance : accepted) {
      if (acceptance.covers(tile, at)) {
        if (ChunkRun.anyHas(acceptance.chunks, key)) {
          return true;
        }
        at = acceptance.cut;
      }
    }
    return beginsAfter(tile, cut);
  }

  public boolean hasAcceptedAfter(int tile, long cut) {
    return accepted.stream().anyMatch(one -> one.cut > cut && find(one.tiles, tile) != null);
  }

  private static @Nullable TileHold find(List<TileHold> holds, int tile) {
    if (holds.isEmpty()) {
      return null;
    }
    var sought = new TileHold(tile, 0, TileHold.Cause.MENDING, 0, 0);
    int at = Collections.binarySearch(holds, sought, Comparator.comparingInt(TileHold::tile));
    return at < 0 ? null : holds.get(at);
  }
}
