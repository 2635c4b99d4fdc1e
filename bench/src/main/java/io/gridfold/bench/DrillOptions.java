package io.gridfold.bench;

import io.gridfold.bench.run.Drills;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options for what happens after the steady steps. */
final class DrillOptions {
  @Option(
      names = "--drill",
      split = ",",
      paramLabel = "DRILL",
      description = "Drills to run at the first step's rates: ${COMPLETION-CANDIDATES}.")
  List<Drills.Drill> drills = new ArrayList<>();

  @Option(
      names = "--drill-time",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "How long merging stops, or another user is busy (30s).")
  Duration time = Duration.ofSeconds(30);

  @Option(
      names = "--down-time",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "How long a node stays killed or paused (5s).")
  Duration downTime = Duration.ofSeconds(5);

  @Option(
      names = "--watches",
      paramLabel = "N",
      description = "Open streams in the watch drill (3000).")
  private int watches = 3_000;

  @Option(
      names = "--watch-step",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "The time between a stream's events (5s).")
  Duration watchStep = Duration.ofSeconds(5);

  Drills.Settings settings() {
    return new Drills.Settings(time, downTime, watches, watchStep);
  }
}
