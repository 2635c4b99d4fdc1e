package io.gridfold.ledger;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.consensus.Group;
import io.gridfold.env.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The voters as rounds count them, which follow Raft's. A majority proves a cut fresh. While they
 * change, a majority of each list is needed.
 *
 * @param next empty unless they are changing
 * @param raft Raft's committed members, as the leader knew them at the last registration or later;
 *     null until a leader has recorded them
 */
public record Voters(
    @JsonProperty("current") List<NodeId> current,
    @JsonProperty("next") List<NodeId> next,
    @JsonProperty("changedAt") long changedAt,
    @JsonProperty("raft") @Nullable Group raft) {
  public static final Voters NONE = new Voters(List.of(), List.of(), 0, null);

  public Voters moved(List<NodeId> nowCurrent, List<NodeId> nowNext, long cut) {
    return new Voters(nowCurrent, nowNext, cut, raft);
  }

  public Voters withRaft(Group committed) {
    return new Voters(current, next, changedAt, committed);
  }

  public static int majority(int members) {
    return members / 2 + 1;
  }

  public List<List<NodeId>> groups() {
    return next.isEmpty() ? List.of(current) : List.of(current, next);
  }

  /** The two nodes that rounds or Raft cannot do without, or null unless either has only two. */
  public @Nullable List<NodeId> pair() {
    if (raft != null && raft.voters().size() == 2) {
      return raft.voters();
    }
    return groups().stream().filter(group -> group.size() == 2).findAny().orElse(null);
  }

  public boolean contains(NodeId node) {
    return current.contains(node) || next.contains(node);
  }
}
