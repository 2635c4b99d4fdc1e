package io.gridfold.ledger.map;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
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
 * @param unheard the nodes whose processes may follow another fork, and whose data nobody takes
 */
@JsonIgnoreProperties("founderAddress") // 0.5.1 stored it.
public record Voters(
    @JsonProperty("current") List<NodeId> current,
    @JsonProperty("next") List<NodeId> next,
    @JsonProperty("changedAt") long changedAt,
    @JsonProperty("raft") @Nullable Group raft,
    @JsonProperty("unheard")
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<NodeId> unheard) {
  public static final Voters NONE = new Voters(List.of(), List.of(), 0, null);

  public Voters(List<NodeId> current, List<NodeId> next, long changedAt, @Nullable Group raft) {
    this(current, next, changedAt, raft, List.of());
  }

  public Voters withUnheard(List<NodeId> nodes) {
    return new Voters(current, next, changedAt, raft, nodes);
  }

  public Voters moved(List<NodeId> nowCurrent, List<NodeId> nowNext, long cut) {
    return new Voters(nowCurrent, nowNext, cut, raft, unheard);
  }

  public Voters withRaft(Group committed) {
    return new Voters(current, next, changedAt, committed, unheard);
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
