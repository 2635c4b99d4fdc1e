package io.gridfold.consensus;

import static com.fasterxml.jackson.annotation.JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.gridfold.env.NodeId;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members from one log entry on. The voters change in three entries: the first announces the
 * step, the second makes the group joint, with both the leavers and the newcomers as voters, and
 * the third removes the leavers.
 *
 * @param index the entry that set them, or 0 for the founders
 * @param step null unless one is announced or the group is joint
 */
public record Group(
    @JsonProperty("index") long index,
    @JsonProperty("voters") List<NodeId> voters,
    @JsonProperty("learners") List<NodeId> learners,
    @JsonProperty("swap") @Nullable Step step) {
  /** MicroRaft would commit on any two of four. */
  private static final List<Integer> SIZES = List.of(1, 2, 3, 5);

  /** The voters that go, and the learners that become voters. Earlier releases stored one each. */
  public record Step(
      @JsonProperty("leaver") @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY) List<NodeId> leavers,
      @JsonProperty("newcomer") @JsonFormat(with = ACCEPT_SINGLE_VALUE_AS_ARRAY)
          List<NodeId> newcomers) {}

  public Group(long index, List<NodeId> voters, List<NodeId> learners) {
    this(index, voters, learners, null);
  }

  static Group founding(List<NodeId> founders) {
    return new Group(0, founders, List.of());
  }

  static void checkVoters(List<NodeId> voters) {
    if (!SIZES.contains(voters.size()) || Set.copyOf(voters).size() < voters.size()) {
      throw new IllegalArgumentException(
          "the ledger needs 1, 2, 3 or 5 distinct members, but got " + voters);
    }
  }

  /** Whether the node is the only voter. */
  public boolean isAlone(NodeId node) {
    return voters.equals(List.of(node));
  }

  public boolean has(NodeId node) {
    return voters.contains(node) || learners.contains(node);
  }

  public List<NodeId> members() {
    return Stream.concat(voters.stream(), learners.stream()).toList();
  }

  /** Those who vote here, or may vote one entry later. A pair gets its third with no step. */
  List<NodeId> electors() {
    return voters.size() == 2 || step != null ? members() : voters;
  }

  /** Whether it decides by a majority of the voters before the step and one of those after it. */
  public boolean isJoint() {
    return step != null && voters.containsAll(step.newcomers);
  }

  /** Whether the voters that pass the test can elect and commit. */
  boolean isQuorum(Predicate<NodeId> test) {
    return sides().allMatch(side -> isMajority(side, test));
  }

  /** Whether the voters that pass the test are a majority of any group that this may end as. */
  boolean isAnyMajority(Predicate<NodeId> test) {
    return isFinal() ? isMajority(voters, test) : sides().anyMatch(side -> isMajority(side, test));
  }

  /** Whether these voters are the step's outcome: a joint step that only adds is never undone. */
  boolean isFinal() {
    return step != null && isJoint() && step.leavers.isEmpty();
  }

  /** A step with no newcomers needs no announcement, and is joint at once. */
  Group announcing(Step next) {
    return new Group(index, voters, learners, next);
  }

  /** This group with these learners as voters. */
  Group promoting(List<NodeId> promoted) {
    List<NodeId> grown = Stream.concat(voters.stream(), promoted.stream()).toList();
    return new Group(index, grown, without(learners, promoted), step);
  }

  /** This group without these members. That ends any step. */
  Group removing(List<NodeId> removed) {
    return new Group(index, without(voters, removed), without(learners, removed));
  }

  /** The sets of voters of which a quorum needs a majority each: two if it is joint. */
  Stream<List<NodeId>> sides() {
    return step != null && isJoint()
        ? Stream.of(without(voters, step.newcomers), without(voters, step.leavers))
        : Stream.of(voters);
  }

  private static boolean isMajority(List<NodeId> side, Predicate<NodeId> test) {
    return side.stream().filter(test).count() > side.size() / 2;
  }

  static List<NodeId> without(List<NodeId> nodes, List<NodeId> unwanted) {
    return nodes.stream().filter(node -> !unwanted.contains(node)).toList();
  }
}
