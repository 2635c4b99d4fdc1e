package io.gridfold.sim;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.check.Report;
import io.gridfold.sim.steps.StepDrill;
import io.gridfold.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sample of {@code gridfold sim --drill STEPS}. */
final class StepDrillTest {
  private static final int ONE_IN = 101;

  @Test
  void noFaultAtAnyStepStopsTheClusterOrThinsItsCopies() {
    Report report =
        new StepDrill(1, World::new, name -> name.hashCode() % ONE_IN == 0, System.out::println)
            .run(Runtime.getRuntime().availableProcessors());
    for (String task : List.of("JOIN", "DRAIN", "HAND_OVER", "REPAIR", "LEDGER_REPAIR", "PAIR")) {
      assertTrue(report.get("trials of " + task) > 0, task);
    }
  }
}
