package io.gridfold.ledger;

import io.gridfold.env.Env;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.ledger.LedgerMessage.Entries;
import io.gridfold.ledger.LedgerMessage.Follow;
import io.gridfold.ledger.LedgerMessage.Leaderless;
import io.gridfold.ledger.LedgerMessage.LedgerImage;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.peer.Peers;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Sends this node's entries to the nodes that follow it: once when they ask, and as the view
 * advances while their lease lasts. Leaves that only ask for rounds get them with the answers, and
 * whenever the map changes. One that is far behind gets an image. Owned by the main loop.
 */
final class Subscribers {
  private static final long LEASE_NANOS = 3 * EntryFeed.RENEW_NANOS;
  private static final int MAX_ENTRIES = 2_000;

  private record Lease(long sentThrough, long untilNanos) {}

  private final Env env;
  private final Peers peers;
  private final LedgerView view;
  private final Map<NodeId, Lease> leases = new LinkedHashMap<>();
  private final Map<NodeId, Lease> leaves = new LinkedHashMap<>();
  private final Set<NodeId> wantImage = new LinkedHashSet<>();
  private final Pacer pusher;
  private final Pacer newsPusher;
  private final Pacer imageSender;
  private long seenNewsCut;

  Subscribers(Env env, Peers peers, LedgerView view) {
    this.env = env;
    this.peers = peers;
    this.view = view;
    pusher = new Pacer(env.loop(), () -> 0, () -> push(leases, _ -> true));
    newsPusher = new Pacer(env.loop(), view::cutGapNanos, () -> push(leaves, this::isDozing));
    imageSender = new Pacer(env.loop(), () -> EntryFeed.RENEW_NANOS / 2, this::sendImage);
  }

  void onFollow(NodeId from, Follow follow) {
    long sentThrough = sendAfter(from, follow.afterCut());
    if (follow.subscribe()) {
      leases.put(from, new Lease(sentThrough, env.loop().nanoTime() + LEASE_NANOS));
    }
    leaves.computeIfPresent(from, (_, lease) -> new Lease(sentThrough, lease.untilNanos));
  }

  void supply(NodeId leaf, long itsCut) {
    long sentThrough = isDozing(leaf) ? sendAfter(leaf, itsCut) : itsCut;
    leaves.put(leaf, new Lease(sentThrough, env.loop().nanoTime() + LEASE_NANOS));
  }

  private boolean isDozing(NodeId leaf) {
    return !leases.containsKey(leaf);
  }

  void onAdvance() {
    if (!leases.isEmpty()) {
      pusher.soon();
    }
    if (seenNewsCut != view.newsCut() && !leaves.isEmpty()) {
      newsPusher.soon();
    }
    seenNewsCut = view.newsCut();
  }

  void sendAway() {
    leases.keySet().forEach(node -> peers.send(node, new Leaderless()));
  }

  void expire(long nowNanos) {
    leases.values().removeIf(lease -> nowNanos - lease.untilNanos > 0);
    leaves.values().removeIf(lease -> nowNanos - lease.untilNanos > 0);
  }

  private void push(Map<NodeId, Lease> nodes, Predicate<NodeId> which) {
    nodes.replaceAll((node, lease) ->
        which.test(node) ? new Lease(sendAfter(node, lease.sentThrough), lease.untilNanos) : lease);
  }

  /** Returns the cut that the node will then have. */
  private long sendAfter(NodeId to, long cut) {
    // Until it is registered, this node may be a copy whose map leads to the original cluster.
    if (cut >= view.cut() || !view.isRegistered()) {
      return cut;
    }
    List<byte[]> entries = view.entriesAfter(cut);
    if (entries != null && view.cut() - cut < MAX_ENTRIES) {
      peers.send(to, new Entries(view.map().header().clusterId(), cut + 1, entries));
    } else {
      wantImage.add(to);
      imageSender.soon();
    }
    return view.cut();
  }

  private void sendImage() {
    var image = view.image();
    var nodes = List.copyOf(wantImage);
    wantImage.clear();
    env.foreground()
        .execute(() -> {
          var message = new LedgerImage(image.map().header().clusterId(), image.encode());
          nodes.forEach(node -> peers.send(node, message));
        });
  }
}
