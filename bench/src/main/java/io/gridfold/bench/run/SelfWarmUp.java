package io.gridfold.bench.run;

import io.gridfold.bench.http.Access;
import io.gridfold.bench.http.HttpTarget;
import io.gridfold.bench.http.Sink;
import io.gridfold.bench.load.Background;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Feed;
import io.gridfold.bench.load.Queries;
import io.gridfold.bench.load.Sampler;
import io.gridfold.bench.load.Traffic;
import io.gridfold.bench.workload.Fleet;
import io.gridfold.bench.workload.QueryMix;
import io.gridfold.bench.workload.World;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Runs the generator against a {@link Sink} until its own code is compiled. A sudden start would
 * otherwise time that as well. The cluster sees none of it, and stays cold.
 */
public final class SelfWarmUp {
  private static final int CARS = 1_000_000;
  private static final int QUERIES_PER_SECOND = 4_000;
  private static final int CONNECTIONS = 256;

  private SelfWarmUp() {}

  public static void run(Plan plan, Traffic.Patience patience, Duration length)
      throws IOException, GeneralSecurityException, InterruptedException {
    try (var sink = new Sink();
        var target =
            new HttpTarget(
                new Access(List.of(sink.listen(0)), "sink", Map.of(), null), CONNECTIONS)) {
      var traffic = new Traffic(target.goingHome(true), patience);
      var world = new World(plan.world(), plan.tagged(), CARS);
      var fleet = new Fleet(0, CARS, Plan.PERIOD_MILLIS, Clock.millis());
      var feed = new Feed(traffic, world, List.of(fleet), plan.feed());
      var mix = new QueryMix(world, plan.workload().queries(), Clock.millis());
      var queries = new Queries(traffic, new Sampler(0));
      traffic.openTally();
      var writer = new Background("feed", feed::runLive);
      var asker = new Background("queries", () -> queries.run(mix, QUERIES_PER_SECOND));
      Thread.sleep(length);
      asker.stop();
      writer.stop();
      queries.awaitAnswers();
      feed.finish(patience.write());
    }
  }
}
