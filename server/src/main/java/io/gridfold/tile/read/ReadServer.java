package io.gridfold.tile.read;

import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.ledger.Context;
import io.gridfold.peer.Peers;
import io.gridfold.tile.TileMessage.Outcome;
import io.gridfold.tile.TileMessage.Read;
import io.gridfold.tile.TileMessage.Result;
import io.gridfold.tile.TileMessage.Results;
import io.gridfold.tile.TileMessage.Share;
import io.gridfold.tile.follow.Follower;
import io.gridfold.tile.follow.KeptVersion;
import io.gridfold.tile.replica.Replica;
import io.gridfold.tile.replica.Tiles;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;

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

  private final Aggregator aggregator;
  private final Set<Waiting> waiting = new LinkedHashSet<>();
  private final Map<Long, Waiting> waitingByRead = new HashMap<>();
  private final Pacer releaser;
  private final Pacer sweeper;

  public ReadServer(Context context, Tiles tiles) {
    this.context = context;
    this.tiles = tiles;

    aggregator = new Aggregator(context, tiles::coldRanks);
    releaser = new Pacer(context.loop(), () -> waiting.size() * 2_000L, this::release);
    sweeper = new Pacer(context.loop(), () -> Peers.PROBE_AFTER_NANOS / 2, this::sweep);
    tiles.onProgress(() -> {
      if (!waiting.isEmpty()) {
        releaser.soon();
      }
    });
  }

  public void onRead(NodeId from, Read read) {
    if (!serve(from, read, context.nowNanos())) {
      var one = new Waiting(from, read, context.nowNanos());
      waiting.add(one);
      waitingByRead.put(read.read(), one);
      context.feed().await(read.cut(), from, releaser::soon);
      sweeper.later();
    }
  }

  public Aggregator aggregator() {
    return aggregator;
  }

  /** The listener runs when a replica has applied cuts, or has gone. */
  public void onProgress(Runnable listener) {
    tiles.onProgress(listener);
  }

  /**
   * Pins the serving replicas that have reached a cut which the view has. Those that rest are left
   * out too, until a read wakes them.
   */
  public PinnedCut pinAll(long cut, IntPredicate leftOut) {
    var held = new Int2ObjectHashMap<PinnedCut.Held>();
    var awaited = new HashSet<Integer>();
    for (Replica replica : tiles.awake()) {
      if (!(replica.follower instanceof Follower follower)
          || !replica.tile.replicas().contains(context.self())
          || leftOut.test(replica.id())) {
        continue;
      }
      if (!follower.hasReached(cut)) {
        if (follower.isCurrent()) {
          awaited.add(replica.id());
        }
      } else if (follower.keptAt(cut) instanceof KeptVersion version) {
        held.put(
            replica.id(),
            new PinnedCut.Held(replica.kept, version, replica.queryNanos, follower.onDamage));
      }
    }
    return new PinnedCut(held, awaited);
  }

  public void onEnd(long read) {
    waiting.remove(waitingByRead.remove(read));

    aggregator.cancel(read);
  }

  private void release() {
    waiting.removeIf(one -> serve(one.from, one.read, one.sinceNanos));
  }

  private void sweep() {
    release();
    waiting.removeIf(one -> context.nowNanos() - one.sinceNanos > one.read.leftNanos());
    waitingByRead.values().retainAll(waiting);
    for (Waiting one : waiting) {
      sweeper.later();
      if (!one.saidBehind && context.nowNanos() - one.sinceNanos > Peers.PROBE_AFTER_NANOS) {
        one.saidBehind = true;
        context.send(
            one.from,
            new Results(
                one.read.read(),
                one.read.shares().stream().map(share -> Result.of(share, Outcome.BEHIND)).toList(),
                behindNanos(one.read),
                tiles.coldRanks()));
      }
    }
  }

  private long behindNanos(Read read) {
    long nanos = 0;
    for (Share share : read.shares()) {
      if (tiles.follower(share.tile()) instanceof Follower follower) {
        nanos = Math.max(nanos, follower.behindNanos());
      }
    }
    return Math.min(nanos, Results.FAR_BEHIND_NANOS);
  }

  /** Starts the read and returns true, or returns false if it must wait. */
  private boolean serve(NodeId from, Read read, long arrivedAtNanos) {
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
    BitSet computing = aggregator.computing(read.read());
    for (Share share : read.shares()) {
      if (computing.get(share.number())) {
        continue;
      }
      Replica replica = tiles.replica(share.tile());
      if (replica == null
          || !(replica.follower instanceof Follower follower)
          || !follower.hasReached(read.cut())) {
        results.add(Result.of(share, Outcome.ABSENT));
      } else if (replica.kept.contains(share.clip())
          && follower.keptAt(read.cut()) instanceof KeptVersion version) {
        pinned.add(new Pinned(share, version, replica.queryNanos, follower.onDamage));
      } else {
        results.add(Result.of(share, Outcome.OUTDATED));
      }
    }
    if (!pinned.isEmpty()) {
      aggregator.start(from, read, pinned, arrivedAtNanos + read.leftNanos());
    }
    if (!results.isEmpty()) {
      context.send(from, new Results(read.read(), results, 0, tiles.coldRanks()));
    }
    return true;
  }
}
