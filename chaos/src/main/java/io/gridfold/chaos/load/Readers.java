package io.gridfold.chaos.load;

import static io.gridfold.chaos.load.Body.decimal;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.gridfold.chaos.fleet.Box;
import io.gridfold.chaos.fleet.Outline;
import io.gridfold.chaos.fleet.Row;
import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Cars;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Narrowing;
import io.gridfold.chaos.history.Part;
import io.gridfold.chaos.history.Query;
import io.gridfold.chaos.history.Where;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** Asks one node one question, and records the answer. Any thread may call it. */
record Readers(Api api, History history) {
  private static final long TURN_E7 = 3_600_000_000L;

  Call ask(Target node, Query query) {
    return ask(node, query, "", _ -> {});
  }

  /** With further parameters, whose figures the listener finds in the reply. */
  Call ask(Target node, Query query, String further, Consumer<JsonNode> listener) {
    List<Part> parts = new ArrayList<>();
    Call call =
        api.send(
            node,
            api.request(
                node, path(query, query.cols() > 0 ? "grid" : "aggregate") + span(query) + further),
            (_, body) -> {
              JsonNode reply = Api.JSON.readTree(body.readAllBytes());
              parts.addAll(Replies.parts(query, reply));
              listener.accept(reply);
              return reply.required("cut").longValue();
            });
    history.add(new Event.Read(call, query, parts, List.of()));
    return call;
  }

  /** Posts queries that differ only in their regions, and records an answer for each. */
  void askTogether(Target node, List<Query> queries) {
    Query first = queries.getFirst();
    String features =
        queries.stream()
            .map(query -> feature(requireNonNull(requireNonNull(query.narrowing()).outline())))
            .collect(joining(",", "{\"type\":\"FeatureCollection\",\"features\":[", "]}"));
    String path =
        "/v1/datasets/"
            + first.dataset()
            + "/aggregate?"
            + values(requireNonNull(first.narrowing()));
    List<List<Part>> parts = new ArrayList<>();
    Call call =
        api.send(
            node,
            api.request(node, path + span(first))
                .header("Content-Type", "application/geo+json")
                .POST(HttpRequest.BodyPublishers.ofString(features)),
            (_, body) -> {
              JsonNode reply = Api.JSON.readTree(body.readAllBytes());
              for (int at = 0; at < queries.size(); at++) {
                parts.add(Replies.parts(first, reply.required("regions").required(at)));
              }
              return reply.required("cut").longValue();
            });
    for (int at = 0; at < (call.ok() ? queries.size() : 1); at++) {
      history.add(
          new Event.Read(call, queries.get(at), call.ok() ? parts.get(at) : List.of(), List.of()));
    }
  }

  private static String feature(Outline outline) {
    String line = "[" + corners(outline, "],[") + "]";
    String geometry =
        outline.metres() == 0
            ? "\"Polygon\",\"coordinates\":[[" + line + "]]"
            : outline.corners() == 1
                ? "\"Point\",\"coordinates\":" + line
                : "\"LineString\",\"coordinates\":[" + line + "]";
    return "{\"type\":\"Feature\",\"properties\":{\"radius\":%d},\"geometry\":{\"type\":%s}}"
        .formatted(outline.metres(), geometry);
  }

  private static String corners(Outline outline, String between) {
    return IntStream.range(0, outline.corners())
        .mapToObj(at -> decimal(outline.lonE7(at), 7) + "," + decimal(outline.latE7(at), 7))
        .collect(joining(between));
  }

  static String values(Narrowing narrowing) {
    return "min_value="
        + decimal(narrowing.minE6(), 6)
        + "&max_value="
        + decimal(narrowing.maxE6(), 6);
  }

  Call export(Target node, Query query) {
    Event.Read read = digest(node, query);
    history.add(read);
    return read.call();
  }

  /** Exports, and leaves the recording to the caller. */
  Event.Read digest(Target node, Query query) {
    return digest(node, query, _ -> {});
  }

  Event.Read digest(Target node, Query query, Consumer<Row> listener) {
    var digest = new Digest();
    Call call =
        api.send(
            node,
            api.request(node, path(query, "readings") + span(query)),
            (response, body) -> {
              BufferedReader lines = lines(body);
              digest.begin(lines.readLine());
              for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                listener.accept(digest.add(line));
              }
              return cutOf(response);
            });
    return digest.toEvent(call, query);
  }

  /** Lists the datasets, and says whether that worked. */
  boolean list(Target node) {
    Map<String, Event.Kept> datasets = new HashMap<>();
    Call call =
        api.send(
            node,
            api.request(node, "/v1/datasets"),
            (_, body) -> {
              JsonNode reply = Api.JSON.readTree(body.readAllBytes());
              for (JsonNode dataset : reply.required("datasets")) {
                datasets.put(
                    dataset.required("name").stringValue(),
                    new Event.Kept(
                        dataset.required("retention_ms").longValue(),
                        dataset.required("horizon_ms").longValue()));
              }
              return reply.required("cut").longValue();
            });
    history.add(new Event.Listing(call, datasets));
    return call.ok();
  }

  /** Follows a watch for some events, each of which is recorded as an answer of its own. */
  void watch(Target node, Query query, long stepMs, int events) {
    String span = "&window=" + (query.toMs() - query.fromMs()) + "ms&step=" + stepMs + "ms";
    long openedMicros = history.nowMicros();
    long[] dueMicros = {openedMicros};
    Call whole =
        api.send(
            node,
            api.request(node, path(query, "watch") + span),
            (_, body) -> {
              BufferedReader lines = lines(body);
              for (int i = 0; i < events; i++) {
                history.add(event(node, query, nextData(lines), openedMicros, dueMicros[0]));
                dueMicros[0] = history.nowMicros() + stepMs * 1_000;
              }
              return Call.NO_CUT;
            });
    if (!whole.ok()) {
      long startMicros = Math.min(dueMicros[0], whole.endMicros());
      var call =
          new Call(
              node.name(),
              startMicros,
              whole.endMicros(),
              whole.status(),
              Call.NO_CUT,
              whole.error());
      history.add(new Event.Read(call, query, List.of(), List.of()));
    }
  }

  private static JsonNode nextData(BufferedReader lines) throws IOException {
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      if (line.startsWith("data:")) {
        return Api.JSON.readTree(line.substring("data:".length()));
      }
    }
    throw new IOException("the watch ended");
  }

  /** An answer began no earlier than its own {@code now}, and an error no later than it was due. */
  private Event event(Target node, Query query, JsonNode data, long openedMicros, long dueMicros) {
    long endMicros = history.nowMicros();
    if (data.has("error")) {
      long startMicros = Math.min(dueMicros, endMicros);
      var call = new Call(node.name(), startMicros, endMicros, 503, Call.NO_CUT, data.toString());
      return new Event.Read(call, query, List.of(), List.of());
    }
    List<Part> parts = Replies.parts(query, data);
    Event.Start start = history.start();
    long nowMicros = (parts.getFirst().toMs() - start.skewMs() - start.startedMs()) * 1_000;
    long startMicros = Math.clamp(nowMicros, openedMicros, endMicros);
    var call =
        new Call(node.name(), startMicros, endMicros, 200, data.required("cut").longValue(), "");
    return new Event.Read(call, query, parts, List.of());
  }

  static long cutOf(HttpResponse<?> response) {
    return response.headers().firstValueAsLong("Gridfold-Cut").orElseThrow();
  }

  static BufferedReader lines(InputStream body) {
    return new BufferedReader(new InputStreamReader(body, UTF_8));
  }

  static String path(Query query, String endpoint) {
    String path = "/v1/datasets/" + query.dataset() + "/" + endpoint + "?";
    if (!(query.narrowing() instanceof Narrowing narrowing)) {
      return path + bbox(query.box());
    }
    Outline outline = narrowing.outline();
    String place =
        outline == null
            ? bbox(query.box())
            : outline.metres() == 0
                ? "polygon=" + corners(outline, ",")
                : "circle=" + corners(outline, ",") + "," + outline.metres();
    String tags =
        narrowing.where() instanceof Where where
            ? "&where=" + URLEncoder.encode(where.text(), UTF_8)
            : "";
    return path
        + place
        + "&"
        + values(narrowing)
        + tags
        + (narrowing.cars() instanceof Cars cars ? cars.text() : "");
  }

  private static String bbox(Box box) {
    // A box that leaves out less than 30 degrees is taken for a slip unless one edge is a turn off.
    long turnE7 = box.crosses() && (long) box.westE7() - box.eastE7() < TURN_E7 / 12 ? TURN_E7 : 0;
    boolean moveWest = box.eastE7() == -TURN_E7 / 2;
    return "bbox=%s,%s,%s,%s"
        .formatted(
            decimal(box.westE7() - (moveWest ? turnE7 : 0), 7),
            decimal(box.southE7(), 7),
            decimal(box.eastE7() + (moveWest ? 0 : turnE7), 7),
            decimal(box.northE7(), 7));
  }

  static String span(Query query) {
    String bounds =
        query.relative()
            ? "&from=now-" + (query.toMs() - query.fromMs()) + "ms&to=now"
            : (query.fromMs() == 0 ? "" : "&from=" + query.fromMs())
                + (query.toMs() == Query.OPEN ? "" : "&to=" + query.toMs());
    return bounds
        + (query.windowMs() > 0
            ? "&window=" + query.windowMs() + "ms&step=" + query.stepMs() + "ms"
            : "")
        + (query.cols() > 0 ? "&cols=" + query.cols() + "&rows=" + query.rows() : "");
  }
}
