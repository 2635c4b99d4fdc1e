package io.gridfold.client;

import io.gridfold.client.Transport.Request;
import java.net.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A cluster, reached through any of the nodes whose URLs it was given. Share one among all threads.
 * It needs no closing.
 */
public final class Gridfold {
  private static final String JSON = "application/json";

  private final Caller caller;

  Gridfold(Caller caller) {
    this.caller = caller;
  }

  /** Give several nodes, so that calls go on when one fails. */
  public static ClientBuilder at(List<String> urls) {
    return new ClientBuilder(urls);
  }

  /**
   * The id of the one cluster that this client talks to. It waits as a write does. It is empty if
   * the nodes name none, as those before 0.4.0 do.
   */
  public Optional<String> clusterId() {
    return caller.clusterId();
  }

  /**
   * Stores the readings at one cut, with retries, and returns once they are durable. One bad
   * reading refuses them all. Those past the dataset's retention are left out, and counted in the
   * result.
   */
  public WriteResult write(String dataset, List<Reading> readings) {
    return write(dataset, readings, "fail");
  }

  WriteResult write(String dataset, List<Reading> readings, String onError) {
    var parameters =
        new HashMap<>(Map.of("time_unit", "ms", "early_times", "allow", "on_error", onError));
    if (readings.stream().anyMatch(reading -> !reading.tags().isEmpty())) {
      // A reading's position has its signs, whatever an undeclared tag says.
      parameters.put("hemispheres", "none");
    }
    return write(dataset, JSON, Json.readings(readings), parameters);
  }

  /** The same for a ready body, such as {@code text/csv}, with the HTTP API's parameters. */
  public WriteResult write(
      String dataset, String contentType, byte[] body, Map<String, String> parameters) {
    return Objects.requireNonNull(
        write(List.of(dataset), contentType, body, parameters).get(dataset));
  }

  /**
   * The same for reports that hold a value for each of up to 16 datasets. It returns once all their
   * shares are stored. Each result has the bad rows of the whole body.
   */
  public Map<String, WriteResult> write(
      List<String> datasets, String contentType, byte[] body, Map<String, String> parameters) {
    if (datasets.isEmpty() || datasets.stream().anyMatch(name -> name.contains(","))) {
      throw new IllegalArgumentException("give a list of datasets' names, not " + datasets);
    }
    String path = new Query(String.join(",", datasets), parameters).path("readings");
    return caller.write(new Request("POST", path, contentType, body, false), datasets);
  }

  /** A writer that gathers single readings into batches. Close it. */
  public BatchWriter writer(String dataset, BatchWriter.Settings settings) {
    return new BatchWriter(this, dataset, settings);
  }

  public BatchWriter writer(String dataset) {
    return writer(dataset, BatchWriter.Settings.DEFAULTS);
  }

  public Answer aggregate(Query query) {
    Request request = Request.get(query.path("aggregate"), false);
    return Json.read(caller.read(request, query).bytes(), Answer.class);
  }

  /**
   * Aggregates for each feature of a GeoJSON geometry, Feature or FeatureCollection, which takes
   * the place of the query's box. A point or a line needs the property {@code radius}, in metres.
   */
  public RegionAnswers aggregate(Query query, String geoJson) {
    byte[] reply = ask(query.path("aggregate"), geoJson.getBytes(StandardCharsets.UTF_8));
    return Json.read(reply, RegionAnswers.class);
  }

  /**
   * Posts GeoJSON to a path that only reads, so it is hedged and retried. Gives the reply's body.
   */
  public byte[] ask(String path, byte[] geoJson) {
    return caller.read(new Request("POST", path, "application/geo+json", geoJson, false)).bytes();
  }

  /** Divides the query's box into a heat map. */
  public Grid grid(Query query, int cols, int rows) {
    return get(query.with("cols", "" + cols).with("rows", "" + rows).path("grid"), Grid.class);
  }

  /** Each sensor's totals and last reading. The query may choose 10,000 sensors. */
  public Sensors sensors(Query query) {
    return Json.read(sensorsText(query), Sensors.class);
  }

  /** The same as the node sends it, in the query's {@code format}. */
  public byte[] sensorsText(Query query) {
    String path = new Query(query.dataset(), query.parameters()).path("sensors");
    return caller
        .read(
            query.sensors().isEmpty()
                ? Request.get(path, false)
                : new Request(
                    "POST", path, "application/json", Json.sensors(query.sensors()), false))
        .bytes();
  }

  /** The matching readings as CSV, at one cut. Close it. */
  public Download export(Query query) {
    return download(query.path("readings"));
  }

  /** Streams any resource, such as {@code /v1/backup}. Close it. */
  public Download download(String path) {
    return Objects.requireNonNull(caller.read(Request.get(path, true)).download());
  }

  /**
   * Begins to erase, for good, the readings that a query's times, box, values and sensors choose.
   * Later writes of them are not stored. After a transient failure, call it again.
   */
  public ErasureState erase(String id, Query readings) {
    return prepareErasure(id, readings).get();
  }

  /**
   * The same for those of some sensors.
   *
   * @throws IllegalArgumentException if there are none, or the query has chosen others
   */
  public ErasureState erase(String id, Query readings, List<String> sensors) {
    return prepareErasure(id, readings, sensors).get();
  }

  /** The same call, to be sent once somebody has confirmed it; see {@link #prepare}. */
  public Supplier<ErasureState> prepareErasure(String id, Query readings) {
    Supplier<JsonNode> call = prepare("PUT", readings.erasurePath(id), Json.erasure(readings));
    return () -> ErasureState.of(call.get());
  }

  public Supplier<ErasureState> prepareErasure(String id, Query readings, List<String> sensors) {
    if (sensors.isEmpty()) {
      throw new IllegalArgumentException(
          "the list of sensors is empty. To erase all that the query chooses, give no list");
    }
    if (!readings.sensors().isEmpty()
        && !Set.copyOf(readings.sensors()).equals(Set.copyOf(sensors))) {
      throw new IllegalArgumentException("the query and the list choose different sensors");
    }
    return prepareErasure(id, readings.ofSensors(sensors));
  }

  public ErasureState erasure(String dataset, String id) {
    return ErasureState.of(request("GET", Query.of(dataset).erasurePath(id), null));
  }

  /** The oldest first. */
  public List<ErasureState> erasures(String dataset) {
    JsonNode reply = request("GET", Query.of(dataset).path("erasures"), null);
    return reply.path("erasures").valueStream().map(ErasureState::of).toList();
  }

  /** Lets writes store the readings of an erasure that is done, such as their corrections. */
  public ErasureState liftErasure(String dataset, String id) {
    return ErasureState.of(request("DELETE", Query.of(dataset).erasurePath(id), null));
  }

  /** The datasets, area and rate that this client is held to. It needs the right to read. */
  public TokenInfo token() {
    return get("/v1/token", TokenInfo.class);
  }

  /** The nodes, their health, the newest cut and the merge lag. */
  public JsonNode status() {
    return request("GET", "/v1/status", null);
  }

  /**
   * Any call of the HTTP API that replies with JSON. A GET is hedged and retried. Another method
   * reaches one node at most, so after a transient failure it may or may not have taken effect. One
   * that drops readings takes none that were acknowledged after that failure. It also voids itself
   * before it fails, or else has status 0 and says that it is in doubt.
   */
  public JsonNode request(String method, String path, @Nullable String jsonBody) {
    return prepare(method, path, jsonBody).get();
  }

  /**
   * The same call, to be sent once somebody has confirmed it. If it drops readings, it fails with
   * 412 if another admin command names its dataset from now on.
   */
  public Supplier<JsonNode> prepare(String method, String path, @Nullable String jsonBody) {
    if (method.equals("GET")) {
      return () -> get(path, JsonNode.class);
    }
    byte[] body = Objects.requireNonNullElse(jsonBody, "").getBytes(StandardCharsets.UTF_8);
    var request = new Request(method, path, jsonBody == null ? "" : JSON, body, false);
    var changes =
        caller.changesMeantNow(
            method.equals("DELETE") || request.mayDropReadings() || path.endsWith("/retention"));
    return () -> Json.read(changes.apply(request).bytes(), JsonNode.class);
  }

  /** A reply's JSON and its headers. */
  public record Reply(JsonNode body, HttpHeaders headers) {}

  /** As a {@link #request} with GET, for a caller that needs the reply's headers too. */
  public Reply get(String path) {
    Transport.Body reply = caller.read(Request.get(path, false));
    return new Reply(Json.read(reply.bytes(), JsonNode.class), reply.headers());
  }

  private <T> T get(String path, Class<T> type) {
    return Json.read(caller.read(Request.get(path, false)).bytes(), type);
  }
}
