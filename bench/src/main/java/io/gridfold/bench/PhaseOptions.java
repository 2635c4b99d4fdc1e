package io.gridfold.bench;

import io.gridfold.bench.run.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for a load that changes by the clock, and for the client that sends it. */
final class PhaseOptions {
  private static final Duration SELF_WARM_UP = Duration.ofSeconds(7);

  /** What a client does with a query that finds all its connections busy. */
  enum Client {
    QUEUING,
    SHEDDING;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Option(
      names = "--phases",
      split = ",",
      converter = PhaseConverter.class,
      paramLabel = "PHASE",
      description = {
        "Loads that follow each other with no gap, each TIME[:QUERIES[:FEED]][:EVENT].",
        "QUERIES is a rate, a ramp such as 100-9000, or a share of --capacity such as 300%%.",
        "FEED is the same in times the usual feed, or a share of --feed-limit.",
        "EVENT is burst, boxes, power-off, or kill, stop, start, pause or resume, with -N for a node."
      })
  List<Phase> phases = new ArrayList<>();

  @Option(
      names = "--clients",
      split = ",",
      paramLabel = "CLIENT",
      description =
          "A query with no free connection waits if queuing (the default), and is a miss if shedding. With both, each has a whole run.")
  List<Client> clients = List.of(Client.QUEUING);

  @Option(
      names = "--self-warm-up",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description =
          "How long the generator first runs by itself (7s with --phases and --warm-up 0).")
  @Nullable Duration selfWarmUp;

  Duration selfWarmUp(Duration warmUp) {
    if (selfWarmUp != null) {
      return selfWarmUp;
    }
    return phases.isEmpty() || warmUp.isPositive() ? Duration.ZERO : SELF_WARM_UP;
  }
}
