package io.gridfold.ledger;

import io.gridfold.env.Env;
import io.gridfold.env.Loop;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.peer.Peers;
import java.util.Comparator;
import java.util.List;

/** What every role of a node is built from. */
public record Context(Env env, Tuning tuning, Peers peers, Ledger ledger) {
  public NodeId self() {
    return peers.self();
  }

  public Loop loop() {
    return env.loop();
  }

  public long nowNanos() {
    return env.loop().nanoTime();
  }

  public LedgerView view() {
    return ledger.view();
  }

  public ClusterMap map() {
    return ledger.map();
  }

  public CutLog cuts() {
    return ledger.cuts();
  }

  /**
   * The nodes from the given place on: those that answer, then the silent ones and those that are
   * down.
   */
  public List<NodeId> bestFirst(List<NodeId> nodes, int first) {
    List<NodeId> ordered = peers.inTurn(nodes, first);
    ordered.sort(Comparator.comparing(node -> !map().isUp(node)));
    return ordered;
  }
}
