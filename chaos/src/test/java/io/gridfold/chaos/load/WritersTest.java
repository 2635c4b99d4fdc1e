package io.gridfold.chaos.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.gridfold.chaos.fleet.Fleet;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A made-up node refuses twenty writes in the words that an old connection gets. */
class WritersTest {
  private static final int REFUSALS = 20;
  private static final String REFUSAL =
      """
      {"error": {"code": "unavailable", "message": "deleted since this connection was last used"}}
      """;

  @TempDir Path dir;

  @Test
  void aReadyNodeGetsTheWriteAgainUntilItTakesIt() throws Exception {
    var statuses = new ArrayList<>(Collections.nCopies(REFUSALS, 503));
    statuses.add(200);
    assertEquals(statuses, statusesOfOneWrite(200));
  }

  @Test
  void oneThatIsStartingGetsOnlyTheUsualFourAttempts() throws Exception {
    assertEquals(Collections.nCopies(4, 503), statusesOfOneWrite(503));
  }

  private List<Integer> statusesOfOneWrite(int readiness) throws Exception {
    var writes = new AtomicInteger();
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext("/readyz", exchange -> reply(exchange, readiness, "{}"));
    node.createContext(
        "/v1/datasets",
        exchange -> {
          boolean taken = writes.incrementAndGet() > REFUSALS;
          reply(exchange, taken ? 200 : 503, taken ? "{\"cut\": 1}" : REFUSAL);
        });
    node.start();
    Path file = dir.resolve("history");
    try (var history = new History(file, 1, 0);
        var api = new Api(history, null, null)) {
      var targets = new Targets();
      targets.add(new Target("a", "http://127.0.0.1:" + node.getAddress().getPort()));
      new Writers(api, targets, history, new Fleet(1), Runnable::run)
          .writeTraffic("d", 5, false, new SplittableRandom(1));
    } finally {
      node.stop(0);
    }
    return History.read(file).stream()
        .filter(Event.Write.class::isInstance)
        .map(write -> ((Event.Write) write).call().status())
        .toList();
  }

  private static void reply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }
}
