package io.gridfold.chaos.load;

import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Cars;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.Narrowing;
import io.gridfold.chaos.history.Part;
import io.gridfold.chaos.history.Part.Summary;
import io.gridfold.chaos.history.Promise;
import io.gridfold.chaos.history.Query;
import io.gridfold.chaos.history.Query.Kind;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import tools.jackson.databind.JsonNode;

/**
 * Asks questions by car, and for percentiles. A reply of {@code sensors} is recorded as the
 * aggregates that it implies, so the checker judges it as it does any other answer. Any thread may
 * call it.
 */
record Dispatchers(Readers readers, int readingsPerSecond) {
  /** A window has about so many readings at most, so that no reply needs a limit. */
  private static final long MOST_ROWS = 40_000;

  private static final int MOST_CHOSEN = 200;
  private static final int ROWS_JUDGED = 3;

  /** Asks who has been in a box, and then about one of those and its neighbours by number. */
  void ask(Target node, String dataset, Box box, SplittableRandom random) {
    long nowMs = readers.history().nowMs();
    Query recent =
        Query.of(
            Kind.AGGREGATE,
            dataset,
            box,
            nowMs
                - random.nextLong(1, Math.clamp(MOST_ROWS * 1_000 / readingsPerSecond, 2, 30_000)),
            nowMs);
    if (random.nextInt(3) == 0) {
      tally(node, recent);
    }
    List<Long> seen = list(node, recent, random);
    if (seen.isEmpty()) {
      return;
    }
    var cars = new Cars(seen.getFirst(), random.nextBoolean() ? 1 : random.nextInt(1, MOST_CHOSEN));
    Query theirs =
        Query.of(Kind.AGGREGATE, dataset, Box.WORLD, nowMs - 600_000, Query.OPEN).of(cars);
    switch (random.nextInt(4)) {
      case 0 -> list(node, theirs, random);
      case 1 -> readers.ask(node, theirs);
      case 2 -> readers.ask(node, recent.grid(3, 2).of(cars));
      default ->
          readers.export(
              node,
              Query.of(Kind.EXPORT, dataset, Box.WORLD, nowMs - 600_000, Query.OPEN).of(cars));
    }
  }

  /**
   * Asks for percentiles and sensors just after an export of the same readings. The checker judges
   * that export and the totals. Nothing leaves the dataset, so equal counts then mean equal rows.
   */
  private void tally(Target node, Query query) {
    var rows = new ArrayList<Row>();
    Event.Read export =
        readers.digest(
            node,
            Query.of(Kind.EXPORT, query.dataset(), query.box(), query.fromMs(), query.toMs()),
            rows::add);
    readers.history().add(export);
    readers.ask(
        node,
        query,
        Distribution.PARAMETERS,
        reply -> {
          JsonNode window = reply.required("windows").required(0);
          if (export.call().ok()
              && window.required("count").longValue() == rows.size()
              && !new Distribution(rows).isShownBy(window)) {
            readers
                .history()
                .incident(Promise.ANSWERS_ARE_EXACT, reply + " is not of the rows of " + export);
          }
        });
  }

  /** Returns the sensors whose own rows it has recorded. */
  private List<Long> list(Target node, Query query, SplittableRandom random) {
    Api api = readers.api();
    var implied = new LinkedHashMap<Query, Summary>();
    var sensors = new ArrayList<Long>();
    Call call =
        api.send(
            node,
            api.request(node, Readers.path(query, "sensors") + Readers.span(query)),
            (_, body) -> {
              JsonNode reply = Api.JSON.readTree(body.readAllBytes());
              JsonNode rows = reply.required("sensors");
              List<String> ids =
                  rows.valueStream().map(row -> row.required("sensor").stringValue()).toList();
              Replies.require(ids.equals(ids.stream().distinct().sorted().toList()), ids);
              Replies.require(reply.required("matched").intValue() == ids.size(), ids);
              implied.put(
                  query,
                  rows.valueStream().map(Replies::summary).reduce(Summary.EMPTY, Summary::plus));
              for (int i = 0; i < Math.min(ROWS_JUDGED, ids.size()); i++) {
                int row = random.nextInt(ids.size());
                sensors.add(Row.sensorNamed(ids.get(row)));
                imply(query.of(new Cars(sensors.getLast(), 1)), rows.get(row), implied);
              }
              return reply.required("cut").longValue();
            });
    if (!call.ok()) {
      readers.history().add(new Event.Read(call, query, List.of(), List.of()));
      return List.of();
    }
    implied.forEach((asked, summary) ->
        readers
            .history()
            .add(
                new Event.Read(
                    call,
                    asked,
                    List.of(new Part(asked.fromMs(), asked.toMs(), 0, summary)),
                    List.of())));
    return sensors;
  }

  /** A row gives its sensor's totals, that its last reading exists, and that none is later. */
  private static void imply(Query own, JsonNode row, Map<Query, Summary> implied) {
    implied.put(own, Replies.summary(row));
    JsonNode last = row.required("last");
    long timeMs = Replies.millis(last.required("time").stringValue());
    int latE7 = last.required("lat").decimalValue().movePointRight(7).intValueExact();
    int lonE7 = last.required("lon").decimalValue().movePointRight(7).intValueExact();
    long valueE6 = last.required("value").decimalValue().movePointRight(6).longValueExact();
    Replies.require(
        own.box().contains(lonE7, latE7) && timeMs >= own.fromMs() && timeMs < own.toMs(), row);
    var cars = new Cars(Row.sensorNamed(row.required("sensor").stringValue()), 1);
    implied.put(
        Query.of(
                Kind.AGGREGATE,
                own.dataset(),
                new Box(lonE7, latE7, lonE7, latE7),
                timeMs,
                timeMs + 1)
            .narrowed(new Narrowing(null, valueE6, valueE6, null, cars)),
        new Summary(1, BigInteger.valueOf(valueE6), valueE6, valueE6, 0));
    implied.put(
        Query.of(Kind.AGGREGATE, own.dataset(), own.box(), timeMs + 1, own.toMs()).of(cars),
        Summary.EMPTY);
  }
}
