package io.gridfold.tile;

import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.peer.Peers;
import io.gridfold.store.TileVersion;
import io.gridfold.tile.TileMessage.NextPage;
import io.gridfold.tile.TileMessage.Outcome;
import io.gridfold.tile.TileMessage.Read;
import io.gridfold.tile.TileMessage.Result;
import io.gridfold.tile.TileMessage.Results;
import io.gridfold.tile.TileMessage.Share;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Answers reads of this node's replicas. A read waits until its tiles have reached its cut, and
 * then pins their versions at exactly that cut. Owned by the main loop.
 */
public final class ReadServer {
  private static final class Waiting {
    final NodeId from;
    final Read read;
    final long sinceNanos;
    boolean saidBehind;

    Waiting(NodeId from, Read read, long sinceNanos) {
      this.from = from;
      this.read = read;
      this.sinceNanos = sinceNanos;
    }
  }

  private final Context context;
  private final Tiles tiles;
  private final Scans scans;
  private final Aggregator aggregator;
  private final Set<Waiting> waiting = new LinkedHashSet<>();
  private final Map<Long, Waiting> waitingByRead = new HashMap<>();
  private final Pacer releaser;
  private final Pacer sweeper;

  public ReadServer(Context context, Tiles tiles) {
    this.context = context;
    this.tiles = tiles;
    scans = new Scans(context, tiles);
    aggregator = new Aggregator(context, tiles);
    releaser = new Pacer(context.loop(), () -> waiting.size() * 2_000L, this::release);
    sweeper = new Pacer(context.loop(), () -> Peers.PATIENCE_NANOS / 2, this::sweep);
    tiles.onProgress(() -> {
      if (!waiting.isEmpty()) {
        releaser.soon();
      }
    });
  }

  public void onRead(NodeId from, Read read) {
    if (!serve(from, read)) {
      var one = new Waiting(from, read, context.nowNanos());
      waiting.add(one);
      waitingByRead.put(read.read(), one);
      context.feed().await(read.cut(), from, releaser::soon);
      sweeper.later();
    }
  }

  /** Whether small queries have lately waited for a core. */
  public boolean isCrowded() {
    return aggregator.queue.isInUse() && aggregator.queue.isCrowded();
  }

  public void onEnd(NodeId from, long read) {
    waiting.remove(waitingByRead.remove(read));
    scans.end(from, read);
    aggregator.cancel(read);
  }

  public void onKeep(NodeId from, long read) {
    scans.keep(from, read);
  }

  public void onNextPage(NodeId from, NextPage ask) {
    scans.next(from, ask);
  }

  private void release() {
    waiting.removeIf(one -> serve(one.from, one.read));
  }

  private void sweep() {
    release();
    waiting.removeIf(one -> context.nowNanos() - one.sinceNanos > Tuning.REQUEST_NANOS);
    waitingByRead.values().retainAll(waiting);
    for (Waiting one : waiting) {
      sweeper.later();
      if (!one.saidBehind && context.nowNanos() - one.sinceNanos > Peers.PATIENCE_NANOS) {
        one.saidBehind = true;
        context.send(
            one.from,
            new Results(
                one.read.read(),
                one.read.shares().stream()
                    .map(share -> Result.of(share, Outcome.BEHIND))
                    .toList()));
      }
    }
  }

  /** Starts the read and returns true, or returns false if it must wait. */
  private boolean serve(NodeId from, Read read) {
    if (read.cut() > context.view().cut()) {
      return false;
    }
    for (Share share : read.shares()) {
      if (tiles.follower(share.tile()) instanceof Follower follower
          && follower.hasCaughtUp()
          && !follower.hasReached(read.cut())) {
        return false;
      }
    }
    var pinned = new ArrayList<Pinned>(read.shares().size());
    var results = new ArrayList<Result>();
    for (Share share : read.shares()) {
      Replica replica = tiles.replica(share.tile());
      if (replica == null
          || !(replica.follower instanceof Follower follower)
          || !follower.hasReached(read.cut())) {
        results.add(Result.of(share, Outcome.ABSENT));
      } else if (replica.kept.contains(share.clip())
          && follower.versionAt(read.cut()) instanceof TileVersion version) {
        pinned.add(new Pinned(share, version, replica.queryNanos, follower.onDamage));
      } else {
        results.add(Result.of(share, Outcome.OUTDATED));
      }
    }
    if (read.parts().isEmpty()) {
      scans.open(from, read.read(), pinned);
      pinned.forEach(one -> results.add(Result.of(one.share(), Outcome.DONE)));
    } else if (!pinned.isEmpty()) {
      aggregator.start(from, read, pinned);
    }
    if (!results.isEmpty()) {
      context.send(from, new Results(read.read(), results));
    }
    return true;
  }
}
