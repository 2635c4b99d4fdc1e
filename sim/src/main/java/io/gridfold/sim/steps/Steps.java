package io.gridfold.sim.steps;

import io.gridfold.consensus.ConsensusMessage.RaftAppend;
import io.gridfold.consensus.ConsensusMessage.RaftHandOver;
import io.gridfold.consensus.Group;
import io.gridfold.consensus.RaftEntry;
import io.gridfold.env.Message;
import io.gridfold.env.NodeId;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Tile;
import io.gridfold.ledger.map.Voters;
import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells of each step that a cluster takes, the moment that it first shows: a change of Raft's
 * members as it is sent, a passing of the lead, and each cut that changes a node, the voters, or
 * where a tile is. The world owns it.
 */
final class Steps implements Member.Watcher {
  /** Hears of each change to a set of nodes that should span three machines. */
  interface Sets {
    void onChange(String what, List<NodeId> before, List<NodeId> after, ClusterMap map);
  }

  private static final String VOTERS = "Raft's voters";

  private final Consumer<String> onStep;
  private final Sets sets;
  private final Map<String, Object> facts = new HashMap<>();
  private final Map<String, List<NodeId>> lastSets = new HashMap<>();
  private @Nullable LedgerView newest;
  private long seenCut;
  private long groupIndex;

  private Steps(Consumer<String> onStep, Sets sets) {
    this.onStep = onStep;
    this.sets = sets;
  }

  /** Call it before any node has started. It takes the network's filter. */
  static Steps watch(Cluster cluster, Consumer<String> onStep, Sets sets) {
    var steps = new Steps(onStep, sets);
    cluster.watch(steps);
    cluster
        .world()
        .network()
        .setFilter((_, _, message) -> {
          steps.onSent(message);
          return true;
        });
    return steps;
  }

  /** Whether Raft and the rounds both have so many voters, and neither is changing them. */
  boolean areSettledAt(int count) {
    Voters voters = map().header().voters();
    return voters.next().isEmpty()
        && voters.current().size() == count
        && voters.raft() instanceof Group raft
        && raft.index() == groupIndex
        && raft.voters().size() == count
        && raft.learners().isEmpty();
  }

  /** The newest map that any node has. */
  ClusterMap map() {
    return Objects.requireNonNull(newest).map();
  }

  /** The voters that a leader last sent. */
  List<NodeId> raftVoters() {
    return Objects.requireNonNull(lastSets.get(VOTERS));
  }

  private void onSent(Message message) {
    if (message instanceof RaftHandOver handOver && isNew("lead", handOver.term())) {
      onStep.accept("the lead is passed on");
    } else if (message instanceof RaftAppend append) {
      for (RaftEntry entry : append.entries()) {
        if (entry.group() instanceof Group group && group.index() > groupIndex) {
          groupIndex = group.index();
          seeSet(VOTERS, group.voters());
          onStep.accept(group + " is sent");
        }
      }
    }
  }

  @Override
  public void onLedger(LedgerView view) {
    if (view.cut() <= seenCut) {
      return;
    }
    newest = view;
    boolean changed = view.map().changedAt() > seenCut;
    seenCut = view.cut();
    List<String> news = changed ? news(view.map()) : List.of();
    if (!news.isEmpty()) {
      onStep.accept(String.join(", ", news));
    }
  }

  private List<String> news(ClusterMap map) {
    var now = new ArrayList<Map.Entry<String, String>>();
    for (NodeInfo node : map.nodes()) {
      now.add(Map.entry(node.id().name(), node.health() + (node.draining() ? " draining" : "")));
    }
    Voters voters = map.header().voters();
    now.add(Map.entry("voters", voters.groups().toString()));
    seeSet("the voters", voters.current());
    lastSets.putIfAbsent(VOTERS, voters.current());
    for (Tile tile : map.tiles()) {
      String name = "tile " + tile.id();
      String where = tile.replicas() + " + " + tile.incoming();
      facts.putIfAbsent(name, where);
      now.add(Map.entry(name, where));
      seeSet(name, tile.replicas());
    }
    return now.stream()
        .filter(fact -> isNew(fact.getKey(), fact.getValue()))
        .map(fact -> fact.getKey() + " " + fact.getValue())
        .toList();
  }

  private boolean isNew(String name, Object value) {
    return !value.equals(facts.put(name, value));
  }

  private void seeSet(String what, List<NodeId> now) {
    if (lastSets.put(what, now) instanceof List<NodeId> before && !before.equals(now)) {
      sets.onChange(what, before, now, map());
    }
  }
}
