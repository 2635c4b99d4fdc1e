package io.gridfold.tile;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Tile;
import java.util.ArrayList;
import java.util.List;

/**
 * What a node holds of the tiles that the map at some cut gives it.
 *
 * @param durableThrough the buffer may be trimmed through this cut, as far as this node goes
 * @param servingThrough the same, if the newcomers may have to begin again
 * @param newcomers the tiles that are planned, or incoming here
 * @param lacking the tiles that it could not rebuild from its files and the buffer
 * @param copying those of them whose bytes are coming from a peer
 * @param outrun those of these that the buffer has been trimmed past
 * @param behind the tiles that it holds, but whose cuts it applies late
 * @param verified the tiles whose files it has read through since their move began
 * @param unchecked how many tiles it has not read through since it started
 * @param caughtUp whether every tile that queries may ask it for has drawn level with the cuts
 * @param slow whether merging cannot keep up with the writers
 */
public record Holdings(
    long durableThrough,
    long servingThrough,
    List<Integer> newcomers,
    List<Integer> lacking,
    List<Integer> copying,
    List<Integer> outrun,
    List<Integer> behind,
    List<Integer> verified,
    int unchecked,
    boolean caughtUp,
    boolean slow,
    long mergeLagNanos) {

  /** Well over the second by which a backfill may keep a sound replica behind. */
  private static final long SLOW_NANOS = 2 * Tuning.SECONDS;

  /**
   * One replica's size, and the time spent on its queries since the node took it.
   *
   * @param checked whether the node has written or read all of its files since it started
   */
  public record Load(
      int tile, long rows, long sealedRows, long sealedBytes, long queryNanos, boolean checked) {}

  /**
   * The cut through which one tile needs nothing of the buffer. A newcomer that is stuck holds back
   * only the newcomers.
   */
  public long durableThrough(int tile) {
    return newcomers.contains(tile) ? durableThrough : servingThrough;
  }

  public static Holdings of(Context context, Tiles tiles) {
    long trim = context.view().trim();
    long durableThrough = context.view().cut();
    long servingThrough = durableThrough;
    var newcomers = new ArrayList<Integer>();
    var lacking = new ArrayList<Integer>();
    var behind = new ArrayList<Integer>();
    var verified = new ArrayList<Integer>();
    boolean caughtUp = true;
    boolean slow = tiles.checkpointer().fill() >= 1;
    long lagNanos = 0;
    for (Tile tile : tiles.awakeTiles()) {
      boolean serves = tile.replicas().contains(context.self());
      if (tiles.isVerified(tile.id())) {
        verified.add(tile.id());
      }
      Follower follower = tiles.follower(tile.id());
      long through;
      if (follower == null || follower.durableCut() < context.cuts().trimmedTouch(tile.id())) {
        lacking.add(tile.id());
        // It will need the cuts after whatever it gets, and that is no older than the trim point.
        through = context.cuts().lastTouch(tile.id()) > trim ? trim : Long.MAX_VALUE;
      } else {
        through = Math.max(trim, follower.durableThrough());
      }
      durableThrough = Math.min(durableThrough, through);
      boolean level = follower != null && follower.hasCaughtUp();
      slow |= follower != null && level && follower.behindNanos() > SLOW_NANOS;
      boolean newcomer = !serves || tile.isPlanned();
      if (follower != null && (!level || follower.behindNanos() > context.tuning().behindNanos())) {
        behind.add(tile.id());
      }
      if (newcomer) {
        newcomers.add(tile.id());
      } else {
        servingThrough = Math.min(servingThrough, through);
        caughtUp &= level;
        lagNanos = Math.max(lagNanos, follower == null ? 0 : follower.mergeLagNanos());
      }
    }
    return new Holdings(
        durableThrough,
        servingThrough,
        newcomers,
        lacking,
        lacking.stream().filter(tile -> tiles.copy(tile) != null).toList(),
        lacking.stream()
            .filter(tile -> tiles.copy(tile) instanceof TileCopy copy && copy.isOutrun())
            .toList(),
        behind,
        verified,
        tiles.uncheckedCount(),
        caughtUp,
        slow,
        lagNanos);
  }
}
