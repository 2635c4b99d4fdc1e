package io.gridfold.ledger.map;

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
 * @param founderAddress where the founder was as the ledger grew from one voter; null if it did not
 * @param unheard the nodes whose processes may follow another fork, and whose data nobody takes
 */
public record Voters(
    @JsonProperty("current") List<NodeId> current,
    @JsonProperty("next") List<NodeId> next,
    @JsonProperty("changedAt") long changedAt,
    @JsonProperty("raft") @Nullable Group raft,
    @JsonProperty("founderAddress") @JsonInclude(JsonInclude.Include.NON_NULL)
        @Nullable String founderAddress,
    @JsonProperty("unheard")
        @JsonInclude(JsonInclude.Include.NON_EMPTY)
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<NodeId> unheard) {
  public static final Voters NONE = new Voters(List.of(), List.of(), 0, null);

  public Voters(List<NodeId> current, List<NodeId> next, long changedAt, @Nullable Group raft) {
    this(current, next, changedAt, raft, null, List.of());
  }

  public Voters withFounderAt(@Nullable String address) {
    return new Voters(current, next, changedAt, raft, address, unheard);
  }

  public Voters withUnheard(List<NodeId> nodes) {
    return new Voters(current, next, changedAt, raft, founderAddress, nodes);
  }

  public Voters moved(List<NodeId> nowCurrent, List<NodeId> nowNext, long cut) {
    return new Voters(nowCurrent, nowNext, cut, raft, founderAddress, unheard);
  }

  public Voters withRaft(Group committed) {
    return new Voters(current, next, changedAt, committed, founderAddress, unheard);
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
