package io.gridfold.ledger;

import io.gridfold.env.Backoff;
import io.gridfold.env.Env;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Stored;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.LedgerMessage.Entries;
import io.gridfold.ledger.LedgerMessage.Follow;
import io.gridfold.ledger.LedgerMessage.LedgerImage;
import io.gridfold.ledger.cut.LedgerState;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.peer.Peers;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the view current. Voters learn entries through Raft, other nodes subscribe to a parent, and
 * anyone who needs a cut sooner fetches it from the node that spoke of it.
 *
 * <p>A leaf that nothing {@linkplain #rouse rouses} <b>dozes</b>: it does not subscribe, since each
 * cut would wake it for nothing. It gets the cuts in batches, at each renewal and with each round,
 * and only changes of the map at once. See journal/a-node-that-dozes.md. Owned by the main loop.
 */
public final class EntryFeed {
  static final long RENEW_NANOS = 500 * Tuning.MILLIS;
  private static final long ANSWER_NANOS = RENEW_NANOS / 3;
  private static final long ROUSED_NANOS = 4 * RENEW_NANOS;
  private static final long LEAST_FETCH_NANOS = 3 * Tuning.MILLIS / 2;
  private static final int STRAY_CUTS = 8;
  private static final Backoff FETCH_AGAIN = new Backoff(Tuning.HEDGE_NANOS / 3, RENEW_NANOS / 2);

  private record Waiter(long cut, long order, long deadlineNanos, Runnable then) {}

  private final Env env;
  private final Peers peers;
  private final LedgerView view;
  private final Relays relays;
  private final PriorityQueue<Waiter> waiters =
      new PriorityQueue<>(Comparator.comparingLong(Waiter::cut).thenComparingLong(Waiter::order));
  private final Subscribers subscribers;
  private final Pacer fetcher;
  private Runnable onLevel = () -> {};
  private @Nullable NodeId knowsMore;
  private long overdueCut;

  /** The parent that this node subscribes to, and the last cut that it is known to have had. */
  private @Nullable NodeId followed;

  private long followedCut;
  private long renewedAtCut;

  /** How many cuts peers have brought first since the last renewal. */
  private long broughtCuts;

  /** Whether that was nearly all of them last time, as when this voter's disk is slow. */
  private boolean raftLags;

  private boolean hasLeader;
  private long fetchedAtNanos;
  private long advancedAtNanos;
  private long rousedAtNanos;
  private boolean dozing;

  public EntryFeed(Env env, Peers peers, LedgerView view, Relays relays) {
    this.env = env;
    this.peers = peers;
    this.view = view;
    this.relays = relays;
    subscribers = new Subscribers(env, peers, view);
    fetcher =
        new Pacer(
            env.loop(), () -> Math.max(view.cutGapNanos() / 4, LEAST_FETCH_NANOS), this::fetch);
    fetchedAtNanos = env.loop().nanoTime();
    rousedAtNanos = fetchedAtNanos;
  }

  /** Call this last, so that whoever waits for a cut runs after the view's other listeners. */
  public void start() {
    view.onAdvance(this::advance);
    peers.onDisconnected(() -> {
      if (followed != null && peers.isDisconnected(followed)) {
        follow();
      }
    });
    renew();
    env.loop().every(RENEW_NANOS, this::renew);
  }

  /**
   * Runs the task once the view has the cut, which the source has. Forgets it after a request's
   * time.
   */
  public void await(long cut, NodeId source, Runnable then) {
    if (cut <= view.cut()) {
      then.run();
      return;
    }
    knowsMore = source;
    if (waiters.isEmpty()) {
      overdueCut = cut;
      if (dozing) {
        // Nothing else would bring it.
        fetchedAtNanos = env.loop().nanoTime();
        peers.send(source, new Follow(view.cut(), false));
      }
    }
    waiters.add(new Waiter(cut, peers.newId(), env.loop().nanoTime() + Tuning.REQUEST_NANOS, then));
    fetcher.later();
  }

  /** Says that this node has work for which it needs each cut promptly, for the next seconds. */
  public void rouse() {
    rousedAtNanos = env.loop().nanoTime();
    if (dozing) {
      dozing = false;
      follow();
    }
  }

  public boolean isDozing() {
    return dozing;
  }

  /** Sends a leaf that may be dozing what it lacks for the round that it has asked for. */
  void supply(NodeId leaf, long itsCut) {
    subscribers.supply(leaf, itsCut);
  }

  /** Tells a node how far this view has come, so that it asks here for what it lacks. */
  public void invite(NodeId node) {
    peers.send(node, new Entries(clusterId(), view.cut() + 1, List.of()));
  }

  /** The one listener runs whenever the view has all that a peer has just sent it. */
  public void onLevel(Runnable listener) {
    onLevel = listener;
  }

  public void onFollow(NodeId from, Follow follow) {
    subscribers.onFollow(from, follow);
  }

  /** Takes whether this node's own Raft member has a leader, which may be itself. */
  public void onGroup(boolean nowHasLeader) {
    if (hasLeader && !nowHasLeader && hearsRaft()) {
      subscribers.sendAway();
    }
    hasLeader = nowHasLeader;
  }

  /** The old lease lasts beyond the next renewal, so nothing is lost if the next parent is dead. */
  public void onLeaderless(NodeId from) {
    if (from.equals(followed)) {
      relays.passOver(from);
      follow();
    }
  }

  public void onEntries(NodeId from, Entries message) {
    long cut = message.firstCut();
    long before = view.cut();
    for (byte[] entry : message.entries()) {
      view.learn(cut++, entry);
    }
    broughtCuts += hearsRaft() ? view.cut() - before : 0;
    followedCut = from.equals(followed) ? Math.max(followedCut, cut - 1) : followedCut;
    if (!message.entries().isEmpty() && view.cut() >= cut - 1) {
      onLevel.run();
    }
    await(cut - 1, from, () -> {});
  }

  public void onImage(LedgerImage message) {
    followed = null;
    env.loop()
        .offload(
            env.foreground(),
            () -> new LedgerState(Stored.decode(message.image(), LedgerState.Image.class)),
            state -> {
              view.learn(state);
              if (view.cut() >= state.cut) {
                onLevel.run();
              }
            });
  }

  private long clusterId() {
    return view.map().header().clusterId();
  }

  /** Since the view last advanced. */
  long nanosSinceCut() {
    return env.loop().nanoTime() - advancedAtNanos;
  }

  private void advance() {
    advancedAtNanos = env.loop().nanoTime();
    subscribers.onAdvance();
    if (dozing && !relays.isLeaf()) {
      rouse();
    }
    while (!waiters.isEmpty() && waiters.element().cut <= view.cut()) {
      waiters.remove().then.run();
    }
    if (waiters.isEmpty()) {
      fetcher.callOff();
    }
  }

  private void renew() {
    long now = env.loop().nanoTime();
    subscribers.expire(now);
    waiters.removeIf(waiter -> now - waiter.deadlineNanos > 0);
    if (hearsRaft() && !hasLeader) {
      subscribers.sendAway();
    }
    if (followed != null && followedCut < renewedAtCut) {
      // It answers pings, but is slow, and others have brought the cuts.
      relays.passOver(followed);
      followed = null;
    }
    raftLags = broughtCuts > Math.max(STRAY_CUTS, (view.cut() - renewedAtCut) * 3 / 4);
    broughtCuts = 0;
    renewedAtCut = view.cut();
    dozing = now - rousedAtNanos > ROUSED_NANOS && view.isRegistered() && relays.isLeaf();
    follow();
    if (followed != null && !dozing) {
      env.loop().schedule(ANSWER_NANOS, this::leaveIfLost);
    }
  }

  /**
   * A second without cuts would pass for overload with the writers that wait for this node's tiles.
   * So it does not wait for the next renewal to leave a parent that has sent nothing since this
   * one.
   */
  private void leaveIfLost() {
    if (followed != null
        && nanosSinceCut() >= ANSWER_NANOS
        && relays.parent() instanceof NodeId parent
        && !parent.equals(followed)) {
      follow();
    }
  }

  private boolean hearsRaft() {
    return view.isRegistered() && view.map().header().voters().contains(peers.self());
  }

  private void follow() {
    NodeId parent = relays.parent();
    followedCut = Objects.equals(parent, followed) ? followedCut : view.cut();
    followed = view.isRegistered() && !hearsRaft() ? parent : null;
    if (parent == null) {
      relays.parents().forEach(any -> peers.send(any, new Follow(view.cut(), false)));
      return;
    }
    peers.send(parent, new Follow(view.cut(), hearsRaft() ? raftLags : !dozing));
    peers.probe(parent);
    if (!view.isRegistered()) {
      // The parent may be starting too, or cut off from the rest.
      List<NodeId> parents = relays.parents();
      peers.send(parents.get(env.random().nextInt(parents.size())), new Follow(view.cut(), false));
    }
  }

  private void fetch() {
    if (waiters.isEmpty() || knowsMore == null) {
      return;
    }
    long now = env.loop().nanoTime();
    long waitedNanos = now - (waiters.element().deadlineNanos - Tuning.REQUEST_NANOS);
    if (view.cut() < overdueCut && now - fetchedAtNanos > FETCH_AGAIN.nanosAfter(waitedNanos)) {
      fetchedAtNanos = now;
      NodeId parent = relays.parent();
      peers.probe(knowsMore);
      peers.send(
          peers.isSilent(knowsMore) && parent != null ? parent : knowsMore,
          new Follow(view.cut(), false));
    }
    overdueCut = waiters.element().cut;
    fetcher.later();
  }
}
