package io.gridfold.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.gridfold.http.client.Tokens;
import io.gridfold.http.exchange.HttpSettings;
import io.gridfold.http.exchange.Route;
import io.gridfold.http.exchange.ServerState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class OpenApiTest {
  private static final List<String> PAGE_PATHS = List.of("/", "/page/{name}", "/openapi.json");

  /** A request for each operation, in an order that works: its id, query and body. */
  private static final String CALLS =
      """
      write|on_error=skip|[{"sensor":7,"time":1799136000000,"lat":1,"lon":2,"value":3.5},{}]
      write||[]
      write||[{}]
      writeInflux1|db=speed|speed,id=7 lat=1,lon=2,value=3 1799136000000000000
      writeInflux2|bucket=speed&precision=s|speed,id=7 lat=1,lon=2,value=3 1799136000
      export||
      aggregate||
      aggregate|from=now-3s&to=now&step=1s|
      aggregateRegions|min_value=3|{"type":"Polygon","coordinates":[[[0,0],[9,0],[0,9]]]}
      watchRegions||{}
      aggregate|format=csv|
      grid||
      grid|format=geojson|
      sensors|order=-max&limit=3|
      sensors|format=csv|
      chosenSensors||{"sensors":["7"]}
      pieces|level=24&pieces=0_0,1_0|
      pieces|level=24&pieces=0_0&window=10m&format=packed|
      watch||
      setRetention||{"retention":"30d"}
      declareTags||{"heading":"angle","class":["car"]}
      declareMeasurements||["cars"]
      erase||{"sensors":["7"],"to":"2020-01-01T00:00:00Z","min_value":3.5,"bbox":[1,2,3,4]}
      erase||{"sensors":["7"],"to":"2020-01-01T00:00:00Z","min_value":3.5,"bbox":"1,2,3,4"}
      liftErasure||
      erasure||
      erasures||
      tags||
      datasets||
      status||
      mayStop||
      loss||
      acceptLoss|id=7|
      token||
      noteRestore|cut=7&datasets=2|
      beginRestore|times=1-2&source=a|{}
      noteOrigin|id=1&origin=a&run=b|
      endRestore||
      voidCommands||
      bootstrap||
      drain||
      cancelDrain||
      backup||
      pauseMerging|for=1s|
      pageSettings||
      metrics||
      healthz||
      readyz||
      deleteDataset||
      createDataset||
      """;

  private record Operation(String method, String path, JsonNode spec) {}

  @AutoClose private final TestNode node = new TestNode();
  private final JsonNode spec = node.get("/openapi.json").ok();
  private final Map<String, Operation> operations = new HashMap<>();

  @BeforeEach
  void listOperations() {
    for (var path : spec.get("paths").properties()) {
      for (var method : path.getValue().properties()) {
        operations.put(
            method.getValue().get("operationId").asString(),
            new Operation(
                method.getKey().toUpperCase(Locale.ROOT), path.getKey(), method.getValue()));
      }
    }
  }

  private JsonNode resolve(JsonNode part) {
    return part.has("$ref") ? spec.at(part.get("$ref").asString().substring(1)) : part;
  }

  @Test
  void describesEveryRouteWithItsRightAndParameters() {
    var described = new TreeSet<String>();
    for (Operation operation : operations.values()) {
      List<String> names =
          operation
              .spec
              .path("parameters")
              .valueStream()
              .map(this::resolve)
              .filter(parameter -> parameter.get("in").asString().equals("query"))
              .map(parameter -> parameter.get("name").asString())
              .toList();
      String right = operation.spec.at("/security/0/token/0").asString("");
      described.add(List.of(operation.method, operation.path, right, names).toString());
    }
    var served = new TreeSet<String>();
    HttpSettings settings = TestNode.settings(null, Tokens.NONE, 1);
    var shared = new ServerState(settings, settings.meters(), TestNode.LIMITS, new MemoryService());
    for (Route route : Routes.of(settings, node.service, shared)) {
      if (!PAGE_PATHS.contains(route.path())) {
        String right = route.right() == null ? "" : route.right().word();
        served.add(
            List.of(
                    route.method(),
                    route.path(),
                    right,
                    Objects.requireNonNullElse(route.parameters(), List.of()))
                .toString());
      }
    }
    assertEquals(served, described);
  }

  @Test
  void everyReplyFitsItsSchemaWithNoFieldToSpare() {
    spec.findParents("properties").forEach(OpenApiTest::close);
    var uncalled = new HashSet<>(operations.keySet());
    for (String line : CALLS.lines().toList()) {
      String[] call = line.split("\\|", -1);
      Operation operation = operations.get(call[0]);
      uncalled.remove(call[0]);
      TestNode.Reply reply =
          node.send(
              operation.method,
              operation.path.replace("{name}", "speed").replace("{id}", "case") + "?" + call[1],
              call[2],
              "Content-Type",
              "application/json");
      if (operation.spec.get("responses").has("204")) {
        assertEquals(204, reply.status(), line);
        continue;
      }
      int fine = call[2].endsWith("[1,2,3,4]}") ? 202 : 200;
      assertEquals(
          call[0].startsWith("watch") || call[2].equals("[{}]") ? 400 : fine, reply.status(), line);
      String type = reply.header("content-type").replaceFirst(";.*", "");
      JsonNode content =
          resolve(
                  operation
                      .spec
                      .get("responses")
                      .get(reply.status() == fine ? "" + fine : "default"))
              .get("content");
      assertTrue(content.has(type), line + " gave " + type);
      if (type.endsWith("json")) {
        var schema = (ObjectNode) content.get(type).get("schema").deepCopy();
        schema.set("components", spec.get("components"));
        assertEquals(
            List.of(),
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                .getSchema(schema)
                .validate(reply.json()),
            line);
      }
    }
    assertEquals(Set.of(), uncalled);
  }

  private static void close(JsonNode schema) {
    ((ObjectNode) schema).put("additionalProperties", false);
    schema
        .get("properties")
        .forEach(field -> field.findParents("properties").forEach(OpenApiTest::close));
  }

  @Test
  void servesThePageAndNothingElseOfTheClassPath() {
    TestNode.Reply page = node.get("/");
    assertTrue(page.header("content-security-policy").startsWith("default-src 'self'"));
    List<String> files =
        Pattern.compile("page/[a-z.]+")
            .matcher(page.text())
            .results()
            .map(found -> found.group())
            .toList();
    assertTrue(files.contains("page/leaflet.js"));
    files.forEach(file -> assertEquals(200, node.get("/" + file).status(), file));
    assertEquals("", node.send("HEAD", "/", "").text());
    for (String name :
        List.of("StaticFiles.class", "package-info.class", "..%2Fpage.css", "other.js")) {
      node.get("/page/" + name).refused(404, "no file");
    }
  }
}
