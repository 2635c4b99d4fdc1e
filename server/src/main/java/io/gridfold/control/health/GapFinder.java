package io.gridfold.control.health;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.ChunkRef;
import io.gridfold.ledger.cut.CutLog;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.ChunkRun;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.StreamInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.TileHold;
import io.gridfold.tile.replica.Holdings;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Finds in the heartbeats the chunks that no running node has, and what they and other losses mean
 * for a tile. It lives for one plan.
 */
public final class GapFinder {
  /**
   * How far a tile's running copies have come among the cuts at which it needs a missing chunk.
   *
   * @param savedCut the last that one of them has in files, or 0
   * @param unsavedCut the next, or 0
   * @param allStalled whether none of them is before or past that one
   */
  private record Standing(long savedCut, long unsavedCut, boolean allStalled) {}

  public final List<ChunkRun> missing;
  private final Context context;
  private final ClusterMap map;
  private final LastHeartbeats heartbeats;

  /** For each tile, the cuts at which it needs a missing chunk. */
  private final Map<Integer, NavigableSet<Long>> needs = new HashMap<>();

  public GapFinder(Context context, LastHeartbeats heartbeats) {
    this.context = context;
    this.heartbeats = heartbeats;
    map = context.map();
    missing = map.streams().stream().flatMap(stream -> missingOf(stream).stream()).toList();
    for (CutLog.Cut cut : missing.isEmpty() ? List.<CutLog.Cut>of() : context.cuts().after(0)) {
      var tiles = new BitSet();
      for (ChunkRef chunk : cut.chunks()) {
        if (ChunkRun.anyHas(missing, chunk.key())) {
          tiles.clear();
          chunk.tiles().addTo(tiles);
          tiles.stream()
              .filter(tile ->
                  cut.number() > map.header().trimOf(tile)
                      && !map.gaps().forgoes(tile, cut.number(), chunk.key()))
              .forEach(tile ->
                  needs
                      .computeIfAbsent(tile, _ -> new TreeSet<>())
                      .add(map.gaps().countsAt(tile, cut.number())));
        }
      }
    }
  }

  /**
   * A node that has yet to speak of the present gaps changes nothing. A lone one stops by itself.
   */
  private List<ChunkRun> missingOf(StreamInfo stream) {
    List<List<ChunkRun>> lacks =
        stream.replicas().stream()
            .filter(map::isUp)
            .map(node ->
                heartbeats.last(node) instanceof Heartbeat beat
                        && beat.cut() >= map.gaps().changedAt()
                    ? beat.lackedChunks()
                    : map.gaps().missing())
            .toList();
    if (map.isLone() || lacks.stream().anyMatch(List::isEmpty)) {
      return List.of();
    }
    CutLog.Progress progress = context.cuts().progress(stream.id());
    return ChunkRun.of(
        stream.id(),
        LongStream.concat(
                context.cuts().kept(stream.id()).stream().mapToLong(Long::longValue),
                LongStream.range(progress.trimmed(), progress.length()))
            .filter(index ->
                lacks.stream()
                    .allMatch(runs -> ChunkRun.anyHas(runs, new ChunkKey(stream.id(), index)))));
  }

  /** The last cut at which the tile needs a missing chunk, or 0. */
  public long lastNeed(Tile tile) {
    return needs.get(tile.id()) instanceof NavigableSet<Long> cuts ? cuts.last() : 0;
  }

  /** Whether every running holder has spoken since this cut, and since the tile was last placed. */
  public boolean isHeard(Tile tile, long sinceCut) {
    return tile.holders().stream()
        .filter(map::isUp)
        .allMatch(node ->
            heartbeats.last(node) instanceof Heartbeat beat
                && beat.cut() >= Math.max(sinceCut, tile.placedAt()));
  }

  /** Whether the buffer cannot fill it, and each holder is given up or has found no copy. */
  public boolean isGone(Tile tile) {
    return !map.isLone()
        && (tile.stage() == Tile.Stage.SUCCESSOR || context.cuts().trimmedTouch(tile.id()) > 0)
        && tile.holders().stream().allMatch(node -> hasNoCopy(node, tile));
  }

  private boolean hasNoCopy(NodeId node, Tile tile) {
    if (map.node(node) instanceof NodeInfo info && !info.isUp()) {
      return info.health() == NodeInfo.Health.GIVEN_UP;
    }
    return heartbeats.hasFoundNoCopy(node, tile);
  }

  /**
   * The hold that describes a tile whose holders {@link #isHeard have spoken}. A loss that has been
   * named stands until some holder shows the readings, so one that is only starting hides nothing.
   */
  public TileHold judge(Tile tile, boolean thin) {
    Standing standing = standingOf(tile);
    long trim = map.header().trimOf(tile.id());
    if (isGone(tile) || isStillGone(tile)) {
      return new TileHold(tile.id(), trim, TileHold.Cause.GONE, standing.savedCut, 0);
    }
    if (standing.unsavedCut > 0 && (standing.allStalled || map.gaps().lacksReadings(tile.id()))) {
      return new TileHold(
          tile.id(), trim, TileHold.Cause.STALLED, standing.savedCut, standing.unsavedCut);
    }
    TileHold.Cause cause = thin ? TileHold.Cause.THIN : TileHold.Cause.MENDING;
    return new TileHold(tile.id(), trim, cause, standing.savedCut, 0);
  }

  /** Whether it was found to be gone, and no holder has shown a copy since. */
  public boolean isStillGone(Tile tile) {
    return map.gaps().isGone(tile.id()) && copiesOf(tile).isEmpty();
  }

  /** Whether each holder has itself shown that it lacks the tile's readings, or is given up. */
  public boolean isSurelyLost(Tile tile) {
    Standing standing = standingOf(tile);
    return isGone(tile)
        || (standing.unsavedCut > 0
            && standing.allStalled
            && tile.holders().stream()
                .allMatch(node -> heartbeats.holds(node, tile) || hasNoCopy(node, tile)));
  }

  /** Whether it is gone, or needs a missing chunk that no holder has shown itself to be past. */
  public boolean mayBeLost(Tile tile) {
    return isGone(tile)
        || (lastNeed(tile) > 0
            && standingOf(tile).unsavedCut > 0
            && tile.holders().stream().noneMatch(node -> heartbeats.hasAll(node, tile)));
  }

  private Standing standingOf(Tile tile) {
    NavigableSet<Long> cuts = needs.getOrDefault(tile.id(), Collections.emptyNavigableSet());
    List<Holdings> copies = copiesOf(tile);
    long durable = copies.stream().mapToLong(one -> one.durableThrough(tile.id())).max().orElse(0);
    long unsaved = Objects.requireNonNullElse(cuts.higher(durable), 0L);
    return new Standing(
        Objects.requireNonNullElse(cuts.floor(durable), 0L),
        unsaved,
        copies.stream().allMatch(one -> one.stalledAt(tile.id()) == unsaved));
  }

  private List<Holdings> copiesOf(Tile tile) {
    return tile.holders().stream()
        .filter(node -> heartbeats.holds(node, tile))
        .map(node -> Objects.requireNonNull(heartbeats.last(node)).holdings())
        .toList();
  }
}
