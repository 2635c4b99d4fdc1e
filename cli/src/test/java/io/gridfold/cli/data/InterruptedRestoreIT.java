package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.gridfold.api.Service;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.input.BackupWriter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InterruptedRestoreIT {
  private static final long RETENTION_MILLIS = Duration.ofDays(30).toMillis();

  @TempDir Path dir;
  private final AtomicInteger changes = new AtomicInteger();

  @Test
  void aMergeFinishesARestoreThatEndedJustAfterItMadeADataset() throws Exception {
    var dataset = new Service.DatasetInfo("city", RETENTION_MILLIS, 0);
    var writer = new BackupWriter(new Service.Catalog(9, List.of(dataset)));
    Path file = dir.resolve("city.backup");
    try (var out = Files.newOutputStream(file)) {
      out.write(writer.start());
      out.write(writer.end());
    }
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (var cluster = TestCluster.start(dir.resolve("new"), 1)) {
      var client = io.gridfold.client.Gridfold.at(List.of(cluster.url(0))).build();
      proxy.createContext("/", exchange -> pass(exchange, client));
      proxy.start();
      String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
      assertEquals(1, Gridfold.run("restore", file, "--url", url).status());
      assertEquals(1, Retention.ofAll(client).size());
      long horizonMillis = cluster.json(0, "/v1/datasets").at("/datasets/0/horizon_ms").asLong();
      assertTrue(horizonMillis > System.currentTimeMillis() - 2 * RETENTION_MILLIS);

      Gridfold.run("restore", file, "--merge", "--url", cluster.urls()).succeeded();
      client.request("PUT", "/v1/datasets/city?retention=1d", null);
      assertEquals(Map.of("city", new Retention(RETENTION_MILLIS)), Retention.ofAll(client));
    } finally {
      proxy.stop(0);
    }
  }

  /** Is unavailable for the first change, lets the second through, and refuses all others. */
  private void pass(HttpExchange exchange, io.gridfold.client.Gridfold client) throws IOException {
    String method = exchange.getRequestMethod();
    String target = exchange.getRequestURI().toString();
    int change = method.equals("PUT") ? changes.incrementAndGet() : 2;
    boolean passes = change == 2 && target.startsWith("/v1/");
    byte[] reply =
        (passes ? client.request(method, target, null).toString() : "{}")
            .getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(change == 1 ? 503 : change == 2 ? 200 : 400, reply.length);
    try (var out = exchange.getResponseBody()) {
      out.write(reply);
    }
  }
}
