package io.gridfold.tile.replica;

import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Gaps;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.TileHold;
import io.gridfold.tile.follow.Follower;
import java.util.ArrayList;
import java.util.List;

/**
 * What a node holds of the tiles that the map at some cut gives it.
 *
 * @param durableThrough the buffer may be trimmed through this cut, as far as this node goes
 * @param servingThrough the same, if the newcomers may have to begin again
 * @param newcomers the tiles that are planned, or incoming here
 * @param held the tiles that have a {@link TileHold}, which the two cuts leave out
 * @param lacking the tiles that it could not rebuild from its files and the buffer
 * @param untried those of them whose own files may yet do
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
    List<Held> held,
    List<Integer> lacking,
    List<Integer> untried,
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
   * @param addedRows the new rows since then, which dropped ones do not lessen
   * @param checked whether the node has written or read all of its files since it started
   */
  public record Load(
      int tile,
      long rows,
      long addedRows,
      long sealedRows,
      long sealedBytes,
      long queryNanos,
      boolean checked) {
    public Load unchecked() {
      return new Load(tile, rows, addedRows, sealedRows, sealedBytes, queryNanos, false);
    }
  }

  /**
   * How far a held tile has come here.
   *
   * @param stalledAt the cut that it cannot apply for want of a missing chunk, or 0
   */
  public record Held(int tile, long durableThrough, long stalledAt) {}

  public long stalledAt(int tile) {
    return held.stream().filter(one -> one.tile == tile).mapToLong(Held::stalledAt).sum();
  }

  /**
   * The cut through which one tile needs nothing of the buffer. A newcomer that is stuck holds back
   * only the newcomers.
   */
  public long durableThrough(int tile) {
    for (Held one : held) {
      if (one.tile == tile) {
        return one.durableThrough;
      }
    }
    return newcomers.contains(tile) ? durableThrough : servingThrough;
  }

  public static Holdings of(Context context, Tiles tiles) {
    Gaps gaps = context.map().gaps();
    long durableThrough = context.view().cut();
    long servingThrough = durableThrough;
    var newcomers = new ArrayList<Integer>();
    var held = new ArrayList<Held>();
    var lacking = new ArrayList<Integer>();
    var behind = new ArrayList<Integer>();
    var verified = new ArrayList<Integer>();
    boolean caughtUp = true;
    boolean slow = tiles.checkpointer().lags();
    long lagNanos = 0;
    for (Tile tile : tiles.awakeTiles()) {
      boolean serves = tile.replicas().contains(context.self());
      if (tiles.isVerified(tile.id())) {
        verified.add(tile.id());
      }
      Follower follower = tiles.follower(tile.id());
      long trim = context.map().header().trimOf(tile.id());
      long through;
      if (follower == null || follower.durableCut() < context.cuts().trimmedTouch(tile.id())) {
        lacking.add(tile.id());
        // It will need the cuts after whatever it gets, and that is no older than the trim point.
        through = context.cuts().lastTouch(tile.id()) > trim ? trim : Long.MAX_VALUE;
      } else {
        through = Math.max(trim, follower.durableThrough());
      }
      if (gaps.hold(tile.id()) instanceof TileHold hold) {
        held.add(
            new Held(
                tile.id(),
                Math.min(through, context.view().cut()),
                follower == null ? 0 : follower.stalledAt()));
        if (hold.lacksReadings()) {
          // No node can do better, so this one is neither unready nor slow.
          continue;
        }
        through = Long.MAX_VALUE;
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
        held,
        lacking,
        lacking.stream().filter(tiles::mayHaveFiles).toList(),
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
