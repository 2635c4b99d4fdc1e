package io.gridfold.control;

import io.gridfold.api.CertificateWarnings;
import io.gridfold.api.Refusal;
import io.gridfold.control.health.ControlMessage.AskReach;
import io.gridfold.control.health.ControlMessage.AskTurn;
import io.gridfold.control.health.ControlMessage.TellReach;
import io.gridfold.control.health.ControlMessage.TellTurn;
import io.gridfold.control.health.Heartbeat;
import io.gridfold.control.health.HeartbeatPoll;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.health.Reach;
import io.gridfold.control.policy.Membership;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Voters;
import io.gridfold.peer.Peers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what speaks against stopping one node. Without it, every reading must have two checked
 * copies and the ledger a majority that every node reaches, and no other node may be at fault. Each
 * is asked anew, since the leader's heartbeats still show a node that has just stopped. Owned by
 * the main loop.
 */
final class StopCheck {
  private static final int NAMED_NODES = 10;

  private final Context context;
  private final NodeId leaver;
  private final CompletableFuture<List<String>> done;
  private final LastHeartbeats heartbeats;
  private final long startedAtNanos;

  /** The voters that have answered each node's pings. */
  private final Map<NodeId, Set<NodeId>> reached = new HashMap<>();

  private int awaited;

  /** The leaver's process that has answered. One that has not may be over already. */
  private long leaversStart = StopTurns.ANY_START;

  /** {@code done} gets a sentence for each obstacle. */
  StopCheck(Context context, NodeId leaver, CompletableFuture<List<String>> done) {
    this.context = context;
    this.leaver = leaver;
    this.done = done;
    heartbeats = new LastHeartbeats(context);
    startedAtNanos = context.nowNanos();
  }

  void start() {
    context
        .loop()
        .schedule(
            Tuning.REQUEST_NANOS,
            () ->
                refuse(
                    Refusal.Reason.UNAVAILABLE,
                    "this node reaches no majority of the ledger's members, so stop no node"));
    context.freshness().fresh(_ -> askAll());
  }

  private void askAll() {
    if (context.map().node(leaver) == null) {
      refuse(Refusal.Reason.NOT_FOUND, "there is no node named " + leaver);
      return;
    }
    var asked = others().stream().filter(NodeInfo::isUp).toList();
    awaited = asked.size();
    if (context.map().isUp(leaver)) {
      new HeartbeatPoll(context)
          .ask(leaver, beat -> leaversStart = beat == null ? leaversStart : beat.incarnation());
    }
    asked.forEach(node -> new HeartbeatPoll(context).ask(node.id(), this::onAnswer));
    probe(asked.stream().map(NodeInfo::id).toList());
  }

  /** A node tells of its earlier pings, so each is asked until it reaches enough or time is up. */
  private void probe(List<NodeId> asked) {
    var unsure = asked.stream().filter(node -> !reachesMajority(node)).toList();
    if (awaited == 0
        && (unsure.isEmpty()
            || ledgersObstacle() != null
            || context.nowNanos() - startedAtNanos > HeartbeatPoll.ANSWER_NANOS)) {
      context.freshness().fresh(_ -> judge());
      return;
    }
    var ask = new AskReach(context.map().header().voters().current(), context.nowNanos());
    unsure.forEach(node -> context.send(node, ask));
    long pauseNanos = Math.min(Reach.latelyNanos(context), HeartbeatPoll.ANSWER_NANOS) / 5;
    context.loop().schedule(pauseNanos, () -> probe(asked));
  }

  /** A node that has been given a yes may be about to stop, though it answers now or soon will. */
  private void judge() {
    List<String> obstacles = obstacles();
    if (obstacles.isEmpty()
        && context.map().node(leaver) instanceof NodeInfo info
        && context.view().leader() instanceof NodeId leader) {
      // The leader comes first, so that two questions do not split the voters.
      var voters =
          Stream.concat(Stream.of(leader), context.map().header().voters().current().stream());
      askTurn(
          voters.distinct().filter(context.map()::isUp).toList(),
          leaversStart == info.incarnation() ? leaversStart : StopTurns.ANY_START);
    } else {
      done.complete(obstacles);
    }
  }

  /** Each voter must give the turn, so it lasts for as long as any of them runs. */
  private void askTurn(List<NodeId> voters, long incarnation) {
    if (voters.isEmpty()) {
      // The last turn may have ended with a restart since the others answered.
      context.freshness().fresh(_ -> done.complete(obstacles()));
      return;
    }
    NodeId voter = voters.getFirst();
    context
        .peers()
        .call(
            voter,
            call -> new AskTurn(call, leaver, incarnation),
            TellTurn.class,
            Tuning.SECONDS,
            Peers.GiveUp.AT_TIMEOUT,
            turn -> {
              if (turn == null ? voter.equals(leaver) : turn.node().equals(leaver)) {
                askTurn(voters.subList(1, voters.size()), incarnation);
              } else {
                done.complete(
                    List.of(
                        turn == null
                            ? "Node " + voter + " does not answer."
                            : "It is the turn of node %s, which has %d seconds to stop after each yes."
                                .formatted(turn.node(), StopTurns.TURN_SECONDS)));
              }
            });
  }

  void onTellReach(NodeId node, TellReach tell) {
    if (tell.askedAtNanos() - startedAtNanos >= 0) {
      reached.computeIfAbsent(node, _ -> new HashSet<>()).addAll(tell.nodes());
    }
  }

  boolean isDone() {
    return done.isDone();
  }

  private boolean reachesMajority(NodeId node) {
    List<NodeId> voters = context.map().header().voters().current();
    Set<NodeId> answering = reached.getOrDefault(node, Set.of());
    return voters.stream()
            .filter(
                voter -> voter.equals(node) || (answering.contains(voter) && !voter.equals(leaver)))
            .count()
        >= Voters.majority(voters.size());
  }

  private void onAnswer(@Nullable Heartbeat answer) {
    if (answer != null) {
      heartbeats.take(answer);
    }
    awaited--;
  }

  private List<String> obstacles() {
    ClusterMap map = context.map();
    var obstacles = new ArrayList<String>();
    Set<NodeId> onDuty = Membership.onDuty(map, List.of());
    for (NodeInfo node : others()) {
      if ((onDuty.contains(node.id()) || !node.draining())
          && node.health() != NodeInfo.Health.GIVEN_UP
          && obstacles.size() < NAMED_NODES
          && fault(node.id()) instanceof String fault) {
        obstacles.add("Node " + node.id() + " " + fault + ".");
      }
    }
    if (ledgersObstacle() instanceof String obstacle) {
      obstacles.add(obstacle);
    } else {
      others().stream()
          .map(NodeInfo::id)
          .filter(node -> isSound(node) && !reachesMajority(node))
          .limit(NAMED_NODES)
          .forEach(node ->
              obstacles.add("Node " + node + " would reach no majority of the ledger's members."));
    }
    long thin =
        map.tiles().stream()
            .filter(tile ->
                !hasTwoCopies(tile.replicas(), node -> heartbeats.held(node, tile))
                    && !tile.isPlanned())
            .count();
    if (thin > 0) {
      obstacles.add(
          "%d of %d tiles would not have two checked copies."
              .formatted(thin, map.tiles().size() - map.plannedTiles().size()));
    }
    if (!map.gaps().missing().isEmpty()
        || !map.streams().stream().allMatch(stream -> hasTwoCopies(stream.replicas(), _ -> true))) {
      obstacles.add("Some of the intake buffer would not have two copies.");
    }
    return obstacles;
  }

  private @Nullable String ledgersObstacle() {
    Voters voters = context.map().header().voters();
    if (!voters.next().isEmpty()
        || voters.raft() == null
        || !Set.copyOf(voters.raft().voters()).equals(Set.copyOf(voters.current()))) {
      return "The ledger's members are changing.";
    }
    if (voters.current().stream().filter(this::isSound).count()
        < Voters.majority(voters.current().size())) {
      return "The ledger would have no majority of sound members.";
    }
    return context.freshness().canCommit() ? null : "The ledger has no leader.";
  }

  private boolean hasTwoCopies(List<NodeId> replicas, Predicate<NodeId> holds) {
    var copies =
        context.map().dependable(replicas).stream().filter(this::isSound).filter(holds).toList();
    return copies.size() >= 2 && context.map().isSpread(copies);
  }

  /** The leaver is not asked, and so never is. */
  private boolean isSound(NodeId node) {
    return fault(node) == null;
  }

  private @Nullable String fault(NodeId node) {
    if (!(heartbeats.last(node) instanceof Heartbeat beat)) {
      return "does not answer";
    }
    if (beat.warnings().contains(StopTurns.stoppingWarning(node))) {
      return "is stopping";
    }
    if (heartbeats.isFull(node)) {
      return "has a full disk";
    }
    if (beat.warnings().contains(Isolation.hungWarning(node))) {
      return "has a disk that stands still";
    }
    if (!CertificateWarnings.nodesIn(beat.warnings()).isEmpty()) {
      return "has a certificate that is not valid, so a node that restarts could not reach it";
    }
    if (!beat.ready() || !beat.whole()) {
      return "is catching up";
    }
    return beat.holdings().unchecked() > 0 ? "is still checking its files" : null;
  }

  private List<NodeInfo> others() {
    return context.map().nodes().stream().filter(node -> !node.id().equals(leaver)).toList();
  }

  private void refuse(Refusal.Reason reason, String why) {
    done.completeExceptionally(new Refusal(reason, why));
  }
}
