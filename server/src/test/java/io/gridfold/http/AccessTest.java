package io.gridfold.http;

import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.http.client.Tokens;
import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AccessTest {
  private static final String PAD = "-0123456789abcdef";

  @Test
  void eachTokenHasItsRightsAlone() {
    Tokens tokens =
        Tokens.parse(
            List.of(
                "\uFEFF# the fleet",
                "read reader" + PAD,
                "",
                "WRITE\twriter" + PAD + " ",
                "admin admin" + PAD,
                "read both" + PAD,
                "write both" + PAD));
    try (var node = new TestNode(tokens, TestNode.LIMITS, 64 << 20, InstantSource.system())) {
      Map<String, List<Integer>> statuses =
          Map.of(
              "reader", List.of(200, 403, 403),
              "writer", List.of(403, 200, 403),
              "both", List.of(200, 200, 403),
              "admin", List.of(200, 200, 200),
              "stranger", List.of(401, 401, 401));
      statuses.forEach((who, expected) -> {
        String[] headers = {"Authorization", "bearer " + who + PAD, "Content-Type", "text/csv"};
        assertEquals(
            expected,
            List.of(
                node.get("/v1/status", headers).status(),
                node.send("POST", SPEED + "/readings", "", headers).status(),
                node.get("/v1/backup", headers).status()),
            who);
      });
      TestNode.Reply anonymous = node.get("/metrics");
      anonymous.refused(401, "Bearer");
      assertEquals("Bearer", anonymous.header("www-authenticate"));
      node.get("/readyz").ok();
    }
  }

  private static Tokens tokens(String... rights) {
    return Tokens.parse(Stream.of(rights).map(right -> right + " " + right + PAD).toList());
  }

  private static String[] as(String right) {
    return new String[] {"Authorization", "Bearer " + right + PAD, "Content-Type", "text/csv"};
  }

  private static TestNode withOneCar() {
    var node =
        new TestNode(
            tokens("read", "write", "export", "admin"),
            TestNode.LIMITS,
            64 << 20,
            InstantSource.fixed(TestNode.NOW));
    node.send(
            "POST",
            SPEED + "/readings",
            TestNode.HEADER + "van-4711,1799136000000,1,2,3\n",
            as("write"))
        .ok();
    return node;
  }

  private static RawClient open(TestNode node, String path, String right) throws IOException {
    RawClient client = node.connect();
    client.send(
        "GET " + SPEED + path + " HTTP/1.1\r\nAuthorization: Bearer " + right + PAD + "\r\n\r\n");
    assertEquals(200, client.reply().status());
    return client;
  }

  @Test
  void onlyExportAndAdminSeeASensor() {
    try (var node = withOneCar()) {
      for (String right : List.of("export", "admin")) {
        assertTrue(node.get(SPEED + "/readings", as(right)).text().contains("van-4711"));
      }
      node.get(SPEED + "/readings", as("read")).refused(403, "export");
      node.get(SPEED + "/readings", as("write")).refused(403, "export");
      node.get("/v1/backup", as("export")).refused(403, "admin");
      for (String path : node.get("/openapi.json").ok().get("paths").propertyNames()) {
        for (String query :
            List.of("", "?bbox=2,1,2,1", "?bbox=1,0,3,2&cols=9&rows=9", "?from=x")) {
          String reply =
              node.get(path.replace("{name}", "speed").replace("{id}", "x") + query, as("read"))
                  .text();
          assertFalse(reply.contains("4711"), path + query);
        }
      }
    }
  }

  @Test
  void aRevokedTokensRequestsEndAndNoOthers() throws Exception {
    try (var node = withOneCar()) {
      node.service.exportRepeats = Integer.MAX_VALUE;
      try (RawClient watch = open(node, "/watch?step=1h", "read");
          RawClient export = open(node, "/readings", "export");
          RawClient kept = open(node, "/watch?step=1h", "admin");
          RawClient write = node.connect()) {
        write.post(
            "Authorization: Bearer write" + PAD + "\r\nContent-Length: 9\r\nExpect: 100-continue");
        assertEquals(100, write.reply().status());
        node.server.use(Tokens.parse(List.of("admin admin" + PAD, "read new" + PAD)));
        watch.drain();
        export.drain();
        write.reply().refused(401, "does not know");
        TestNode.eventually("the export is closed", () -> node.service.openExports.get() == 0);
        node.get("/v1/status", as("read")).refused(401, "does not know");
        node.get("/v1/status", as("new")).ok();
        assertTrue(kept.chunk().startsWith("data: "));
        assertEquals(1, node.server.openWatches());
      }
    }
  }

  @Test
  void aWrongTokenFileIsRefusedWithoutShowingIt() {
    for (String line : List.of("secret" + PAD, "owner secret" + PAD, "read secret", "# secret")) {
      String message =
          assertThrows(IllegalArgumentException.class, () -> Tokens.parse(List.of(line)))
              .getMessage();
      assertFalse(message.contains("secret"), message);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          127.0.0.1:8400 | Accept: */* | 200
          [::1]:8400 | Origin: http://[::1]:8400 | 200
          localhost | Sec-Fetch-Site: same-origin | 200
          localhost:8400 | Sec-Fetch-Site: none | 200
          localhost:8400 | Sec-Fetch-Site: same-site | 403
          localhost:8400 | Sec-Fetch-Site: cross-site | 403
          localhost:8400 | Origin: http://localhost:8401 | 403
          localhost:8400 | Origin: null | 403
          rebound.example:8400 | Sec-Fetch-Site: same-origin | 403
          127.0.0.1.example | Accept: */* | 403
          example.127.0.0.1 | Accept: */* | 403
          localhost.example:8400 | Origin: http://localhost.example:8400 | 403
          notlocalhost:8400 | Origin: http://notlocalhost:8400 | 403
          local:8400 | Sec-Fetch-Site: same-origin | 403
          localhost:8400 | Origin: http://localhost:8400.example | 403
          localhost:8400 | Origin: http://localhost:840 | 403
          localhost:8400 | Origin: http://notlocalhost:8400 | 403
          """)
  void withoutTokensOtherSitesAreRefused(String host, String header, int status)
      throws IOException {
    try (var node = new TestNode();
        RawClient client = node.connect()) {
      String rest =
          " HTTP/1.1\r\nHost: "
              + host
              + "\r\n"
              + header
              + "\r\nContent-Type: text/csv\r\nContent-Length: 0\r\n\r\n";
      assertEquals(status, client.send("GET /v1/datasets" + rest).reply().status());
      assertEquals(status, client.send("POST " + SPEED + "/readings" + rest).reply().status());
    }
  }
}
