package io.gridfold.tile.replica;

import io.gridfold.admission.WriteMemory;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.ChunkRun;
import io.gridfold.merge.MergeMessage.Slices;
import io.gridfold.merge.Slice;
import io.gridfold.tile.follow.Follower;
import java.util.List;

/**
 * Hands the slices that arrive to their followers, and drops pushed ones while too many are held.
 * Owned by the main loop.
 */
public final class SliceInbox {
  private final Context context;
  private final Tiles tiles;
  private final Puller puller;

  /** An upper bound, made exact at each {@link #recount}. */
  private final WriteMemory.Share memory;

  SliceInbox(Context context, Tiles tiles, Puller puller, WriteMemory memory) {
    this.memory = memory.newShare();
    this.context = context;
    this.tiles = tiles;
    this.puller = puller;
  }

  public void onSlices(NodeId from, Slices message) {
    boolean pushed = message.mapCut() > 0;
    if (!pushed || memory.hasRoom()) {
      context.feed().await(message.mapCut(), from, () -> deliver(message.slices(), pushed));
    }
  }

  void recount(List<Follower> followers) {
    memory.set(followers.stream().mapToLong(follower -> follower.backlog.heldBytes()).sum());
  }

  private void deliver(List<Slice> slices, boolean pushed) {
    for (Slice slice : slices) {
      if (tiles.follower(slice.tile()) instanceof Follower follower
          && !ChunkRun.anyHas(context.map().gaps().missing(), slice.chunk())) {
        int stream = slice.chunk().stream();
        boolean committed = slice.chunk().index() < context.cuts().progress(stream).length();
        tiles.wake(slice.tile());
        follower.backlog.offer(slice, committed, context.nowNanos());
        if (pushed) {
          puller.onPushed(slice.chunk());
        }
        memory.add(slice.bytes());
      }
    }
    for (Slice slice : slices) {
      if (tiles.follower(slice.tile()) instanceof Follower follower) {
        follower.apply();
      }
    }
  }
}
