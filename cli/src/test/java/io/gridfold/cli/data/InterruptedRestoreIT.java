package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.gridfold.api.Service;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.client.GridfoldException;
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

  @Test
  void aRestoreFailsIfItsDatasetIsDeletedMeanwhileAndDoesNotBringItBack() throws Exception {
    Path file = dir.resolve("city.backup");
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (var cluster = TestCluster.start(dir.resolve("new"), 1)) {
      cluster.write(0, "city", Samples.csv(0, 2 * Uploader.BATCH_ROWS));
      Gridfold.run("backup", file, "--url", cluster.urls()).succeeded();
      var client = io.gridfold.client.Gridfold.at(List.of(cluster.url(0))).build();
      client.request("DELETE", "/v1/datasets/city", null);
      proxy.createContext("/", exchange -> deleteBeforeSecondWrite(exchange, client));
      proxy.start();

      String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
      var restore = Gridfold.run("restore", file, "--parallel=1", "--url", url);
      assertEquals(1, restore.status(), restore.err());
      assertTrue(restore.err().contains("city was deleted"), restore.err());
      assertEquals(Map.of(), Retention.ofAll(client));
    } finally {
      proxy.stop(0);
    }
  }

  private void deleteBeforeSecondWrite(HttpExchange exchange, io.gridfold.client.Gridfold client)
      throws IOException {
    String target = exchange.getRequestURI().toString();
    try {
      if (target.endsWith("/readings")) {
        if (changes.incrementAndGet() == 2) {
          client.request("DELETE", "/v1/datasets/city", null);
        }
        String type = exchange.getRequestHeaders().getFirst("Content-Type");
        var written =
            client.write("city", type, exchange.getRequestBody().readAllBytes(), Map.of());
        reply(
            exchange,
            200,
            "{\"accepted\":%d,\"expired\":0,\"cut\":%d}"
                .formatted(written.accepted(), written.cut()));
      } else if (target.startsWith("/v1/")) {
        reply(exchange, 200, client.request(exchange.getRequestMethod(), target, null).toString());
      } else {
        reply(exchange, 200, "{}");
      }
    } catch (GridfoldException e) {
      reply(exchange, e.status(), "{\"error\":{\"message\":\"" + e.getMessage() + "\"}}");
    }
  }

  /** Is unavailable for the first change, lets the second through, and refuses all others. */
  private void pass(HttpExchange exchange, io.gridfold.client.Gridfold client) throws IOException {
    String method = exchange.getRequestMethod();
    String target = exchange.getRequestURI().toString();
    int change = method.equals("PUT") ? changes.incrementAndGet() : 2;
    boolean passes = change == 2 && target.startsWith("/v1/");
    reply(
        exchange,
        change == 1 ? 503 : change == 2 ? 200 : 400,
        passes ? client.request(method, target, null).toString() : "{}");
  }

  private static void reply(HttpExchange exchange, int status, String text) throws IOException {
    byte[] reply = text.getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(status, reply.length);
    try (var out = exchange.getResponseBody()) {
      out.write(reply);
    }
  }
}
