package io.gridfold.bench.run;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.gridfold.bench.http.Api;
import io.gridfold.bench.http.Json;
import io.gridfold.bench.load.Clock;
import io.gridfold.bench.oracle.Erased;
import io.gridfold.bench.workload.Fleet;
import io.gridfold.bench.workload.Text;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** Erases some cars of the first dataset, and tells the oracle from which cut they are gone. */
record ErasedCars(Run run, Api api, Drills.Settings settings) {
  private static final long LOOK_MILLIS = 250;
  private static final long MARGIN_MILLIS = 30_000;

  String erase() throws IOException, InterruptedException {
    Set<Long> sensors = sensors(run.draws());
    List<String> ids =
        sensors.stream()
            .map(one -> US_ASCII.decode(new Text().id(one).bytes()).toString())
            .toList();
    // The oracle takes every new reading for stored, so only repeats may meet the rule.
    long untilMillis = Clock.millis() - run.plan().lateness().toMillis() - MARGIN_MILLIS;
    String path = api.access().path("erasures/drill-" + untilMillis);
    long startNanos = Clock.nanos();
    api.putAsAdmin(
        0, path, Json.MAPPER.writeValueAsString(Map.of("sensors", ids, "to", "" + untilMillis)));
    run.erased(new Erased(sensors, untilMillis, await(path, "drop_cut")));
    double dropSeconds = Clock.secondsSince(startNanos);
    var _ = await(path, "done_cut");
    double doneSeconds = Clock.secondsSince(startNanos);
    Thread.sleep(settings.time());
    return "%d cars, such as %s, left the answers after %s s, done after %s s"
        .formatted(
            ids.size(), ids.getFirst(), Lines.number(dropSeconds), Lines.number(doneSeconds));
  }

  /** The history has other cars than the feed, so each gives its own. */
  private Set<Long> sensors(RandomGenerator random) {
    return run.fleets().all().stream()
        .filter(fleet -> fleet.dataset() == 0)
        .flatMap(fleet -> Stream.generate(() -> any(fleet, random)).limit(settings.erasedCars()))
        .collect(Collectors.toSet());
  }

  private long any(Fleet fleet, RandomGenerator random) {
    return fleet.reading(run.world(), random.nextInt(fleet.cars())).sensor();
  }

  private long await(String path, String cut) throws IOException, InterruptedException {
    long endNanos = Clock.nanos() + settings.recoveryTime().toNanos();
    for (; Clock.nanos() < endNanos; Thread.sleep(LOOK_MILLIS)) {
      try (InputStream reply = api.stream(0, path)) {
        if (Json.MAPPER.readTree(reply).get(cut) instanceof JsonNode known) {
          return known.longValue();
        }
      }
    }
    throw new IOException("the erasure has no " + cut + " within --recovery-time");
  }
}
