package io.gridfold.control;

import io.gridfold.env.NodeId;
import io.gridfold.ledger.ChunkKey;
import io.gridfold.ledger.ChunkRef;
import io.gridfold.ledger.ChunkRun;
import io.gridfold.ledger.ClusterMap;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.CutLog;
import io.gridfold.ledger.NodeInfo;
import io.gridfold.ledger.StreamInfo;
import io.gridfold.ledger.Tile;
import io.gridfold.ledger.TileHold;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;

/**
 * Finds in the heartbeats the chunks that no running node has, and what they and other losses mean
 * for a tile. It lives for one plan.
 */
final class GapFinder {
  final List<ChunkRun> missing;
  private final Context context;
  private final ClusterMap map;
  private final LastHeartbeats heartbeats;

  /** For each tile, the cuts at which it needs a missing chunk. */
  private final Map<Integer, NavigableSet<Long>> needs = new HashMap<>();

  GapFinder(Context context, LastHeartbeats heartbeats) {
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

  /** A node that has yet to speak changes nothing. One that has the only copy stops by itself. */
  private List<ChunkRun> missingOf(StreamInfo stream) {
    List<List<ChunkRun>> lacks =
        stream.replicas().stream()
            .filter(map::isUp)
            .map(node ->
                heartbeats.last(node) instanceof Heartbeat beat
                    ? beat.lackedChunks()
                    : map.gaps().missing())
            .toList();
    if (stream.replicas().size() == 1 || lacks.stream().anyMatch(List::isEmpty)) {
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
  long lastNeed(Tile tile) {
    return needs.get(tile.id()) instanceof NavigableSet<Long> cuts ? cuts.last() : 0;
  }

  /** Whether every running holder has spoken since this cut, and since the tile was last placed. */
  boolean isHeard(Tile tile, long sinceCut) {
    return tile.holders().stream()
        .filter(map::isUp)
        .allMatch(node ->
            heartbeats.last(node) instanceof Heartbeat beat
                && beat.cut() >= Math.max(sinceCut, tile.placedAt()));
  }

  /** Whether the buffer cannot fill it, and each holder is given up or has found no copy. */
  boolean isGone(Tile tile) {
    return tile.holders().size() > 1
        && (tile.stage() == Tile.Stage.SUCCESSOR || context.cuts().trimmedTouch(tile.id()) > 0)
        && tile.holders().stream().allMatch(node -> hasNoCopy(node, tile));
  }

  private boolean hasNoCopy(NodeId node, Tile tile) {
    if (map.node(node) instanceof NodeInfo info && !info.isUp()) {
      return info.health() == NodeInfo.Health.GIVEN_UP;
    }
    return heartbeats.lacks(node, tile)
        && heartbeats.last(node) instanceof Heartbeat beat
        && !beat.holdings().untried().contains(tile.id());
  }

  /** The hold that describes a tile whose holders {@link #isHeard have spoken}. */
  TileHold judge(Tile tile, boolean thin) {
    NavigableSet<Long> cuts = needs.getOrDefault(tile.id(), Collections.emptyNavigableSet());
    long durable = 0;
    var stalls = new TreeSet<Long>();
    for (NodeId node : tile.holders()) {
      if (heartbeats.holds(node, tile) && heartbeats.last(node) instanceof Heartbeat beat) {
        durable = Math.max(durable, beat.holdings().durableThrough(tile.id()));
        stalls.add(beat.holdings().stalledAt(tile.id()));
      }
    }
    long trim = map.header().trimOf(tile.id());
    long saved = Objects.requireNonNullElse(cuts.floor(durable), 0L);
    if (cuts.higher(durable) instanceof Long next && stalls.equals(Set.of(next))) {
      return new TileHold(tile.id(), trim, TileHold.Cause.STALLED, saved, next);
    }
    TileHold.Cause cause =
        isGone(tile) ? TileHold.Cause.GONE : thin ? TileHold.Cause.THIN : TileHold.Cause.MENDING;
    return new TileHold(tile.id(), trim, cause, saved, 0);
  }
}
