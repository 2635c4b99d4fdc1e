package io.gridfold.sim.load;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.sim.check.Report;
import io.gridfold.sim.world.Cost;
import io.gridfold.sim.world.Hardware;
import io.gridfold.sim.world.World;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * One stretch of a scenario: the requests that were due in it, and what the cores did. The world
 * owns it.
 */
final class Phase {
  private record Counts(long atNanos, long usedNanos, Map<Cost, Long> spentNanos) {
    static Counts now(World world, Hardware hardware) {
      return new Counts(
          world.nowNanos(),
          hardware.usedNanos(),
          Arrays.stream(Cost.values())
              .collect(Collectors.toMap(cost -> cost, hardware::spentNanos)));
    }
  }

  final String name;
  final Tally liveWrites = new Tally();
  final Tally smallQueries = new Tally();
  final Tally lateWrites = new Tally();
  final Tally largeQueries = new Tally();
  long storedRows;

  private final Counts start;
  private Counts end;

  Phase(String name, World world, Hardware hardware) {
    this.name = name;
    start = Counts.now(world, hardware);
    end = start;
  }

  void end(World world, Hardware hardware) {
    end = Counts.now(world, hardware);
  }

  long nanos() {
    return Math.max(1, end.atNanos - start.atNanos);
  }

  long rowsPerSecond() {
    return storedRows * SECONDS / nanos();
  }

  /** How long after its start the last of these requests failed, or 0. */
  long failingMillis(Tally tally) {
    return Math.max(0, tally.lastFailureNanos - start.atNanos) / MILLIS;
  }

  void report(Report report) {
    report.put(name + ": seconds", nanos() / SECONDS);
    report.put(name + ": rows stored a second", rowsPerSecond());
    report(report, "live writes", liveWrites);
    report(report, "small queries", smallQueries);
    report.put(name + ": late writes failed, but for 429", lateWrites.failed);
    report.put(name + ": large queries, worst ms", largeQueries.millis(1));
    report.put(name + ": millicores", 1_000 * (end.usedNanos - start.usedNanos) / nanos());
    for (Cost cost : Cost.values()) {
      long spentNanos =
          end.spentNanos.getOrDefault(cost, 0L) - start.spentNanos.getOrDefault(cost, 0L);
      String what = cost.name().toLowerCase(Locale.ROOT).replace('_', ' ');
      report.put(name + ":   of them, " + what, 1_000 * spentNanos / nanos());
    }
  }

  private void report(Report report, String what, Tally tally) {
    report.put(name + ": " + what + " failed", tally.failed);
    report.put(name + ": " + what + " failed until ms", failingMillis(tally));
    report.put(name + ": " + what + " done a second", tally.succeeded * SECONDS / nanos());
    report.put(name + ": " + what + ", p50 ms", tally.millis(0.5));
    report.put(name + ": " + what + ", p99 ms", tally.millis(0.99));
    report.put(name + ": " + what + ", worst ms", tally.millis(1));
  }
}
