package io.gridfold.http.exchange;

import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridfold.http.TestNode;
import io.gridfold.http.client.Tokens;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;

class OriginsTest {
  private static final String SITE = "https://dispatch.example";
  private static final String ALLOW = "access-control-allow-origin";

  private static TestNode node(Tokens tokens) {
    var origins = Origins.of(List.of("HTTPS://Dispatch.example:443/", "http://[::1]:8080"));
    return new TestNode(tokens, origins, TestNode.LIMITS, 1 << 26, InstantSource.system());
  }

  private static TestNode.Reply preflight(TestNode node, String origin) {
    return node.send(
        "OPTIONS",
        SPEED + "/readings",
        "",
        "Origin",
        origin,
        "Access-Control-Request-Method",
        "POST");
  }

  @Test
  void onlyTheListedOriginsPassWithoutTokens() {
    try (var node = node(Tokens.NONE)) {
      var reply = node.get("/v1/datasets", "Origin", SITE, "Sec-Fetch-Site", "cross-site");
      reply.ok();
      assertEquals(SITE, reply.header(ALLOW));
      assertEquals("origin", reply.header("vary"));
      assertEquals(204, preflight(node, "http://[::1]:8080").status());
      for (String other :
          List.of("null", "http://dispatch.example", SITE + ":8443", SITE + ".other.example")) {
        reply = node.get("/v1/datasets", "Origin", other);
        reply.refused(403, "--allow-origin");
        assertNull(reply.header(ALLOW));
        assertNull(preflight(node, other).header(ALLOW));
      }
    }
  }

  @Test
  void anAllowedPageStillNeedsATokenAndCanReadTheRefusal() {
    try (var node = node(Tokens.parse(List.of("read 0123456789abcdef")))) {
      assertEquals(SITE, preflight(node, SITE).header(ALLOW));
      var reply = node.get("/v1/datasets", "Origin", SITE);
      reply.refused(401, "Authorization");
      assertEquals(SITE, reply.header(ALLOW));
      assertNull(reply.header("access-control-allow-credentials"));
    }
  }

  @Test
  void noneIsAllowedByDefault() {
    try (var node = new TestNode()) {
      assertNull(preflight(node, SITE).header(ALLOW));
    }
  }

  @Test
  void whatIsNoOriginIsRefusedAtTheStart() {
    for (String wrong :
        List.of("*", "null", "", "dispatch.example", SITE + "/map", "https://*.example")) {
      assertThrows(IllegalArgumentException.class, () -> Origins.of(List.of(wrong)), wrong);
    }
  }
}
