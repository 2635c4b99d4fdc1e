package io.gridfold.control.policy;

import io.gridfold.consensus.Group;
import io.gridfold.control.health.Heartbeat;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.health.Reach;
import io.gridfold.control.placement.Placement;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Voters;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Chooses the next change of the ledger's voters: to swap one, to go between two and three, or
 * between three and five. Five that have lost two become three, and then five again if they can. It
 * lives for one plan.
 */
final class VoterChoice {
  private static final int FEW = 3;
  private static final int MANY = 5;

  /**
   * Voters that are not lost come first, then three machines, then no voter that is draining, then
   * two machines, then no exhausted disk, then no zone with a majority, then five voters, then
   * disks with room, then zones. So a draining node keeps a vote that nobody else can take, and
   * machines in zones of three, one and one get three voters.
   */
  private final Comparator<List<NodeInfo>> byWorth =
      Comparator.comparingLong(VoterChoice::wholeness)
          .thenComparing(set -> span(set, NodeInfo::machine) >= FEW)
          .thenComparingLong(set -> -living(set).filter(NodeInfo::draining).count())
          .thenComparingLong(set -> Math.min(FEW, span(set, NodeInfo::machine)))
          .thenComparingLong(set -> -living(set).filter(this::isExhausted).count())
          .thenComparing(VoterChoice::outlivesAnyZone)
          .thenComparingInt(List::size)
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
    List<List<NodeInfo>> ways =
        Stream.concat(waysToMakeRoom(voters).stream(), withAFourth(voters, candidates)).toList();
    List<NodeInfo> unlike = voters.size() == 2 ? candidates : firstOfEachKind(candidates, ways);
    for (List<NodeInfo> stayers : ways) {
      for (NodeInfo candidate : unlike) {
        List<NodeInfo> set = with(stayers, candidate);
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
    for (List<NodeInfo> three : waysToShrink(voters)) {
      best = byWorth.compare(three, best) > 0 ? three : best;
    }
    return best.stream().map(NodeInfo::id).toList();
  }

  /** A long silence, a full disk or a crash loop makes a voter as good as given up. */
  private NodeInfo asVoter(NodeId id) {
    NodeInfo node = placement.info(id);
    return group.voters().size() >= FEW
            && (isLongGone.test(id) || isTooFull(node) || heartbeats.keepsCrashing(id))
            && !id.equals(context.self())
        ? node.with(node.incarnation(), NodeInfo.Health.GIVEN_UP, node.drain())
        : node;
  }

  /** A disk that is only down to its reserve still takes the log, so its zone keeps that vote. */
  private boolean isTooFull(NodeInfo voter) {
    return !hasRoom(voter)
        && heartbeats.lacksItsShare(voter.id())
        && (isExhausted(voter) || !context.map().spansThreeZones(_ -> true));
  }

  /**
   * Whether the third voter has long been silent to both of the others. Those then decide alone
   * anyway, and once it is dropped, either can restart without waiting to hear from it.
   */
  private boolean isLeftToTwo(List<NodeInfo> voters, List<NodeInfo> stayers) {
    return voters.size() == FEW
        && voters.stream()
            .anyMatch(voter -> !stayers.contains(voter) && isLongGone.test(voter.id()));
  }

  /**
   * Whether the nodes that are up could lose any one machine's disks, and still have every
   * acknowledged reading. Until then the absent voter may be needed, so it keeps its vote.
   */
  private boolean isAllHeldTwice() {
    ClusterMap map = context.map();
    return map.gaps().missing().isEmpty()
        && map.streams().stream().allMatch(stream -> isTwice(stream.replicas(), this::isWhole))
        && map.tiles().stream()
            .filter(tile -> !tile.isPlanned())
            .allMatch(tile -> isTwice(tile.replicas(), node -> heartbeats.holds(node, tile)));
  }

  private boolean hasRoom(NodeInfo node) {
    return !heartbeats.isFull(node.id());
  }

  /** Whether another program has taken its reserve too, so that its log will soon be full. */
  private boolean isExhausted(NodeInfo node) {
    return heartbeats.freeBytes(node.id()) < context.tuning().reserveBytes() / 256;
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

  /** Fit nodes differ in their worth only by the stayers whose machines and zones they share. */
  private static List<NodeInfo> firstOfEachKind(List<NodeInfo> nodes, List<List<NodeInfo>> ways) {
    record Kind(int machine, int zone) {}
    List<String> machines =
        ways.stream().flatMap(List::stream).map(NodeInfo::machine).distinct().toList();
    List<String> zones =
        ways.stream().flatMap(List::stream).map(NodeInfo::zone).distinct().toList();
    var firsts = new LinkedHashMap<Kind, NodeInfo>();
    for (NodeInfo node : nodes) {
      firsts.putIfAbsent(
          new Kind(machines.indexOf(node.machine()), zones.indexOf(node.zone())), node);
    }
    return List.copyOf(firsts.values());
  }

  /** The voters that would stay beside one newcomer, who must all be up. */
  private List<List<NodeInfo>> waysToMakeRoom(List<NodeInfo> voters) {
    return (voters.size() < FEW ? Stream.of(voters) : withoutOne(voters))
        .filter(
            stayers -> stayers.stream().allMatch(voter -> voter.isUp() || isOnlyFull(voter.id())))
        .toList();
  }

  /** One of two full voters must stay while the other is replaced. */
  private boolean isOnlyFull(NodeId voter) {
    return context.map().isUp(voter)
        && heartbeats.isFull(voter)
        && !heartbeats.keepsCrashing(voter);
  }

  /** Three voters and the first of two newcomers, from the zone that has the fewest of them. */
  private Stream<List<NodeInfo>> withAFourth(List<NodeInfo> voters, List<NodeInfo> candidates) {
    if (voters.size() != FEW || !areUp(voters)) {
      return Stream.empty();
    }
    return candidates.stream()
        .filter(candidate -> mayJoin(candidate, voters))
        .min(Comparator.comparingLong(candidate -> inZoneOf(candidate, voters)))
        .map(fourth -> with(voters, fourth))
        .stream();
  }

  private List<List<NodeInfo>> waysToShrink(List<NodeInfo> voters) {
    return voters.size() == MANY
        ? withoutOne(voters).flatMap(this::withoutOne).filter(VoterChoice::areUp).toList()
        : List.of();
  }

  /** Where it is all the same, the leader stays. */
  private Stream<List<NodeInfo>> withoutOne(List<NodeInfo> voters) {
    return voters.stream()
        .sorted(Comparator.comparing(leaver -> leaver.id().equals(context.self())))
        .map(leaver -> voters.stream().filter(voter -> !voter.equals(leaver)).toList());
  }

  private static List<NodeInfo> with(List<NodeInfo> set, NodeInfo node) {
    return Stream.concat(set.stream(), Stream.of(node)).toList();
  }

  private static boolean areUp(List<NodeInfo> set) {
    return set.stream().allMatch(NodeInfo::isUp);
  }

  /**
   * The living voters, up to three. Five are worth nothing unless they live on five machines: four
   * of five bear one more loss, as three of three do, and never two.
   */
  private static long wholeness(List<NodeInfo> set) {
    if (set.size() < MANY) {
      return living(set).count();
    }
    return span(set, NodeInfo::machine) == MANY ? FEW : 0;
  }

  private static boolean outlivesAnyZone(List<NodeInfo> set) {
    return set.stream().allMatch(node -> inZoneOf(node, set) < Voters.majority(set.size()));
  }

  private static long inZoneOf(NodeInfo node, List<NodeInfo> set) {
    return set.stream().filter(other -> other.zone().equals(node.zone())).count();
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
