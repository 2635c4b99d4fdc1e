package io.gridfold.sim;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Some seeds of the drill of old hours. Refusals are rare in it, so {@link OldHoursTest} stages
 * those.
 */
final class OldHoursUnderFaultsTest {
  private static final int SEEDS = 24;

  @Test
  void everyAnswerEqualsAScanWhileHoursAreTakenAndOverdue() {
    int threads = Runtime.getRuntime().availableProcessors();
    var sweep = new Sweep(Simulation::runWithOldHours, 1, SEEDS, threads, 1, _ -> {});
    sweep
        .failures()
        .forEach((seed, failure) -> {
          throw new AssertionError(
              "replay with: gridfold sim --drill old_hours --trace --seed " + seed, failure);
        });
    for (String name :
        List.of("gridfold_old_hours_taken_total", "gridfold_old_hours_overdue_total")) {
      assertTrue(sweep.counts().get(name).total() > 0, name);
    }
  }
}
