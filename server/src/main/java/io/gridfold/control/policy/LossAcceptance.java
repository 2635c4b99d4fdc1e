package io.gridfold.control.policy;

import io.gridfold.control.health.GapFinder;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Placement;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.Losses;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.TileHold;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets the tiles that lack readings go on without them, on an operator's word. */
record LossAcceptance(Context context, LastHeartbeats heartbeats) {
  private static final Logger LOG = LoggerFactory.getLogger(LossAcceptance.class);

  /**
   * Whether the running holders, knowing the ledger's gaps, still show just those, and no other
   * tile is about to join them. A stalled one then takes no more of the missing chunks, so its
   * files stay good for going on without them.
   */
  boolean isCertain() {
    Gaps gaps = context.map().gaps();
    var finder = new GapFinder(context, heartbeats);
    return finder.missing.equals(gaps.missing())
        && context.map().tiles().stream()
            .filter(tile -> !tile.isPlanned())
            .allMatch(tile ->
                gaps.lacksReadings(tile.id())
                    ? finder.isHeard(tile, gaps.changedAt())
                        && finder.isSurelyLost(tile)
                        && finder.judge(tile, false).equals(gaps.hold(tile.id()))
                    : !finder.mayBeLost(tile));
  }

  void accept(Draft draft, Placement placement) {
    var losses = new Losses(context.view());
    losses
        .describe()
        .parts()
        .forEach(part -> LOG.warn("accepting this loss at cut {}: {}", draft.cut, part.text()));
    Gaps gaps = draft.gaps;
    var stalled = new ArrayList<TileHold>();
    var begunAgain = new HashSet<Integer>();
    var datasets = new HashSet<Integer>();
    for (Tile tile : losses.tiles()) {
      datasets.add(tile.shape().dataset());
      if (gaps.hold(tile.id()) instanceof TileHold hold && hold.cause() == TileHold.Cause.STALLED) {
        stalled.add(hold);
        // This voids what its holders have said of their copies.
        draft.place(tile, tile.replicas(), tile.incoming());
      } else if (losses.keepsBufferedWrites(tile)) {
        long trim = draft.map.header().trimOf(tile.id());
        stalled.add(
            new TileHold(
                tile.id(), Math.max(trim, tile.bornAt()), TileHold.Cause.GONE, 0, tile.bornAt()));
        begunAgain.add(tile.id());
        // Every copy that may come back is later than this, and so cannot pass for the empty one.
        draft.beginAgain(tile, tile.bornAt() - 1);
      } else {
        draft.removedTiles.add(tile.id());
        draft.addLayer(
            tile.shape().dataset(),
            Tile.Stage.FIRST,
            List.of(tile.box()),
            () -> placement.fill(List.of(), Placement.Measure.HEAT));
      }
    }
    draft.map.datasets().stream()
        .filter(dataset -> datasets.contains(dataset.id()))
        .forEach(dataset -> draft.datasets.add(dataset.withLossAt(draft.cut)));
    // Some of their replicas may have taken over rows that are now lost.
    draft.map.plannedTiles().stream()
        .filter(tile -> datasets.contains(tile.shape().dataset()))
        .forEach(tile -> draft.removedTiles.add(tile.id()));
    List<TileHold> holds =
        gaps.holds().stream()
            .map(hold ->
                hold.lacksReadings()
                    ? new TileHold(
                        hold.tile(), hold.trim(), TileHold.Cause.MENDING, hold.savedCut(), 0)
                    : hold)
            .toList();
    var accepted = new ArrayList<>(gaps.accepted());
    accepted.replaceAll(earlier -> earlier.without(begunAgain));
    accepted.add(new Gaps.Acceptance(draft.cut, gaps.missing(), stalled, true));
    draft.gaps = new Gaps(draft.cut, gaps.missing(), holds, accepted);
  }
}
