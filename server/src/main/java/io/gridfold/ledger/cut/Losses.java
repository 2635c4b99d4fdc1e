package io.gridfold.ledger.cut;

import io.gridfold.api.LostReadings;
import io.gridfold.api.Refusal;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.map.ChunkRun;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.TileHold;
import io.gridfold.reading.Box;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Names the readings that a view's {@link Gaps} show as lost. */
public record Losses(LedgerView view) {

  /** The tiles for which no running node can answer. */
  public List<Tile> tiles() {
    return gaps().holds().stream()
        .filter(TileHold::lacksReadings)
        .flatMap(hold -> Stream.ofNullable(view.map().tile(hold.tile())))
        .toList();
  }

  /** Whether a tile that has no copy would go on with writes that the buffer still has. */
  public boolean keepsBufferedWrites(Tile tile) {
    return view.cuts().lastTouch(tile.id())
        > Math.max(tile.bornAt(), view.map().header().trimOf(tile.id()));
  }

  /** The nodes that are not up, and hold those tiles or may have a missing chunk. */
  public List<NodeInfo> absentNodes() {
    return holders()
        .distinct()
        .sorted()
        .flatMap(node -> Stream.ofNullable(view.map().node(node)))
        .filter(node -> !node.isUp())
        .toList();
  }

  private Stream<NodeId> holders() {
    Stream<NodeId> ofChunks =
        gaps().missing().stream()
            .flatMap(run -> Stream.ofNullable(view.map().stream(run.stream())))
            .flatMap(stream -> stream.replicas().stream());
    return Stream.concat(ofChunks, tiles().stream().flatMap(tile -> tile.holders().stream()));
  }

  /**
   * Whether a node has started without a part of its last folder, which may have had readings that
   * are now lost.
   */
  public boolean mayHaveHeld(NodeId node) {
    return view.map().node(node) instanceof NodeInfo info
        && info.missesAPart()
        && !tiles().isEmpty()
        && holders().anyMatch(node::equals);
  }

  /** Why the loss with this id cannot be accepted, or null if it can. */
  public @Nullable Refusal obstacle(long id) {
    if (tiles().isEmpty() || id != gaps().changedAt()) {
      return new Refusal(
          Refusal.Reason.NOT_FOUND,
          tiles().isEmpty()
              ? "no readings are lost"
              : "the loss with id " + id + " is not the present one; look at it again");
    }
    return absentNodes().stream()
        .filter(node -> node.health() == NodeInfo.Health.DOWN)
        .findFirst()
        .map(node ->
            new Refusal(
                Refusal.Reason.INVALID,
                "node "
                    + node.id()
                    + " may have the readings, and has not been away for long; start it, or wait until it is given up"))
        .orElse(null);
  }

  public LostReadings describe() {
    var parts = new ArrayList<LostReadings.Part>();
    var stalled = new TreeMap<Integer, List<Tile>>();
    for (Tile tile : tiles()) {
      if (holdOf(tile).cause() == TileHold.Cause.GONE) {
        parts.add(part(List.of(tile), null));
      } else {
        stalled.computeIfAbsent(tile.shape().dataset(), _ -> new ArrayList<>()).add(tile);
      }
    }
    stalled.values().forEach(tiles -> parts.add(part(tiles, writesTo(tiles))));
    return parts.isEmpty()
        ? new LostReadings(0, view.cut(), List.of(), parts)
        : new LostReadings(
            gaps().changedAt(),
            view.cut(),
            absentNodes().stream().map(node -> node.id().name()).toList(),
            parts);
  }

  private LostReadings.Writes writesTo(List<Tile> tiles) {
    var cuts = new LongSummaryStatistics();
    var times = new LongSummaryStatistics();
    long rows = 0;
    long bytes = 0;
    for (CutLog.Cut cut : view.cuts().after(0)) {
      for (ChunkRef chunk : cut.chunks()) {
        if (ChunkRun.anyHas(gaps().missing(), chunk.key())
            && tiles.stream().anyMatch(tile -> lacks(tile, cut.number(), chunk))) {
          cuts.accept(cut.number());
          times.accept(cut.atMillis());
          rows += chunk.rows();
          bytes += chunk.bytes();
        }
      }
    }
    return new LostReadings.Writes(
        rows, bytes, cuts.getMin(), cuts.getMax(), times.getMin(), times.getMax());
  }

  private boolean lacks(Tile tile, long cut, ChunkRef chunk) {
    return chunk.tiles().contains(tile.id())
        && gaps().countsAt(tile.id(), cut) >= holdOf(tile).stalledAt()
        && !gaps().forgoes(tile.id(), cut, chunk.key());
  }

  private LostReadings.Part part(List<Tile> tiles, LostReadings.@Nullable Writes writes) {
    String dataset = view.map().datasetOf(tiles.getFirst()).name();
    Box box = tiles.stream().map(Tile::box).reduce(Box::union).orElseThrow();
    Long toMillis = box.untilMillis() == Box.FOREVER ? null : box.untilMillis();
    String where =
        "of %s in the box %s, with times from %s %s"
            .formatted(
                dataset,
                box.degrees(),
                Instant.ofEpochMilli(box.fromMillis()),
                toMillis == null ? "on" : "to " + Instant.ofEpochMilli(toMillis));
    String text =
        writes == null
            ? "All readings "
                + where
                + (keepsBufferedWrites(tiles.getFirst())
                    ? ", except those that the intake buffer still has."
                    : ".")
            : "%s readings %s, that were acknowledged %s (cuts %d to %d)."
                .formatted(
                    writes.firstMs() == 0 ? "Some" : "Up to " + writes.readings(),
                    where,
                    when(writes),
                    writes.firstCut(),
                    writes.lastCut());
    return new LostReadings.Part(dataset, box.degrees(), box.fromMillis(), toMillis, writes, text);
  }

  private static String when(LostReadings.Writes writes) {
    Instant last = Instant.ofEpochMilli(writes.lastMs());
    if (writes.firstMs() != 0) {
      return "between " + Instant.ofEpochMilli(writes.firstMs()) + " and " + last;
    }
    return "before the upgrade, by a release that recorded no times"
        + (writes.lastMs() == 0 ? "" : ", or after it until " + last);
  }

  private TileHold holdOf(Tile tile) {
    return Objects.requireNonNull(gaps().hold(tile.id()));
  }

  private Gaps gaps() {
    return view.map().gaps();
  }
}
