package io.gridfold.peer;

import io.gridfold.env.Env;
import io.gridfold.env.Loop;
import io.gridfold.env.Message;
import io.gridfold.env.Network;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.peer.PeerMessage.Ping;
import io.gridfold.peer.PeerMessage.Pong;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This node's own, quick opinion of which peers answer. A peer that keeps us waiting is probed, and
 * is silent from shortly after that until anything arrives from it. A slow peer still answers
 * probes, and one that answers them late gets a longer {@link ProbeTimeout}, so load alone does not
 * make work be done twice. One that the network reports as disconnected is silent at once. Owned by
 * the main loop.
 */
public final class Peers {
  /**
   * How long a reply may take before its sender is probed, and on a quiet network, a probe before
   * it is silent.
   */
  public static final long PROBE_AFTER_NANOS = Tuning.HEDGE_NANOS / 2;

  private static final long PROBE_AGAIN_NANOS = 250 * Tuning.MILLIS;
  private static final long DEAF_NANOS = 2 * ProbeTimeout.MOST_NANOS;
  private static final long FORGET_NANOS = 60 * Tuning.SECONDS;

  /** When a call ends without a reply. */
  public enum GiveUp {
    AT_TIMEOUT,
    WHEN_SILENT
  }

  final RetryBudget budget;
  private final NodeId self;
  private final Loop loop;
  private final Network network;
  private final Map<NodeId, Long> probedAtNanos = new LinkedHashMap<>();

  /** The same, but only a probe's own answer ends the wait. */
  private final Map<NodeId, Long> unheardSinceNanos = new LinkedHashMap<>();

  private final Map<NodeId, Long> answeredAtNanos = new HashMap<>();

  /** Those of the probed nodes that the network has failed to connect to. */
  private final Set<NodeId> disconnected = new HashSet<>();

  private final Set<NodeId> starting = new HashSet<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private final ProbeTimeout timeout = new ProbeTimeout(PROBE_AFTER_NANOS);
  private final ReplyTimes times = new ReplyTimes();
  private final Pacer prober;
  private final Calls calls;
  private long nextId;
  private boolean wasReady;

  public Peers(NodeId self, Env env) {
    this.self = self;
    this.loop = env.loop();
    this.network = env.network();
    this.nextId = env.random().nextLong() >>> 2;
    this.prober = new Pacer(loop, () -> PROBE_AGAIN_NANOS, this::probeAgain);
    this.budget = new RetryBudget(loop.nanoTime());
    this.calls = new Calls(loop, this);
  }

  public NodeId self() {
    return self;
  }

  /** A number that this start has not used, and that an earlier start almost surely did not. */
  public long newId() {
    return ++nextId;
  }

  /** Any thread may send. */
  public void send(NodeId to, Message message) {
    network.send(to, message);
  }

  /** Sends a request, and gives its reply, or null if there is none in time. */
  public <R extends Reply> void call(
      NodeId to,
      LongFunction<Message> request,
      Class<R> replyType,
      long timeoutNanos,
      GiveUp giveUp,
      Consumer<@Nullable R> done) {
    long id = newId();
    send(to, request.apply(id));
    calls.await(
        id,
        to,
        timeoutNanos,
        giveUp,
        reply -> done.accept(reply == null ? null : replyType.cast(reply)));
  }

  public void heard(NodeId from) {
    if (probedAtNanos.remove(from) instanceof Long since && !disconnected.remove(from)) {
      timeout.onAnswer(from, loop.nanoTime() - since, loop.nanoTime());
    }
  }

  /** Takes what {@link Network#onDisconnected} reports. */
  public void disconnected(NodeId node) {
    if (disconnected.add(node)) {
      // Its next process speaks before the map shows the restart.
      onRestart(node);
      probedAtNanos.putIfAbsent(node, loop.nanoTime());
      prober.later();
      listeners.forEach(Runnable::run);
    }
  }

  /**
   * The listener runs whenever another node has become {@linkplain #isDisconnected disconnected}.
   */
  public void onDisconnected(Runnable listener) {
    listeners.add(listener);
  }

  /** Whether what was sent to the node is lost, so that waiting for it is of no use. */
  public boolean isDisconnected(NodeId node) {
    return disconnected.contains(node);
  }

  /** From now on this node tells its peers that it has started. */
  public void onReady() {
    wasReady = true;
  }

  /** The node counts as starting until it answers a probe otherwise. */
  public void onRestart(NodeId node) {
    starting.add(node);
  }

  /** Whether the node has not been ready since its start. If so, it is asked again now and then. */
  public boolean isStarting(NodeId node) {
    if (node.equals(self)) {
      return !wasReady;
    }
    if (starting.contains(node) && !hasAnsweredWithin(node, PROBE_AGAIN_NANOS)) {
      probe(node);
    }
    return starting.contains(node);
  }

  /** Whether another node's last answer to a probe says so. If not, it is asked now and then. */
  public boolean hasSaidReady(NodeId node) {
    if (!answeredAtNanos.containsKey(node)) {
      probe(node);
      return false;
    }
    return !isStarting(node);
  }

  public void stopProbing(Predicate<NodeId> which) {
    probedAtNanos.keySet().removeIf(which);
    unheardSinceNanos.keySet().removeIf(which);
    answeredAtNanos.keySet().removeIf(which);
    disconnected.removeIf(which);
    starting.removeIf(which);
  }

  public void receive(NodeId from, PeerMessage message) {
    if (message instanceof Ping) {
      send(from, new Pong(!wasReady));
      return;
    }
    if (message instanceof Pong pong && pong.starting()) {
      starting.add(from);
    } else {
      starting.remove(from);
    }
    answeredAtNanos.put(from, loop.nanoTime());
    if (unheardSinceNanos.remove(from) instanceof Long since) {
      onReplyTook(from, loop.nanoTime() - since);
    }
    if (probedAtNanos.isEmpty() && unheardSinceNanos.isEmpty()) {
      prober.callOff();
    }
  }

  /**
   * Whether the node has answered a ping within this time, so the way is open in both directions.
   */
  public boolean hasAnsweredWithin(NodeId node, long nanos) {
    return answeredAtNanos.get(node) instanceof Long at && loop.nanoTime() - at <= nanos;
  }

  public void receive(Reply reply) {
    calls.onReply(reply);
  }

  public void probe(NodeId node) {
    if (!node.equals(self)
        && !timeout.isResting(node, loop.nanoTime())
        && probedAtNanos.putIfAbsent(node, loop.nanoTime()) == null) {
      unheardSinceNanos.putIfAbsent(node, loop.nanoTime());
      send(node, new Ping());
      prober.later();
    }
  }

  /** Takes the time of a small request that was sent only once. Probes are timed here. */
  public void onReplyTook(NodeId node, long nanos) {
    times.onReply(node, nanos, loop.nanoTime());
  }

  /** How long the node's replies to small requests usually take. 0 for this node. */
  public long meanReplyNanos(NodeId node) {
    return node.equals(self) ? 0 : times.meanNanos(node);
  }

  /** The quickest of its recent replies, which tells its distance and not its load. */
  public long distanceNanos(NodeId node) {
    return node.equals(self) ? 0 : times.leastNanos(node);
  }

  /** Probes a node that is passed over for its times, once they are old, so that it can recover. */
  public void timeAgain(NodeId node) {
    if (times.wasTimedBefore(node, loop.nanoTime() - PROBE_AGAIN_NANOS)) {
      probe(node);
    }
  }

  /** After how long a small request to the node is later than usual. */
  public long lateAfterNanos(NodeId node) {
    return Tuning.HEDGE_NANOS + times.usualNanos(node);
  }

  long nowNanos() {
    return loop.nanoTime();
  }

  public boolean isSilent(NodeId node) {
    long nanos = silentNanos(node);
    return isDisconnected(node)
        || (nanos > PROBE_AFTER_NANOS && nanos > timeout.nanos(node, loop.nanoTime()));
  }

  /** Whether the node is silent, or talks but has long failed to hear this one. */
  public boolean isOutOfReach(NodeId node) {
    return isSilent(node)
        || (unheardSinceNanos.get(node) instanceof Long since
            && loop.nanoTime() - since > DEAF_NANOS);
  }

  /** How long a probe of the node has gone unanswered. */
  public long silentNanos(NodeId node) {
    Long since = probedAtNanos.get(node);
    return since == null ? 0 : loop.nanoTime() - since;
  }

  /** The nodes from the given place on, round the list, with the silent ones last. */
  public List<NodeId> inTurn(List<NodeId> nodes, int first) {
    var ordered = new ArrayList<>(nodes);
    Collections.rotate(ordered, ordered.isEmpty() ? 0 : -Math.floorMod(first, ordered.size()));
    if (!probedAtNanos.isEmpty()) {
      var silent = ordered.stream().filter(this::isSilent).toList();
      ordered.removeAll(silent);
      ordered.addAll(silent);
    }
    return ordered;
  }

  private void probeAgain() {
    probedAtNanos.values().removeIf(since -> loop.nanoTime() - since > FORGET_NANOS);
    unheardSinceNanos.values().removeIf(since -> loop.nanoTime() - since > FORGET_NANOS);
    disconnected.retainAll(probedAtNanos.keySet());
    var awaited = new LinkedHashSet<>(probedAtNanos.keySet());
    awaited.addAll(unheardSinceNanos.keySet());
    for (NodeId node : awaited) {
      send(node, new Ping());
      prober.later();
    }
  }
}
