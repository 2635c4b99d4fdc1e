package io.gridfold.consensus;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.NodeId;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members from one log entry on. One of three voters is replaced in three entries: the first
 * announces the swap, the second makes the group joint, with both the leaver and the newcomer as
 * voters, and the third removes the leaver.
 *
 * @param index the entry that set them, or 0 for the founders
 * @param swap null unless one is announced or the group is joint
 */
public record Group(
    @JsonProperty("index") long index,
    @JsonProperty("voters") List<NodeId> voters,
    @JsonProperty("learners") List<NodeId> learners,
    @JsonProperty("swap") @Nullable Swap swap) {
  /** A joint group has one more. */
  static final int MAX_VOTERS = 3;

  /** A learner's taking a voter's place. */
  public record Swap(
      @JsonProperty("leaver") NodeId leaver, @JsonProperty("newcomer") NodeId newcomer) {}

  public Group(long index, List<NodeId> voters, List<NodeId> learners) {
    this(index, voters, learners, null);
  }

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

  public List<NodeId> members() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  /** Those who vote here, or may vote one entry later. */
  List<NodeId> electors() {
    return voters.size() < MAX_VOTERS || swap != null ? members() : voters;
  }

  /** Whether it decides by a majority of the voters before the swap and one of those after it. */
  public boolean isJoint() {
    return swap != null && voters.contains(swap.newcomer);
  }

  /** The voters that the swap does not touch. */
  List<NodeId> stayers() {
    return swap == null ? voters : without(without(voters, swap.leaver), swap.newcomer);
  }

  /** Whether the voters that pass the test can elect and commit. */
  boolean isQuorum(Predicate<NodeId> test) {
    return sides().allMatch(side -> isMajority(side, test));
  }

  /** Whether the voters that pass the test are a majority, before the swap or after it. */
  boolean isAnyMajority(Predicate<NodeId> test) {
    return sides().anyMatch(side -> isMajority(side, test));
  }

  Group announcing(Swap next) {
    return new Group(index, voters, learners, next);
  }

  /** This group with the node as a voter. */
  Group promoting(NodeId learner) {
    List<NodeId> grown = Stream.concat(voters.stream(), Stream.of(learner)).toList();
    return new Group(index, grown, without(learners, learner), swap);
  }

  /** This group without the node. That ends any swap. */
  Group removing(NodeId member) {
    return new Group(index, without(voters, member), without(learners, member));
  }

  private Stream<List<NodeId>> sides() {
    return swap != null && isJoint()
        ? Stream.of(without(voters, swap.newcomer), without(voters, swap.leaver))
        : Stream.of(voters);
  }

  private static boolean isMajority(List<NodeId> side, Predicate<NodeId> test) {
    return side.stream().filter(test).count() > side.size() / 2;
  }

  private static List<NodeId> without(List<NodeId> nodes, NodeId unwanted) {
    return nodes.stream().filter(node -> !node.equals(unwanted)).toList();
  }
}
