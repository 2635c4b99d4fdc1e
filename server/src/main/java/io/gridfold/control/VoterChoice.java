package io.gridfold.control;

import io.gridfold.consensus.Group;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.ClusterMap;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the one node to add to the ledger's voters, to swap for one of them, or to drop. With one
 * change at a time, a swap leaves them on three machines. It lives for one plan.
 */
final class VoterChoice {
  /**
   * Voters that are not given up come first, then three machines, then voters that are not
   * draining, then two machines, then disks with room, then zones. So a draining node keeps a vote
   * that nobody else can take.
   */
  private final Comparator<List<NodeInfo>> byWorth =
      Comparator.<List<NodeInfo>>comparingLong(set -> living(set).count())
          .thenComparing(set -> span(set, NodeInfo::machine) == Placement.COPIES)
          .thenComparingLong(set -> living(set).filter(node -> !node.draining()).count())
          .thenComparingLong(set -> span(set, NodeInfo::machine))
          .thenComparingLong(set -> living(set).filter(this::hasRoom).count())
          .thenComparingLong(set -> span(set, NodeInfo::zone));

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Predicate<NodeId> isLongGone;
  private final Reach reach;
  private final Group group;
  private final Placement placement;

  VoterChoice(
      Context context,
      LastHeartbeats heartbeats,
      Predicate<NodeId> isLongGone,
      Reach reach,
      Group group) {
    this.context = context;
    this.heartbeats = heartbeats;
    this.isLongGone = isLongGone;
    this.reach = reach;
    this.group = group;
    placement = new Placement(context, heartbeats);
  }

  /** The best voters within one change, which are the present ones unless a change gains. */
  List<NodeId> next() {
    List<NodeInfo> voters = group.voters().stream().map(this::asVoter).toList();
    List<NodeInfo> candidates = candidates();
    List<NodeInfo> best = voters;
    for (List<NodeInfo> stayers : waysToMakeRoom(voters)) {
      for (NodeInfo candidate : candidates) {
        var set = new ArrayList<>(stayers);
        set.add(candidate);
        if (mayJoin(candidate, stayers)
            && byWorth.compare(set, best) > 0
            && (voters.size() != 2
                || reach.mayBeThird(candidate.id(), group.has(candidate.id())))) {
          best = set;
        }
      }
    }
    for (List<NodeInfo> stayers : waysToMakeRoom(voters)) {
      if (isLeftToTwo(voters, stayers)
          && candidates.stream().noneMatch(candidate -> mayJoin(candidate, stayers))
          && isAllHeldTwice()) {
        best = stayers;
      }
    }
    return best.stream().map(NodeInfo::id).toList();
  }

  /**
   * A full disk or a crash loop keeps a voter out of Raft, so one of three is then as good as given
   * up.
   */
  private NodeInfo asVoter(NodeId id) {
    NodeInfo node = placement.info(id);
    return group.voters().size() == Placement.COPIES
            && ((heartbeats.isFull(id) && heartbeats.lacksItsShare(id))
                || heartbeats.keepsCrashing(id))
            && !id.equals(context.self())
        ? node.with(node.incarnation(), NodeInfo.Health.GIVEN_UP, node.drain())
        : node;
  }

  /**
   * Whether the third voter has long been silent to both of the others. Those then decide alone
   * anyway, and once it is dropped, either can restart without waiting to hear from it.
   */
  private boolean isLeftToTwo(List<NodeInfo> voters, List<NodeInfo> stayers) {
    return voters.size() == Placement.COPIES
        && voters.stream()
            .anyMatch(voter -> !stayers.contains(voter) && isLongGone.test(voter.id()));
  }

  /**
   * Whether the nodes that are up could lose any one machine's disks, and still have every
   * acknowledged reading. Until then the absent voter may be needed, so it keeps its vote.
   */
  private boolean isAllHeldTwice() {
    ClusterMap map = context.map();
    return map.streams().stream().allMatch(stream -> isTwice(stream.replicas(), this::isWhole))
        && map.tiles().stream()
            .filter(tile -> !tile.isPlanned())
            .allMatch(tile -> isTwice(tile.replicas(), node -> heartbeats.holds(node, tile)));
  }

  private boolean hasRoom(NodeInfo node) {
    return !heartbeats.isFull(node.id());
  }

  private boolean isWhole(NodeId node) {
    return context.map().isUp(node)
        && heartbeats.last(node) instanceof Heartbeat beat
        && beat.whole();
  }

  private boolean isTwice(List<NodeId> replicas, Predicate<NodeId> holds) {
    List<NodeId> holders = replicas.stream().filter(holds).toList();
    return holders.size() >= 2 && context.map().isSpread(holders);
  }

  /** A learner comes first, so that it is not dropped for an equal, and then the least busy. */
  private List<NodeInfo> candidates() {
    return context.map().nodes().stream()
        .filter(node -> placement.isFit(node))
        .filter(node -> !group.voters().contains(node.id()))
        .sorted(
            Comparator.comparing((NodeInfo node) -> !group.has(node.id()))
                .thenComparingDouble(node -> placement.load(node.id(), Placement.Measure.STREAMS)))
        .toList();
  }

  /** The voters that would stay, who must all be up. Where it is all the same, the leader does. */
  private List<List<NodeInfo>> waysToMakeRoom(List<NodeInfo> voters) {
    Stream<List<NodeInfo>> ways =
        voters.size() < Placement.COPIES
            ? Stream.of(voters)
            : voters.stream()
                .sorted(Comparator.comparing(leaver -> leaver.id().equals(context.self())))
                .map(leaver -> voters.stream().filter(voter -> !voter.equals(leaver)).toList());
    return ways.filter(stayers -> stayers.stream().allMatch(NodeInfo::isUp)).toList();
  }

  private boolean mayJoin(NodeInfo candidate, List<NodeInfo> stayers) {
    return context.map().mayVoteBeside(candidate, stayers.stream().map(NodeInfo::id).toList());
  }

  private static Stream<NodeInfo> living(List<NodeInfo> set) {
    return set.stream().filter(node -> node.health() != NodeInfo.Health.GIVEN_UP);
  }

  private static long span(List<NodeInfo> set, Function<NodeInfo, String> place) {
    return living(set).map(place).distinct().count();
  }
}
