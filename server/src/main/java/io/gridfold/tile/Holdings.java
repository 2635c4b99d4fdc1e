package io.gridfold.tile;

import io.gridfold.ledger.Context;
import io.gridfold.ledger.Tile;
import io.gridfold.store.TileStore;
import java.util.ArrayList;
import java.util.List;

/**
 * What a node holds of the tiles that the map at some cut gives it.
 *
 * @param durableThrough the buffer may be trimmed through this cut, as far as this node goes
 * @param lacking the tiles that it could not rebuild from its files and the buffer
 * @param behind the tiles that it holds, but whose cuts it applies late, or that it is too cold to
 *     take on
 * @param caughtUp whether every tile that queries may ask it for has drawn level with the cuts
 * @param strained whether merging cannot keep up with the writers
 */
public record Holdings(
    long durableThrough,
    List<Integer> lacking,
    List<Integer> behind,
    boolean caughtUp,
    boolean strained,
    long mergeLagNanos) {

  /** One replica's size, and the time spent on its queries since the node took it. */
  public record Load(int tile, long rows, long sealedRows, long sealedBytes, long queryNanos) {}

  public static Holdings of(Context context, Tiles tiles) {
    long trim = context.view().trim();
    long durableThrough = context.view().cut();
    var lacking = new ArrayList<Integer>();
    var behind = new ArrayList<Integer>();
    boolean caughtUp = true;
    long lagNanos = 0;
    for (Tile tile : context.map().tiles()) {
      boolean serves = tile.replicas().contains(context.self());
      if (!serves && !tile.incoming().contains(context.self())) {
        continue;
      }
      Follower follower = tiles.follower(tile.id());
      if (follower == null || follower.durableCut() < context.cuts().trimmedTouch(tile.id())) {
        lacking.add(tile.id());
        // It will need the cuts after whatever it gets, and that is no older than the trim point.
        durableThrough = context.cuts().lastTouch(tile.id()) > trim ? trim : durableThrough;
      } else {
        durableThrough = Math.min(durableThrough, Math.max(trim, follower.durableThrough()));
      }
      boolean level = follower != null && follower.hasCaughtUp();
      boolean newcomer = !serves || tile.isPlanned();
      // A dataset's first layer is needed at once, and its own work warms it no slower.
      boolean urgent = tile.isPlanned() && tile.box().fromMillis() == 0;
      boolean tooCold = newcomer && !urgent && tiles.isCold();
      if (follower != null
          && (!level || tooCold || follower.behindNanos() > context.tuning().behindNanos())) {
        behind.add(tile.id());
      }
      if (!newcomer) {
        caughtUp &= level;
        lagNanos = Math.max(lagNanos, follower == null ? 0 : follower.mergeLagNanos());
      }
    }
    return new Holdings(
        durableThrough, lacking, behind, caughtUp, tiles.strain().wantsRelief(), lagNanos);
  }

  public static List<Load> loads(Tiles tiles) {
    var loads = new ArrayList<Load>();
    for (Replica replica : tiles.all()) {
      if (replica.follower != null) {
        TileStore.Size size = replica.follower.store.size();
        loads.add(
            new Load(
                replica.id(),
                size.rows(),
                size.sealedRows(),
                size.sealedBytes(),
                replica.queryNanos.get()));
      }
    }
    return loads;
  }
}
