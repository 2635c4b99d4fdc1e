package io.gridfold.ledger;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.cut.LedgerView;
import io.gridfold.ledger.map.ClusterMap;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.ledger.map.Voters;
import io.gridfold.peer.Peers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * The shallow tree through which a large cluster reaches the ledger: the voters, about the square
 * root of the nodes as relays, and the rest. Each node works out its own place from the map, and no
 * promise depends on their agreeing. Owned by the main loop.
 */
public final class Relays {
  private static final int FALLBACKS = 3;
  private static final long SWITCH_NANOS = 150 * Tuning.MILLIS;

  private final Peers peers;
  private final LedgerView view;
  private final int fanOut;
  private final List<NodeId> contacts;
  private List<NodeId> parents = List.of();
  private boolean leaf;
  private long plannedAt = -1;

  /** The contacts stand in for the voters until there is a map, and back them up after. */
  public Relays(Peers peers, LedgerView view, int fanOut, List<NodeId> contacts) {
    this.peers = peers;
    this.view = view;
    this.fanOut = fanOut;
    this.contacts = contacts;
  }

  /** Whether this node goes through a relay. */
  public boolean isLeaf() {
    plan();
    return leaf;
  }

  /** The nodes to go through, best first. */
  public List<NodeId> parents() {
    plan();
    return parents;
  }

  /** The first parent that has not been silent for long. Each one that is passed over is probed. */
  public @Nullable NodeId parent() {
    for (NodeId parent : parents()) {
      if (peers.silentNanos(parent) < SWITCH_NANOS && !peers.isDisconnected(parent)) {
        return parent;
      }
    }
    return null;
  }

  /** Puts a parent that is behind last among the first few, so that leaves keep to the relays. */
  void passOver(NodeId parent) {

    var order = new ArrayList<>(parents());
    int place = Math.min(FALLBACKS, order.size()) - 1;
    if (order.subList(0, place + 1).remove(parent)) {
      order.add(place, parent);
      parents = List.copyOf(order);
    }
  }

  private void plan() {
    ClusterMap map = view.map();
    if (plannedAt == map.nodesChangedAt()) {
      return;
    }
    plannedAt = map.nodesChangedAt();
    // A seed is known here by its address but answers by its name, so its probe would go on and on.
    // And a forgotten node's address may be someone else's by now.
    peers.stopProbing(node -> map.node(node) == null);
    Voters voters = map.header().voters();
    NodeId self = peers.self();
    List<NodeId> relays =
        map.nodes().size() <= fanOut || voters.contains(self)
            ? List.of()
            : map.nodes().stream()
                .filter(node -> node.isUp() && !voters.contains(node.id()))
                .map(NodeInfo::id)
                .sorted(byHash(0))
                .limit((long) Math.sqrt(map.nodes().size()))
                .toList();
    leaf = !relays.isEmpty() && !relays.contains(self);
    Comparator<NodeId> mine = byHash(self.hashCode());
    var chosen = new LinkedHashSet<NodeId>();
    if (leaf) {
      relays.stream().sorted(mine).limit(FALLBACKS).forEach(chosen::add);
    }
    Comparator<NodeId> upFirst = Comparator.comparing(voter -> !map.isUp(voter));
    voters
        .groups()
        .forEach(group -> group.stream().sorted(upFirst.thenComparing(mine)).forEach(chosen::add));
    contacts.stream().sorted(mine).forEach(chosen::add);
    chosen.remove(self);
    parents = List.copyOf(chosen);
  }

  /** An order that hardly changes when nodes come and go, and differs for each salt. */
  private static Comparator<NodeId> byHash(int salt) {
    return Comparator.comparingInt(node -> Hashing.hash(((long) salt << 32) + node.hashCode()));
  }
}
