package io.gridfold.ledger;

import io.gridfold.env.NodeId;
import java.util.List;

/**
 * The nodes whose majority proves a cut fresh. While they change, a majority of each list is
 * needed.
 *
 * @param next empty unless they are changing
 */
public record Seats(List<NodeId> current, List<NodeId> next, long changedAt) {
  public static final Seats NONE = new Seats(List.of(), List.of(), 0);

  public static int majority(int members) {
    return members / 2 + 1;
  }

  public List<List<NodeId>> groups() {
    return next.isEmpty() ? List.of(current) : List.of(current, next);
  }

  public boolean contains(NodeId node) {
    return current.contains(node) || next.contains(node);
  }
}
