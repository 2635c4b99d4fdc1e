package io.gridfold.control.policy;

import io.gridfold.consensus.Consensus;
import io.gridfold.control.health.Absences;
import io.gridfold.control.health.LastHeartbeats;
import io.gridfold.control.health.Reach;
import io.gridfold.control.placement.Draft;
import io.gridfold.control.placement.Policy;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.LeaderMessage.Join;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.FeatureLevel;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.NodeInfo.Drain;
import io.gridfold.ledger.map.NodeInfo.Health;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Founds the cluster, registers each start, and marks nodes down, given up, back and gone. */
public final class Membership implements Policy {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  /**
   * A silent node stays in the map for this many times the give-up time. Once forgotten it starts
   * as a new node: nobody calls it, and it is no longer drained.
   */
  private static final int FORGET_GIVE_UPS = 10;

  private final Context context;
  private final LastHeartbeats heartbeats;
  private final Reach reach;
  private final Absences absences;
  private final Unheard unheard;
  private final Consensus consensus;
  private final Supplier<List<NodeId>> raftVoters;
  private final Map<NodeId, Join> joins = new LinkedHashMap<>();

  /** The joins of the nodes with which a ledger of one is about to grow. */
  private final Map<NodeId, Join> waitingSeeds = new LinkedHashMap<>();

  private long invitedAtNanos;

  public Membership(
      Context context,
      LastHeartbeats heartbeats,
      Reach reach,
      Absences absences,
      Consensus consensus,
      Supplier<List<NodeId>> raftVoters,
      Unheard unheard) {
    this.unheard = unheard;
    this.context = context;
    this.heartbeats = heartbeats;
    this.reach = reach;
    this.absences = absences;
    this.consensus = consensus;
    this.raftVoters = raftVoters;
    invitedAtNanos = context.nowNanos();
  }

  /** The nodes that the map or the Raft group still counts on. */
  public static Set<NodeId> onDuty(ClusterMap map, List<NodeId> raftVoters) {
    var nodes = new HashSet<>(raftVoters);
    map.header().voters().groups().forEach(nodes::addAll);
    map.streams().forEach(stream -> nodes.addAll(stream.replicas()));
    map.nodes().stream()
        .map(NodeInfo::id)
        .filter(node -> map.tiles().countOn(node) > 0)
        .forEach(nodes::add);
    return nodes;
  }

  public void onJoin(Join join) {
    NodeId node = join.node().id();
    if (raftVoters.get().size() > 1 || node.equals(context.self())) {
      joins.put(node, join);
    } else if (consensus.seeds().contains(node)) {
      waitingSeeds.put(node, join);
    }
  }

  @Override
  public void plan(Draft draft) {
    planNodes(draft);
    unheard.addTo(draft);
  }

  private void planNodes(Draft draft) {
    // In the same entry as any registration, so that a start learns of every change before it.
    draft.voters = draft.voters.withRaft(consensus.known());
    if (draft.clusterId == 0) {
      found(draft);
      return;
    }
    if (!admit(draft)) {
      return;
    }
    joins.values().removeIf(join -> !register(draft, join));
    addMissingVoters(draft);
    if (!joins.isEmpty()) {
      if (joins.get(context.self()) instanceof Join own && own.displaced()) {
        forgetAddresses(draft);
      }
      Machines.name(draft.map.nodes(), draft.nodes);
      joins.clear();
      return;
    }
    Set<NodeId> onDuty = null;
    for (NodeInfo node : draft.map.nodes()) {
      Health health = health(node);
      if (health != node.health()) {
        LOG.info(
            "node {} is {}",
            node.id(),
            health == Health.GIVEN_UP
                ? "given up; its data will be copied to other nodes, if there are any"
                : health.name().toLowerCase(Locale.ROOT));
        draft.nodes.add(node.with(node.incarnation(), health, node.drain()));
      } else if (heartbeats.silentNanos(node.id())
              > FORGET_GIVE_UPS * context.tuning().giveUpNanos()
          && reach.isConfirmedSilent(node.id())) {
        onDuty = onDuty != null ? onDuty : onDuty(draft.map, raftVoters.get());
        if (!onDuty.contains(node.id())
            && !standsForAThirdMachine(draft, node)
            && !standsForAThirdZone(draft, node)) {
          LOG.info("node {} holds nothing, and has left the cluster", node.id());
          draft.removedNodes.add(node.id());
        }
      }
    }
    inviteTheSilent(draft.map);
  }

  /** Without it the cluster would pass for one of two machines, and put two copies on one. */
  private static boolean standsForAThirdMachine(Draft draft, NodeInfo node) {
    return draft.map.isOnThreeMachines()
        && !draft.map.canSpare(
            node, other -> !other.draining() && !draft.removedNodes.contains(other.id()));
  }

  /** Only a drain may let writes be acknowledged within one zone. */
  private static boolean standsForAThirdZone(Draft draft, NodeInfo node) {
    return draft.map.spansThreeZones(_ -> true)
        && !draft.map.spansThreeZones(
            other -> !other.id().equals(node.id()) && !draft.removedNodes.contains(other.id()));
  }

  /** A node that starts knows only its founders or seeds, and those may all have left since. */
  private void inviteTheSilent(ClusterMap map) {
    if (context.nowNanos() - invitedAtNanos > context.tuning().downNanos()) {
      invitedAtNanos = context.nowNanos();
      map.nodes().stream()
          .filter(node -> !node.isUp())
          .forEach(node -> context.feed().invite(node.id()));
    }
  }

  private void found(Draft draft) {
    draft.clusterId = context.env().random().nextLong() | 1;
    draft.featureLevel = FeatureLevel.NEWEST;
    draft.voters = draft.voters.moved(raftVoters.get(), List.of(), draft.cut);
    addMissingVoters(draft);
  }

  /** Voters are in the map before they register, so that no data is placed on too few nodes. */
  private void addMissingVoters(Draft draft) {
    raftVoters.get().stream()
        .filter(id -> draft.map.node(id) == null)
        .filter(id -> draft.nodes.stream().noneMatch(node -> node.id().equals(id)))
        .forEach(id ->
            draft.nodes.add(
                new NodeInfo(
                    id, "", "", id.name(), "", 1, 0, 0, Health.DOWN, false, false, null, 0, null)));
  }

  /**
   * Whether this entry may register starts and judge nodes. A ledger of one has no workers, since
   * an old folder of its founder would give them a second history. If an earlier release left it
   * some, not even the founder serves until the ledger has grown.
   */
  private boolean admit(Draft draft) {
    if (raftVoters.get().size() == 1) {
      return draft.map.nodes().size() == 1;
    }
    waitingSeeds.forEach(joins::putIfAbsent);
    waitingSeeds.clear();
    return true;
  }

  private boolean register(Draft draft, Join join) {
    NodeInfo node = join.node();
    NodeInfo before = draft.map.node(node.id());
    if (before != null && before.incarnation() > join.seenCut()) {
      return false;
    }
    if (before != null && before.bootNonce() == node.bootNonce()) {
      return before.lacksDetailsOf(node)
          && draft.nodes.add(node.with(before.incarnation(), before.health(), before.drain()));
    }
    draft.nodes.add(node.with(draft.cut, Health.UP, before == null ? Drain.NONE : before.drain()));
    heartbeats.heard(node.id());
    // What it synced for these in its last life may be gone, so no more of it may be committed.
    draft.map.streams().stream()
        .filter(stream -> stream.open() && stream.replicas().contains(node.id()))
        .forEach(draft::close);
    return true;
  }

  /**
   * The cluster runs at new addresses. It may be a copy, so the old ones must never be dialled. A
   * node that is still in touch gives its own again.
   */
  private void forgetAddresses(Draft draft) {
    draft.map.nodes().stream()
        .filter(node -> !joins.containsKey(node.id()) && !node.address().isEmpty())
        .forEach(node -> draft.nodes.add(node.at("", "")));
  }

  private Health health(NodeInfo node) {
    long silent = heartbeats.silentNanos(node.id());
    if (silent > context.tuning().giveUpNanos()) {
      return Health.GIVEN_UP;
    }
    if (silent > context.tuning().downNanos()) {
      // This leader has listened for a while itself, and the rest of the count outlives its term.
      if (heartbeats.keepsCrashing(node.id())
          || absences.silentNanos(node.id()) > context.tuning().giveUpNanos()) {
        return Health.GIVEN_UP;
      }
      return node.isUp() ? Health.DOWN : node.health();
    }
    return heartbeats.last(node.id()) != null ? Health.UP : node.health();
  }
}
