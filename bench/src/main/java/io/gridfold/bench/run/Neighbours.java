package io.gridfold.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.bench.http.Api;
import io.gridfold.bench.http.Json;
import io.gridfold.bench.load.Background;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Feed;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.workload.Query;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;

/**
 * Other users, who must not delay the main job. Each method keeps one of them busy for a while and
 * says how that user fared; the step's own figures say how the main job did.
 */
record Neighbours(Run run, Api api, Duration duration) {
  private static final String TIMES = "times";
  private static final String FAILURES = "failures";
  private static final List<String> HUGE_QUERIES =
      List.of(
          "aggregate?from=now-1000s&to=now&window=100ms",
          "grid?bbox=-10,36,31,61&cols=256&rows=256&from=now-19m&to=now");

  /** Asks for 10,000 windows and for 65,536 cells over everything, one after the other. */
  String hugeQueries() throws InterruptedException {
    return repeat(HUGE_QUERIES);
  }

  /** Exports the last ten minutes of everything, again and again. */
  String export() throws InterruptedException {
    return repeat(List.of("readings?from=now-10m&to=now"));
  }

  private String repeat(List<String> endpoints) throws InterruptedException {
    long endNanos = endNanos();
    var tally = new Tally();
    var buffer = new byte[1 << 16];
    long bytes = 0;
    for (int i = 0; Clock.nanos() < endNanos; i++) {
      long startNanos = Clock.nanos();
      try (InputStream body = open(endpoints.get(i % endpoints.size()))) {
        int read = 0;
        for (; read >= 0 && Clock.nanos() < endNanos; read = body.read(buffer)) {
          bytes += read;
        }
        if (read < 0) {
          tally.time(Clock.nanos() - startNanos, TIMES);
        }
      } catch (IOException _) {
        tally.add(FAILURES, 1);
        Thread.sleep(100);
      }
    }
    return "%d whole replies %s, %d failed, %s MB/s"
        .formatted(
            tally.spread(TIMES).count(),
            Lines.spread(tally.spread(TIMES)),
            tally.count(FAILURES),
            Lines.number(bytes / 1e3 / (double) duration.toMillis()));
  }

  /** Loads old readings as fast as they are taken. Every part takes a share. */
  String backfill() throws InterruptedException {
    Feed feed = run.backfill();
    long nowMillis = Clock.millis();
    var loader = new Background("backfill", () -> feed.runBackfill(() -> nowMillis));
    Thread.sleep(duration);
    loader.stop();
    double readings = (double) feed.sentReadings() * run.meeting().parts();
    return "backfill %s rows/s"
        .formatted(Lines.number(readings * 1e3 / (double) duration.toMillis()));
  }

  /** Opens streams on the saved boxes over one step, and times events from their windows' ends. */
  String watch(int streams, Duration step) throws InterruptedException {
    var tally = new Tally();
    List<Query> boxes = run.mix().saved();
    long startNanos = Clock.nanos();
    try (var watchers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < streams; i++) {
        Query query = boxes.get((int) ((long) i * boxes.size() / streams));
        String endpoint =
            "watch?bbox=%s&window=%dms&step=%dms"
                .formatted(query.box().bbox(), query.windowMillis(), step.toMillis());
        Clock.sleepUntil(startNanos + step.toNanos() * i / streams);
        watchers.execute(() -> follow(endpoint, tally));
      }
      Thread.sleep(duration);
      watchers.shutdownNow();
    }
    return "%d watches, %d events late by %s, %d errors"
        .formatted(
            streams,
            tally.spread(TIMES).count(),
            Lines.spread(tally.spread(TIMES)),
            tally.count(FAILURES));
  }

  private void follow(String endpoint, Tally tally) {
    try (var events = new BufferedReader(new InputStreamReader(open(endpoint), UTF_8))) {
      for (String line = events.readLine(); line != null; line = events.readLine()) {
        if (line.startsWith("data:") && line.contains("\"windows\"")) {
          byte[] reply = line.substring("data:".length()).getBytes(UTF_8);
          tally.time(Clock.nanos() - Json.windows(reply).getLast().toMillis() * 1_000_000, TIMES);
        } else if (line.startsWith("data:")) {
          tally.add(FAILURES, 1);
        }
      }
      tally.add(FAILURES, 1);
    } catch (IOException _) {
      tally.add(FAILURES, Thread.currentThread().isInterrupted() ? 0 : 1);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private InputStream open(String endpoint) throws IOException, InterruptedException {
    return api.stream(run.traffic().balancer().pick(), api.access().path(endpoint));
  }

  private long endNanos() {
    return Clock.nanos() + duration.toNanos();
  }
}
