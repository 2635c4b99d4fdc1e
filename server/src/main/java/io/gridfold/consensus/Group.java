package io.gridfold.consensus;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.NodeId;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The members from one log entry on.
 *
 * @param index the entry that set them, or 0 for the founders
 */
public record Group(
    @JsonProperty("index") long index,
    @JsonProperty("voters") List<NodeId> voters,
    @JsonProperty("learners") List<NodeId> learners) {
  /**
   * With four voters MicroRaft commits on two, which a majority of the next three need not meet. So
   * a full group shrinks before it grows.
   */
  static final int MAX_VOTERS = 3;

  static Group founding(List<NodeId> founders) {
    return new Group(0, founders, List.of());
  }

  static void checkVoters(List<NodeId> voters) {
    if (voters.isEmpty()
        || voters.size() > MAX_VOTERS
        || Set.copyOf(voters).size() < voters.size()) {
      throw new IllegalArgumentException(
          "the ledger needs 1 to " + MAX_VOTERS + " distinct members, but got " + voters);
    }
  }

  public boolean has(NodeId node) {
    return voters.contains(node) || learners.contains(node);
  }

  List<NodeId> members() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  /** Those who vote here, or may vote one entry later. */
  List<NodeId> electors() {
    return voters.size() < MAX_VOTERS ? members() : voters;
  }

  int majority() {
    return voters.size() / 2 + 1;
  }
}
