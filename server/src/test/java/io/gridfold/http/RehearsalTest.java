package io.gridfold.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  // A rehearsal has a thread of its own.
  private final HttpSettings settings = TestNode.settings(null, Tokens.NONE, 256 << 20);

  @Test
  void aNodeThatWarmsUpServesButIsNotReady() throws Exception {
    try (var node = new TestNode()) {
      node.server.setWarmingUp(true);
      node.write("car,2027-01-05T08:00:00Z,52.5,13.4,47.5\n").ok();
      assertEquals(503, node.get("/readyz").status());
      node.server.setWarmingUp(false);
      node.get("/readyz").ok();
    }
  }

  @Test
  void aRehearsalOnTheClusterAsksAndStoresNothing() throws Exception {
    try (var node = new TestNode()) {
      node.write("car,2027-01-05T08:00:00Z,52.5,13.4,47.5\n").ok();
      var tiles = node.service.status().join().tiles();
      Rehearsal.onCluster(settings, node.service, tiles, Thread.startVirtualThread(() -> {}));
      assertTrue(node.service.queries.get() > 0);
      assertEquals(Set.of("speed"), node.service.readings.keySet());
      assertEquals(1, node.service.readings.get("speed").size());
    }
  }

  @Test
  void aRehearsalOnAStandInStoresAndAsks() throws Exception {
    var standIn = new MemoryService();
    Rehearsal.onStandIn(settings, standIn);
    assertTrue(standIn.readings.get("stand-in").size() >= 1_000);
    assertTrue(standIn.queries.get() > 0);
  }
}
