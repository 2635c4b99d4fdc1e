package io.gridfold.bench.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.bench.http.Api;
import io.gridfold.bench.http.Json;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.load.Queries;
import io.gridfold.bench.load.Reply;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.workload.Direction;
import io.gridfold.bench.workload.Outline;
import io.gridfold.bench.workload.Query;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A user who asks for the last ten minutes of many regions in one request, again and again. */
record ManyRegions(Run run, Api api, Duration duration, boolean withSensors) {
  private static final long WINDOW_MILLIS = 600_000;
  private static final int OFFERED_A_REPLY = 40;
  private static final String TIMES = "times";

  /** Some regions of each reply are offered to the check. */
  String ask(List<Outline> regions, Duration period, Queries queries) throws InterruptedException {
    byte[] body =
        regions.stream()
            .map(region -> region.feature(direction(region)))
            .collect(
                Collectors.joining(",", "{\"type\":\"FeatureCollection\",\"features\":[", "]}"))
            .getBytes(UTF_8);
    String path =
        api.access().path("aggregate?from=now-" + WINDOW_MILLIS + "ms&to=now")
            + (withSensors ? "&with=sensors" : "");
    var tally = new Tally();
    String first = "";
    String failure = "";
    long endNanos = Clock.nanos() + duration.toNanos();
    for (long dueNanos = Clock.nanos(); dueNanos < endNanos; dueNanos += period.toNanos()) {
      Clock.sleepUntil(dueNanos);
      int node = run.traffic().balancer().pick();
      long floorCut = run.traffic().highestCut();
      try {
        byte[] reply = api.post(node, path, "application/geo+json", body);
        long nanos = Clock.nanos() - dueNanos;
        tally.time(nanos, TIMES);
        first = first.isEmpty() ? ", the first in " + Lines.number(nanos / 1e6) + " ms" : first;
        JsonNode answer = Json.MAPPER.readTree(reply);
        long cut = answer.required("cut").longValue();
        run.traffic().sawCut("a query", node, floorCut, cut);
        offer(regions, answer.required("regions"), cut, queries);
      } catch (IOException e) {
        tally.add(Tally.MISSES, 1);
        failure = ": " + e.getMessage();
      }
    }
    Clock.sleepUntil(endNanos);
    return "%d replies of %d regions %s%s, %d failed%s"
        .formatted(
            tally.spread(TIMES).count(),
            regions.size(),
            Lines.spread(tally.spread(TIMES)),
            first,
            tally.count(Tally.MISSES),
            failure);
  }

  /** Where readings have tags, each road is asked about in its own direction. */
  private @Nullable Direction direction(Outline region) {
    return run.world().hasTags() ? region.direction() : null;
  }

  private void offer(List<Outline> regions, JsonNode answers, long cut, Queries queries) {
    if (answers.size() != regions.size()) {
      run.traffic().violated(regions.size() + " regions got " + answers.size() + " answers");
      return;
    }
    for (int at : ThreadLocalRandom.current().ints(OFFERED_A_REPLY, 0, regions.size()).toArray()) {
      Outline region = regions.get(at);
      JsonNode answer = answers.get(at);
      Query asked =
          new Query(region.box(), Query.Size.DISTRICT, true, WINDOW_MILLIS, 1, 0, false).in(region);
      queries.sample(
          direction(region) instanceof Direction way ? asked.along(way) : asked,
          Clock.millis(),
          0,
          new Reply.Done(cut, () -> Json.windows(answer)));
    }
  }
}
