package io.gridfold.sim.consensus;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs {@link Storm}s. For more, give {@code -Dconsensus.seeds=100000}, and optionally {@code
 * -Dconsensus.first=N}; {@code -Dconsensus.trace=true} prints every message.
 */
final class StormTest {
  private record Outcome(boolean failed, int commits, int terms, int damages) {}

  @Test
  void noFaultLosesACommitOrStopsTheGroupForGood() {
    runAll(Storm::new);
  }

  @Test
  void norDoesAnyInTheMiddleOfASwap() {
    // These seeds have three founders, and one to three spare hosts.
    runAll(n -> new Storm(40 * n + 10 * (1 + n % 3) + 2 + n % 8).aimedAtSwaps());
  }

  @Test
  void norWhileThreeShrinkToTwoAndGrowAgain() {
    // These seeds have three founders, and no spare host.
    runAll(n -> new Storm(40 * n + 2 + n % 8).aimedAtPairs());
  }

  @Test
  void norWhileOneGrowsToTwoOrThree() {
    runAll(n -> new Storm(n, 1, 1 + (int) (n % 3)).aimedAtGrowth());
  }

  @Test
  void norWhileThreeGrowToFiveAndThoseChange() {
    runAll(n -> new Storm(n, 3, 2 + (int) (n % 3)).aimedAtFive());
  }

  @Test
  void norWhileStartsAreNumberedAndPassedOn() {
    runAll(n -> new Storm(n).fenced());
  }

  @Test
  void norWhileRunningPeersAreReportedAsDisconnected() {
    runAll(n -> new Storm(n).withFalseAlarms());
  }

  private static void runAll(LongFunction<Storm> storms) {
    long first = Long.getLong("consensus.first", 0);
    long count = Long.getLong("consensus.seeds", 300);
    List<Outcome> outcomes =
        LongStream.range(first, first + count)
            .parallel()
            .mapToObj(seed -> run(seed, storms.apply(seed)))
            .toList();
    System.out.printf(
        "%d seeds: %d commits, %d terms, %d damaged disks%n",
        count,
        outcomes.stream().mapToLong(Outcome::commits).sum(),
        outcomes.stream().mapToLong(Outcome::terms).sum(),
        outcomes.stream().mapToLong(Outcome::damages).sum());
    assertEquals(0, outcomes.stream().filter(Outcome::failed).count(), "failing seeds, as printed");
  }

  @ParameterizedTest
  @ValueSource(ints = {90, 415, 438, 20598, 26175, 51759, 55753, 80392})
  void seedsThatOnceFailedPass(int seed) {
    var storm = new Storm(seed);
    storm.run();
    assertTrue(storm.cluster.history.size() >= 6);
  }

  @Test
  void aSeedReplaysExactly() {
    var first = new Storm(32);
    var second = new Storm(32);
    first.run();
    second.run();
    assertEquals(first.cluster.world.fingerprint(), second.cluster.world.fingerprint());
  }

  private static Outcome run(long seed, Storm storm) {
    if (Boolean.getBoolean("consensus.trace")) {
      storm.cluster.world.traceTo(System.out::println);
    }
    boolean failed = false;
    try {
      storm.run();
    } catch (AssertionError failure) {
      System.out.println("seed " + seed + " failed: " + failure.getMessage());
      failed = true;
    }
    History history = storm.cluster.history;
    return new Outcome(failed, history.size(), history.terms(), storm.damages);
  }
}
