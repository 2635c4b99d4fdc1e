package io.gridfold.http.exchange;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.api.Refusal;
import io.gridfold.http.TestNode;
import org.junit.jupiter.api.Test;

class ReadinessTest {
  @Test
  void aProxyIsDeclinedOnlyByANodeThatCannotServe() throws Exception {
    try (var node = new TestNode()) {
      node.service.checking = true;
      assertEquals(503, node.get("/readyz").status());
      assertEquals(200, node.get("/v1/datasets", "Gridfold-If-Ready", "yes").status());
      assertEquals(200, node.get("/healthz", "Gridfold-If-Ready", "yes").status());

      node.service.refusal = new Refusal(Refusal.Reason.UNAVAILABLE, "no majority");
      assertEquals(502, node.get("/healthz", "Gridfold-If-Ready", "yes").status());
    }
  }
}
