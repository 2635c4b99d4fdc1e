package io.gridfold.http;

import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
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
          """)
  void withoutTokensOtherSitesAreRefused(String host, String header, int status)
      throws IOException {
    try (var node = new TestNode();
        RawClient client = node.connect()) {
      String rest =
          " HTTP/1.1\r\nHost: " + host + "\r\n" + header + "\r\nContent-Type: text/csv\r\n\r\n";
      assertEquals(status, client.send("GET /v1/datasets" + rest).reply().status());
      assertEquals(status, client.send("POST " + SPEED + "/readings" + rest).reply().status());
    }
  }
}
