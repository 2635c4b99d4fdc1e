package io.gridfold.bench.run;

import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Feed;
import io.gridfold.bench.load.Queries;
import io.gridfold.bench.load.Reply;
import io.gridfold.bench.load.Tally;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;

/** The drills that offer more than the cluster can take. Each says how much of it was served. */
record Floods(Run run, Drills.Settings settings) {
  private static final List<Integer> SERIES_CLIENTS = List.of(8, 64, 200);
  private static final Duration AFTER_A_REFUSAL = Duration.ofMillis(100);
  private static final long LEVEL_MILLIS = 1_000;

  /** More and more clients each repeat a long series. The crowds share the drill's time. */
  String longSeries(Queries queries) throws InterruptedException {
    Duration each = settings.time().dividedBy(SERIES_CLIENTS.size());
    var notes = new ArrayList<String>();
    double best = 0;
    double rate = 0;
    for (int clients : SERIES_CLIENTS) {
      var tally = new Tally();
      long endNanos = Clock.nanos() + each.toNanos();
      long inTime;
      try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        for (int i = 0; i < clients; i++) {
          var _ = threads.submit(() -> repeatSeries(queries, tally, endNanos));
        }
        Clock.sleepUntil(endNanos);
        inTime = tally.spread(Tally.ANSWERS).count();
      }
      rate = inTime * 1e3 / (double) each.toMillis();
      best = Math.max(best, rate);
      notes.add(
          "%d clients %s/s %s%s"
              .formatted(
                  clients,
                  Lines.number(rate),
                  Lines.spread(tally.spread(Tally.ANSWERS)),
                  Lines.misses(tally.counts())));
    }
    return String.join("; ", notes) + "; " + Lines.share(rate, best) + " of the best rate";
  }

  private Tally repeatSeries(Queries queries, Tally tally, long endNanos)
      throws InterruptedException {
    while (Clock.nanos() < endNanos) {
      var query = run.mix().longSeries(ThreadLocalRandom.current());
      if (queries.send(query, Clock.nanos(), List.of(tally)).join() instanceof Reply.Failed) {
        Thread.sleep(AFTER_A_REFUSAL);
      }
    }
    return tally;
  }

  /** The feed resumes after an outage, and sends what it has gathered in order. */
  String outage() throws IOException, InterruptedException {
    long startNanos = Clock.nanos();
    Feed feed = run.resumeAfter(settings.outage());
    long behindMillis;
    do {
      Thread.sleep(100);
      behindMillis = Clock.millis() - feed.nextDueMillis() + run.traffic().oldestWrite().toMillis();
    } while (behindMillis > LEVEL_MILLIS
        && Clock.nanos() - startNanos < settings.recoveryTime().toNanos());
    String state =
        behindMillis > LEVEL_MILLIS ? "still " + behindMillis / 1_000 + " s behind" : "level";
    return "the feed is " + state + " after " + Lines.number(Clock.secondsSince(startNanos)) + " s";
  }
}
