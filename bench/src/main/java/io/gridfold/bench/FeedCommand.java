package io.gridfold.bench;

import io.gridfold.bench.http.Api;
import io.gridfold.bench.http.HttpTarget;
import io.gridfold.bench.load.Background;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Feed;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.load.Traffic;
import io.gridfold.bench.run.Lines;
import io.gridfold.bench.run.Plan;
import io.gridfold.bench.workload.Fleet;
import io.gridfold.bench.workload.Reading;
import io.gridfold.bench.workload.World;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code gridfold feed}. */
@Command(
    name = "feed",
    sortOptions = false,
    abbreviateSynopsis = true,
    description = "Send a live feed of simulated cars, to http://127.0.0.1:8400 unless told --url.")
public final class FeedCommand implements Callable<Integer> {
  private static final URI LOCAL = URI.create("http://127.0.0.1:8400");
  private static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final Duration REPORT_EVERY = Duration.ofSeconds(5);

  @Spec private CommandSpec spec = CommandSpec.create();
  @Mixin private AccessOptions remote = new AccessOptions();
  @Mixin private FleetOptions cars = new FleetOptions();

  @Option(names = "--dataset", paramLabel = "NAME", description = "The dataset to write (speed).")
  private String dataset = "speed";

  @Option(
      names = "--scale",
      paramLabel = "N",
      description = "Times 2 million cars, which report every 5 s (0.05).")
  private double scale = 0.05;

  @Option(
      names = "--preload",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "How much of the past to send first (0).")
  Duration preload = Duration.ZERO;

  @Option(
      names = "--duration",
      converter = DurationConverter.class,
      paramLabel = "TIME",
      description = "When to stop (never).")
  Duration duration = Duration.ofDays(36_500);

  @Option(names = "--quiet", description = "Print nothing while all is well.")
  private boolean quiet;

  @Override
  public Integer call() throws Exception {
    PrintWriter out = spec.commandLine().getOut();
    List<URI> urls = remote.urls.isEmpty() ? List.of(LOCAL) : remote.urls;
    var world = new World(cars.world(scale), cars.tags, FleetOptions.cars(scale));
    if (cars.tags) {
      try (var api = new Api(remote.access(urls, dataset))) {
        api.put(0, "/v1/datasets/" + dataset + "/tags", Reading.TAGS);
      }
    }
    long originMillis = Clock.millis() - preload.toMillis();
    var fleet = new Fleet(0, FleetOptions.cars(scale), Plan.PERIOD_MILLIS, originMillis);
    try (var target = new HttpTarget(remote.access(urls, dataset), remote.writeConnections())) {
      var traffic = new Traffic(target, new Traffic.Patience(TIMEOUT, TIMEOUT, Optional.empty()));
      var feed = new Feed(traffic, world, List.of(fleet), cars.feed(urls.size(), false));
      if (!quiet) {
        out.printf(
            "%d cars write to %s; the largest city is at bbox=%s%n",
            fleet.cars(), dataset, world.downtown().bbox());
      }
      var sender =
          new Background(
              "the feed",
              () -> {
                feed.loadHistory(Clock::millis);
                feed.runLive();
              });
      try {
        report(traffic, sender, out);
      } finally {
        sender.stop();
        feed.finish(TIMEOUT);
      }
      if (!traffic.idle()) {
        throw new IllegalStateException(
            "some readings were not acknowledged: " + traffic.lastFailure());
      }
    }
    return 0;
  }

  private void report(Traffic traffic, Background sender, PrintWriter out)
      throws InterruptedException {
    long endMillis = Clock.millis() + duration.toMillis();
    for (long left = duration.toMillis(); left > 0; left = endMillis - Clock.millis()) {
      long startNanos = Clock.nanos();
      Tally tally = traffic.openTally();
      if (sender.awaitEnd(Duration.ofMillis(Math.min(left, REPORT_EVERY.toMillis())))) {
        return;
      }
      traffic.closeTally(tally);
      long retries = tally.count(Tally.RETRIES);
      if (!quiet || retries > 0) {
        Tally.Spread acks = tally.spread(Tally.ACKS);
        out.printf(
            "%s readings/s%s%s%n",
            Lines.number(tally.count(Tally.ROWS) / Clock.secondsSince(startNanos)),
            acks.count() == 0
                ? ""
                : ", acknowledged in " + Lines.number(acks.p99Ms()) + " ms at p99",
            retries == 0
                ? ""
                : "; " + retries + " retries, the last after " + traffic.lastFailure());
      }
    }
  }
}
