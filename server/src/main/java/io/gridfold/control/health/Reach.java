package io.gridfold.control.health;

import io.gridfold.control.health.ControlMessage.AskReach;
import io.gridfold.control.health.ControlMessage.TellReach;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.peer.PeerMessage.Ping;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells a node's silence from the leader's own deafness. While some nodes send no heartbeats, every
 * voter pings them. If another voter reaches one that the leader does not, that node is neither
 * dropped nor forgotten. If that lasts for the same node, the voters ping all the nodes, and the
 * lead goes to one that misses fewer, so it never goes round in a circle. It lives for one term.
 * Owned by the main loop.
 */
public final class Reach {
  private record Account(Set<NodeId> reached, long atNanos, long tookNanos) {}

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Map<NodeId, Account> accounts = new LinkedHashMap<>();

  /** The nodes in question, and since when. */
  private final Map<NodeId, Long> silentSinceNanos = new HashMap<>();

  /** Those of them that do not answer this node's pings. */
  private final Set<NodeId> missed = new HashSet<>();

  /** Those of these that another voter reaches, and since when. */
  private final Map<NodeId, Long> disputedSinceNanos = new HashMap<>();

  /** The nodes that a pair would take as its third, and since when. */
  private final Map<NodeId, Long> wantedSinceNanos = new LinkedHashMap<>();

  private long watchedNanos;
  private long askedAtNanos;

  public Reach(Context context, LastHeartbeats heartbeats) {
    this.context = context;
    this.heartbeats = heartbeats;
  }

  /** Pings the nodes, and gives those that have answered an earlier ping lately. */
  public static List<NodeId> test(Context context, List<NodeId> nodes) {
    nodes.forEach(node -> context.send(node, new Ping()));
    return nodes.stream()
        .filter(node -> context.peers().hasAnsweredWithin(node, latelyNanos(context)))
        .toList();
  }

  /** Two periods of the slowest heartbeat. */
  public static long latelyNanos(Context context) {
    return context.tuning().downNanos() / 3;
  }

  public void onTell(NodeId voter, TellReach tell) {
    accounts.put(
        voter,
        new Account(
            Set.copyOf(tell.nodes()), watchedNanos, context.nowNanos() - tell.askedAtNanos()));
  }

  /** Lets time pass, and gives the voter that should lead instead, if there is one. */
  public @Nullable NodeId advance(long nanos, List<NodeId> voters) {
    watchedNanos += nanos;
    if (watchedNanos - askedAtNanos < latelyNanos(context) / 5) {
      return null;
    }
    long lastAskedAtNanos = askedAtNanos;
    askedAtNanos = watchedNanos;
    accounts.keySet().retainAll(voters);
    accounts.values().removeIf(account -> watchedNanos - account.atNanos > patienceNanos());
    List<NodeId> all = context.map().nodes().stream().map(NodeInfo::id).toList();
    List<NodeId> silent = all.stream().filter(this::isSilent).toList();
    silentSinceNanos.keySet().retainAll(Set.copyOf(silent));
    silent.forEach(node -> silentSinceNanos.putIfAbsent(node, watchedNanos));
    missed.clear();
    missed.addAll(silent);
    test(context, silent).forEach(missed::remove);

    // Among a thousand busy nodes some are always late, but not the same ones.
    var disputed = missed.stream().filter(this::isReachedByAnother).collect(Collectors.toSet());
    disputedSinceNanos.keySet().retainAll(disputed);
    disputed.forEach(node -> disputedSinceNanos.putIfAbsent(node, lastAskedAtNanos));
    long disputedNanos =
        watchedNanos - disputedSinceNanos.values().stream().min(Long::compare).orElse(watchedNanos);
    boolean asksAll = disputedNanos > patienceNanos() / 2;
    wantedSinceNanos.keySet().retainAll(voters.size() == 2 ? Set.copyOf(all) : Set.of());
    List<NodeId> inQuestion =
        Stream.concat(silent.stream(), wantedSinceNanos.keySet().stream()).distinct().toList();
    for (NodeId voter : voters) {
      if ((!missed.isEmpty() || !wantedSinceNanos.isEmpty()) && !voter.equals(context.self())) {
        context.send(voter, new AskReach(asksAll ? all : inQuestion, context.nowNanos()));
      }
    }
    return disputedNanos > patienceNanos() ? heir(all.size() - missed.size()) : null;
  }

  /** Whether the other voters have had time to speak for a silent node, and none has. */
  public boolean isConfirmedSilent(NodeId node) {
    return silentSinceNanos.get(node) instanceof Long since
        && watchedNanos - since > patienceNanos()
        && !(missed.contains(node) && isReachedByAnother(node));
  }

  /**
   * Whether the other of a pair reaches a node that is to be their third. One that it does not
   * could never vote, and yet a member that restarts would wait for it. Ask again until it does. A
   * learner is given time.
   */
  public boolean mayBeThird(NodeId node, boolean isLearner) {
    long sinceNanos = wantedSinceNanos.computeIfAbsent(node, _ -> watchedNanos);
    return isReachedByAnother(node) || (isLearner && watchedNanos - sinceNanos <= patienceNanos());
  }

  private boolean isSilent(NodeId node) {
    return !node.equals(context.self())
        && (!context.map().isUp(node) || heartbeats.silentNanos(node) > latelyNanos(context));
  }

  private boolean isReachedByAnother(NodeId node) {
    return accounts.values().stream().anyMatch(account -> account.reached.contains(node));
  }

  /** The voter that reaches the most nodes, if those are more than this one's, and is not slow. */
  private @Nullable NodeId heir(int ownCount) {
    NodeId best = null;
    int most = ownCount;
    for (var entry : accounts.entrySet()) {
      if (entry.getValue().reached.size() > most && !isSlow(entry.getValue())) {
        best = entry.getKey();
        most = entry.getValue().reached.size();
      }
    }
    // A hand-over that fails holds cuts up, so the next attempt waits as long again.
    if (best != null) {
      disputedSinceNanos.clear();
    }
    return best;
  }

  /** As the leader, it would hold up every write, and soon hand the lead back. */
  private boolean isSlow(Account voter) {
    return accounts.values().stream()
        .anyMatch(
            other -> SlowLeader.isFarSlower(voter.tookNanos, other.tookNanos, context.tuning()));
  }

  /** A node that comes back is not heard by all in the same moment. */
  private long patienceNanos() {
    return context.tuning().downNanos() / 2;
  }
}
