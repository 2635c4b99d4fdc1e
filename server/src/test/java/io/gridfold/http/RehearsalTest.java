package io.gridfold.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class RehearsalTest {
  @Test
  void aNodeIsReadyOnlyAfterItsRehearsalWhichStoresNothing() throws Exception {
    try (var node = new TestNode();
        var threads = Executors.newSingleThreadExecutor()) {
      node.write("car,2027-01-05T08:00:00Z,52.5,13.4,47.5\n").ok();
      var gate = new CompletableFuture<Void>();
      node.service.gate = gate;
      var warmUp =
          threads.submit(() -> {
            node.server.warmUp(Thread.startVirtualThread(() -> {}));
            return true;
          });
      while (node.service.queries.get() == 0 && !warmUp.isDone()) {
        Thread.sleep(10);
      }
      assertEquals(503, node.get("/readyz").status());
      gate.complete(null);
      assertTrue(warmUp.get());
      node.get("/readyz").ok();
      assertEquals(Set.of("speed"), node.service.readings.keySet());
      assertEquals(1, node.service.readings.get("speed").size());
    }
  }
}
