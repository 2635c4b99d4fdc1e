package io.gridfold.tile.replica;

import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.Tile;
import io.gridfold.peer.Peers;
import io.gridfold.store.DueHour;
import io.gridfold.store.Stores;
import io.gridfold.store.TileStore;
import io.gridfold.tile.Ranking;
import io.gridfold.tile.TileMessage.AskHour;
import io.gridfold.tile.TileMessage.CopyOffer;
import io.gridfold.tile.TileMessage.FileSize;
import io.gridfold.tile.TileMessage.HourOffer;
import io.gridfold.tile.follow.Follower;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Has each old hour rewritten by one of its replicas. A replica whose hour is due asks the others
 * for its segments. If none has them, the first in the hour's <b>order</b> rewrites it. The second
 * waits until the first has been idle for a quarter of an hour, and the third twice as long. The
 * store proves what it takes, so nothing here needs the replicas to agree. See
 * journal/shipping-old-hours.md. Owned by the main loop.
 */
final class HourSharing {
  /** An offer must not lapse before the store has looked at it. */
  private static final long MOST_GAP_NANOS = CopyServer.OFFER_NANOS / 2;

  private final Context context;
  private final Stores stores;
  private final CopyPace pace;
  private final Pacer pacer;
  private final LongConsumer fallBacks;

  /** Each goes to the end once it has asked. */
  private final ArrayDeque<Waiting> waiting = new ArrayDeque<>();

  HourSharing(Context context, Stores stores, CopyPace pace) {
    this.context = context;
    this.stores = stores;
    this.pace = pace;
    pacer = new Pacer(context.loop(), () -> Tiles.TICK_NANOS, this::askNext);
    fallBacks =
        context.counter(
            "gridfold_old_hours_overdue_total",
            "Old hours that this node stopped waiting for another replica to rewrite.");
  }

  /** Call it before the replica follows the store. */
  void watch(Replica replica, TileStore store) {
    store.shareOldHours(hour ->
        context
            .loop()
            .execute(() -> {
              if (replica.follower instanceof Follower follower && follower.store.equals(store)) {
                waiting.add(new Waiting(replica, follower, hour));
                pacer.later();
              }
            }));
  }

  /** A node regroups one hour at a time, so it asks only while it could begin. Copies go first. */
  private void askNext() {
    for (int left = stores.isRegrouping() || pace.isInUse() ? 0 : waiting.size();
        left > 0;
        left--) {
      Waiting next = waiting.remove();
      if (next.isWanted() && context.nowNanos() - next.askAtNanos >= 0) {
        next.ask();
        break;
      }
      if (next.isWanted()) {
        waiting.add(next);
      }
    }
    if (!waiting.isEmpty()) {
      pacer.later();
    }
  }

  /**
   * A tile's hours go round its ranks, so its replicas share the work even if it is the only one.
   */
  static List<NodeId> order(Tile tile, long hour) {
    var order = new ArrayList<>(Ranking.ranked(tile.id(), tile.replicas()));
    Collections.rotate(order, -Math.floorMod(hour, order.size()));
    return order;
  }

  private final class Waiting {
    private final Replica replica;
    private final Follower follower;
    private final DueHour hour;

    /** If the hour is still being loaded, a checkpoint shows that by then, and it is withdrawn. */
    private long askAtNanos = context.nowNanos() + 2 * context.tuning().checkpointNanos();

    /** When it fell due, or a replica before this one was last seen at work. */
    private long sinceNanos = askAtNanos;

    private boolean overdue;

    Waiting(Replica replica, Follower follower, DueHour hour) {
      this.replica = replica;
      this.follower = follower;
      this.hour = hour;
    }

    boolean isWanted() {
      return !hour.isOver() && follower.equals(replica.follower);
    }

    void ask() {
      List<NodeId> order =
          order(replica.tile, hour.number()).stream()
              .filter(node -> node.equals(context.self()) || context.map().isUp(node))
              .toList();
      List<NodeId> others = order.stream().filter(node -> !node.equals(context.self())).toList();
      List<NodeId> before = order.stream().takeWhile(node -> !node.equals(context.self())).toList();
      var replies = new LinkedHashMap<NodeId, HourOffer>();
      var heard = new ArrayList<NodeId>();
      for (NodeId node : others) {
        context
            .peers()
            .call(
                node,
                call -> new AskHour(call, replica.id(), hour.times),
                HourOffer.class,
                Tuning.SECONDS,
                Peers.GiveUp.WHEN_SILENT,
                reply -> {
                  if (reply != null) {
                    replies.put(node, reply);
                  }
                  heard.add(node);
                  if (heard.size() == others.size()) {
                    decide(before, replies);
                  }
                });
      }
      if (others.isEmpty()) {
        decide(before, replies);
      }
    }

    private void decide(List<NodeId> before, Map<NodeId, HourOffer> replies) {
      if (!isWanted()) {
        return;
      }
      long now = context.nowNanos();
      if (before.stream()
          .anyMatch(node -> replies.get(node) instanceof HourOffer one && one.busy())) {
        sinceNanos = now;
      }
      var offers = new ArrayList<DueHour.Offer>();
      int place = before.size();
      for (var reply : replies.entrySet()) {
        if (isUsable(reply.getValue())) {
          offers.add(new Offered(this, reply.getKey(), reply.getValue()));
        } else if (!reply.getValue().files().isEmpty()) {
          place = Math.max(place, 1);
        }
      }
      // The replicas' slabs and checkpoints differ, and so does when an hour falls due.
      long hourNanos = stores.hourMillis() * Tuning.MILLIS;
      long patienceNanos = hourNanos / 4 + 2 * context.tuning().checkpointNanos();
      boolean mayRewrite = now - sinceNanos >= place * patienceNanos;
      if (mayRewrite && place > 0 && offers.isEmpty() && !overdue) {
        overdue = true;
        fallBacks.accept(1);
      }
      hour.proceed(offers, mayRewrite);
      askAtNanos = now + Math.min(hourNanos / 100, MOST_GAP_NANOS);
      waiting.add(this);
      pacer.later();
    }

    /**
     * Equal rows are not enough. A reading that was dropped and sent again must have its new cut,
     * or an increment would miss it, and no erased id may reach this disk again. So neither side
     * may have an erasure or an accepted loss ahead of it. The rest only spares a refusal.
     */
    boolean isUsable(HourOffer offer) {
      Tile tile = replica.tile;
      return !offer.files().isEmpty()
          && follower.drop.pass() == null
          && context.map().erasures(tile.shape().dataset()).passAfter(offer.cut()) == null
          && !context.map().gaps().hasAcceptedAfter(tile.id(), offer.cut())
          && offer.mapCut() <= context.view().cut()
          && offer.lastCut() <= CopyServer.savedThrough(follower);
    }
  }

  private final class Offered implements DueHour.Offer {
    private final Waiting asker;
    private final NodeId node;
    private final HourOffer offer;

    Offered(Waiting asker, NodeId node, HourOffer offer) {
      this.asker = asker;
      this.node = node;
      this.offer = offer;
    }

    @Override
    public byte[] manifest() {
      return offer.manifest();
    }

    /** The store finishes no sorting from now on, so what is usable now stays so. */
    @Override
    public void fetch(String folder, List<String> names, Consumer<Boolean> ended) {
      context
          .loop()
          .execute(() -> {
            if (asker.isWanted() && asker.isUsable(offer)) {
              copy(folder, names, ended);
            } else {
              ended.accept(false);
            }
          });
    }

    private void copy(String folder, List<String> names, Consumer<Boolean> ended) {
      List<FileSize> files =
          IntStream.range(0, names.size())
              .mapToObj(file -> new FileSize(names.get(file), offer.files().get(file).bytes()))
              .toList();
      var renamed = new CopyOffer(offer.call(), offer.cut(), offer.mapCut(), manifest(), files);
      var listener =
          new CopyPass.Listener() {
            @Override
            public boolean isWanted() {
              return asker.isWanted();
            }

            @Override
            public boolean isOfAnOldHour() {
              return true;
            }

            @Override
            public void onWritten(int bytes) {}

            @Override
            public void onWhole() {
              ended.accept(true);
            }

            @Override
            public void onBroken(String why) {
              ended.accept(false);
            }
          };
      new CopyPass(context, pace, new CopyPass.Source(node, renamed), folder, 1, listener)
          .start(Set.of(""));
    }
  }
}
