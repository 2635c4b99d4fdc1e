package io.gridfold.chaos.load;

import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Promise;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * The clients of a dataset whose drivers are erased one after the other. Every second erasure is
 * lifted. Write number n has the value n for the driver 0, who is never erased, and for the drivers
 * around the one whose turn it is. Any thread may call it.
 */
final class ErasedClients {
  private static final String PATH = "/v1/datasets/chaos-erased";
  private static final long AHEAD_MS = 23 * 3_600_000L;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final Api api;
  private final History history;
  private final AtomicInteger writes = new AtomicInteger();
  private volatile int turn = 1;

  ErasedClients(Api api, History history) {
    this.api = api;
    this.history = history;
  }

  void write(Target node) {
    int number = writes.incrementAndGet();
    int now = turn;
    List<Integer> drivers =
        IntStream.of(0, now - 2, now - 1, now, now + 1)
            .filter(one -> one >= 0)
            .distinct()
            .boxed()
            .toList();
    String body =
        drivers.stream()
            .map(one -> "driver-%s,%s,52.5,13.4,%s\n".formatted(one, history.nowMs(), number))
            .collect(Collectors.joining("", "sensor,time,lat,lon,value\n", ""));
    Api.Reply reply =
        api.json(
            node,
            api.request(node, PATH + "/readings?time_unit=ms")
                .header("Content-Type", "text/csv")
                .POST(BodyPublishers.ofString(body)));
    long earliestCut = reply.body().path("earliest_cut").asLong(reply.call().cut());
    history.add(
        new Event.ErasableWrite(
            reply.call(), number, drivers, reply.body().path("erased").asInt(0), earliestCut));
  }

  boolean export(Target node) {
    Map<Integer, List<Integer>> values = new TreeMap<>();
    Call call =
        api.send(
            node,
            api.request(node, PATH + "/readings"),
            (response, body) -> {
              var lines = Readers.lines(body);
              for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                if (line.startsWith("driver-")) {
                  String[] cells = line.substring("driver-".length()).split(",", -1);
                  values
                      .computeIfAbsent(Integer.valueOf(cells[0]), _ -> new ArrayList<>())
                      .add(Integer.valueOf(cells[4]));
                }
              }
              return Readers.cutOf(response);
            });
    history.add(new Event.ErasableRead(call, call.ok() ? values : Map.of()));
    return call.ok();
  }

  /** Repeats the request until its erasure is done, as an operator may. One caller at a time. */
  synchronized void step(Target node) {
    String path = PATH + "/erasures/driver-" + turn;
    String rule =
        "{\"sensors\": [\"driver-%s\"], \"to\": %s}"
            .formatted(turn, history.start().startedMs() + AHEAD_MS);
    JsonNode state =
        api.json(node, api.destructive(node, path).PUT(BodyPublishers.ofString(rule))).body();
    if (state.has("done_cut")
        && (turn % 2 == 1 || api.json(node, api.request(node, path).DELETE()).call().ok())) {
      turn++;
    }
  }

  /** Records the erasures once none is pending, and what every node then has. */
  void readBack(Targets targets) {
    var all = new ArrayList<JsonNode>();
    boolean ended =
        Pause.until(PATIENCE, () -> list(targets.any(), all))
            && targets.all().stream().allMatch(node -> Pause.until(PATIENCE, () -> export(node)));
    if (!ended) {
      history.incident(Promise.ERASED_ROWS_STAY_ERASED, "the erasures do not end: " + all);
    }
    for (JsonNode one : all) {
      history.add(
          new Event.Erasure(
              Integer.parseInt(one.required("id").asString().substring("driver-".length())),
              one.required("cut").asLong(),
              one.path("drop_cut").asLong(Long.MAX_VALUE),
              one.path("lifted_cut").asLong(Long.MAX_VALUE)));
    }
  }

  private boolean list(Target node, List<JsonNode> into) {
    Call call =
        api.send(
            node,
            api.request(node, PATH + "/erasures"),
            (_, body) -> {
              JsonNode listed = Api.JSON.readTree(body.readAllBytes()).required("erasures");
              into.clear();
              listed.forEach(into::add);
              return Call.NO_CUT;
            });
    return call.ok() && into.stream().allMatch(one -> one.has("done_cut"));
  }
}
