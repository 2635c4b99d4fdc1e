package io.gridfold.sim.steps;

import io.gridfold.sim.world.World;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Something that a cluster does in steps, and the blows to try at each of them.
 *
 * @param trial runs it in a world, which up to the fault's step is the same as one without a fault.
 *     It throws an {@link AssertionError} that names the broken invariant
 */
record Scenario(
    String layout,
    String task,
    List<Blow> blows,
    BiFunction<World, @Nullable Fault, Result> trial) {
  /**
   * The fault of a trial.
   *
   * @param step how many of the task's steps come before it
   * @param victim the name of a node, or of a machine for all its nodes
   */
  record Fault(int step, String victim, Blow blow) {}

  /** A step that the task took, and the nodes and machines that there were to strike. */
  record Step(String what, List<String> victims) {}

  record Result(List<Step> steps, long longestPauseNanos) {}
}
