package io.gridfold.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.http.client.Tokens;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Every operation, with every kind of token. */
class RightsTest {
  private static final String PAD = "-0123456789abcdef";
  private static final List<String> RIGHTS = List.of("read", "write", "export", "admin");
  private static final String OPEN = "open";
  private static final Map<String, String> NEEDS =
      """
      POST /v1/datasets/{name}/readings write
      POST /write write
      POST /api/v2/write write
      GET /v1/datasets/{name}/readings export
      GET /v1/datasets/{name}/sensors export
      POST /v1/datasets/{name}/sensors export
      GET /v1/datasets/{name}/aggregate read
      GET /v1/datasets/{name}/grid read
      GET /v1/datasets/{name}/pieces read
      GET /v1/datasets/{name}/watch read
      POST /v1/datasets/{name}/aggregate read
      POST /v1/datasets/{name}/watch read
      GET /v1/datasets read
      GET /v1/status read
      GET /v1/nodes/{name}/may-stop read
      GET /v1/loss read
      POST /v1/loss/accept admin
      POST /v1/commands/void admin
      PUT /v1/datasets/{name}/measurements admin
      GET /v1/token read
      POST /v1/restores write
      GET /v1/page-settings read
      GET /metrics read
      PUT /v1/datasets/{name} admin
      PUT /v1/datasets/{name}/retention admin
      PUT /v1/datasets/{name}/tags admin
      GET /v1/datasets/{name}/tags any
      DELETE /v1/datasets/{name} admin
      GET /v1/datasets/{name}/erasures admin
      GET /v1/datasets/{name}/erasures/{id} admin
      PUT /v1/datasets/{name}/erasures/{id} admin
      DELETE /v1/datasets/{name}/erasures/{id} admin
      PUT /v1/datasets/{name}/restore admin
      POST /v1/datasets/{name}/restore admin
      DELETE /v1/datasets/{name}/restore admin
      POST /v1/nodes/{name}/drain admin
      DELETE /v1/nodes/{name}/drain admin
      POST /v1/drills/pause-merging admin
      POST /v1/bootstrap admin
      GET /v1/backup admin
      GET /healthz open
      GET /readyz open
      GET /openapi.json open
      GET / open
      GET /page/{name} open
      """
          .lines()
          .collect(
              Collectors.toMap(
                  line -> line.substring(0, line.lastIndexOf(' ')),
                  line -> line.substring(line.lastIndexOf(' ') + 1)));

  @AutoClose
  private final TestNode node =
      new TestNode(
          Tokens.parse(RIGHTS.stream().map(right -> right + " " + right + PAD).toList()),
          TestNode.LIMITS,
          64 << 20,
          InstantSource.system());

  @Test
  void everyDocumentedOperationIsListedHere() {
    node.get("/openapi.json")
        .ok()
        .get("paths")
        .properties()
        .forEach(path ->
            path.getValue().propertyNames().stream()
                .filter(method -> !method.equals("parameters"))
                .forEach(method -> {
                  String operation = method.toUpperCase(Locale.ROOT) + " " + path.getKey();
                  assertTrue(NEEDS.containsKey(operation), operation);
                }));
  }

  @Test
  void anOperationTakesItsOwnRightOrAdminAndNoOther() {
    NEEDS.forEach((operation, needed) -> {
      for (String right : RIGHTS) {
        int status = status(operation, "Bearer " + right + PAD);
        boolean allowed = List.of(right, OPEN, "any").contains(needed) || right.equals("admin");
        assertEquals(allowed, status != 403, right + ": " + operation);
        assertNotEquals(401, status, right + ": " + operation);
      }
      assertEquals(needed.equals(OPEN), status(operation, "") != 401, operation);
    });
  }

  @Test
  void onlyTheWholeTokenCounts() {
    String token = "admin" + PAD;
    for (String almost :
        List.of(
            token.substring(0, token.length() - 1),
            token.substring(1),
            token + "0",
            "0" + token,
            token.toUpperCase(Locale.ROOT),
            token.replace('f', 'g'),
            "a",
            "")) {
      assertEquals(401, status("GET /v1/status", "Bearer " + almost), almost);
    }
    assertEquals(401, status("GET /v1/status", "Digest " + token));
    assertEquals(401, status("GET /v1/status", token));
  }

  @Test
  void aConnectionKeepsNoRightFromItsEarlierRequests() throws IOException {
    try (RawClient client = node.connect()) {
      String request = "GET /v1/status HTTP/1.1\r\n";
      assertEquals(
          200,
          client.send(request + "Authorization: Bearer admin" + PAD + "\r\n\r\n").reply().status());
      assertEquals(401, client.send(request + "\r\n").reply().status());
    }
  }

  private int status(String operation, String authorization) {
    String[] parts = operation.replace("{name}", "absent").replace("{id}", "x").split(" ", 2);
    // A parameter that no path takes is refused after the rights, and so nothing is changed.
    return node.send(parts[0], parts[1] + "?unknown=1", "", "Authorization", authorization)
        .status();
  }
}
