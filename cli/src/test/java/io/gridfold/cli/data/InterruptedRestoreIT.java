package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.gridfold.api.Service;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.client.GridfoldException;
import io.gridfold.input.export.BackupWriter;
import io.gridfold.reading.Tags;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class InterruptedRestoreIT {
  private static final long RETENTION_MILLIS = Duration.ofDays(30).toMillis();

  @TempDir Path dir;
  private final AtomicInteger changes = new AtomicInteger();

  @Test
  void aMergeFinishesARestoreThatEndedJustAfterItMadeADataset() throws Exception {
    Path file = emptyBackup();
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
      assertThrows(
          GridfoldException.class,
          () -> client.request("PUT", "/v1/datasets/city?retention=1d", null));
      assertEquals(Map.of("city", new Retention(RETENTION_MILLIS)), Retention.ofAll(client));
    } finally {
      proxy.stop(0);
    }
  }

  /** The backup takes two writes, so the deletion comes between them or after both. */
  @ParameterizedTest
  @CsvSource({"1,false", "1,true", "2,true"})
  void aRestoreFailsIfItsDatasetIsDeletedMeanwhileAndDoesNotBringItBack(int writes, boolean feed)
      throws Exception {
    Path file = dir.resolve("city.backup");
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (var cluster = TestCluster.start(dir.resolve("new"), 1)) {
      cluster.write(0, "city", Samples.csv(0, 2 * Uploader.BATCH_ROWS));
      Gridfold.run("backup", file, "--url", cluster.urls()).succeeded();
      var client = io.gridfold.client.Gridfold.at(List.of(cluster.url(0))).build();
      client.request("DELETE", "/v1/datasets/city", null);
      Runnable deletion =
          () -> {
            if (changes.incrementAndGet() == writes) {
              client.request("DELETE", "/v1/datasets/city", null);
              if (feed) {
                feed(client);
              }
            }
          };
      proxy.createContext("/", exchange -> relay(exchange, client, () -> {}, deletion));
      proxy.start();

      String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
      var restore = Gridfold.run("restore", file, "--parallel=1", "--url", url);
      assertEquals(1, restore.status(), restore.err());
      assertTrue(restore.err().contains("city was deleted"), restore.err());
      assertEquals(feed ? Map.of("city", Retention.FOREVER) : Map.of(), Retention.ofAll(client));
      if (feed) {
        assertEquals(1, cluster.totals(0, "city").get("count").asInt());
      }
    } finally {
      proxy.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesAMergeIfThatComesWhileItChecksItsFile(boolean feed) throws Exception {
    Path file = emptyBackup();
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (var cluster = TestCluster.start(dir.resolve("new"), 1)) {
      var client = io.gridfold.client.Gridfold.at(List.of(cluster.url(0))).build();
      client.request("PUT", "/v1/datasets/city?retention=1d", null);
      proxy.createContext(
          "/",
          exchange -> {
            // The check lies between the first two listings.
            if (exchange.getRequestURI().getPath().equals("/v1/datasets")
                && changes.incrementAndGet() == 2) {
              client.request("DELETE", "/v1/datasets/city", null);
              if (feed) {
                feed(client);
              }
            }
            relay(exchange, client, () -> {}, () -> {});
          });
      proxy.start();

      String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
      var restore = Gridfold.run("restore", file, "--merge", "--url", url);
      assertEquals(1, restore.status(), restore.err());
      assertTrue(restore.err().contains("city was deleted"), restore.err());
      assertEquals(feed ? Map.of("city", Retention.FOREVER) : Map.of(), Retention.ofAll(client));
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void aDatasetThatAFeedMadeFirstIsGivenNoRetention() throws Exception {
    Path file = emptyBackup();
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (var cluster = TestCluster.start(dir.resolve("new"), 1)) {
      var client = io.gridfold.client.Gridfold.at(List.of(cluster.url(0))).build();
      proxy.createContext("/", exchange -> relay(exchange, client, () -> feed(client), () -> {}));
      proxy.start();

      String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
      var restore = Gridfold.run("restore", file, "--url", url);
      assertEquals(Map.of("city", Retention.FOREVER), Retention.ofAll(client));
      assertEquals(1, cluster.totals(0, "city").get("count").asInt());
      assertEquals(1, restore.status(), restore.err());
      assertTrue(restore.err().contains("city (to be kept for 30 days)"), restore.err());
      Gridfold.run("restore", file, "--merge", "--url", cluster.urls()).succeeded();
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void aDatasetHasItsTagsAndRetentionAsSoonAsItExists() throws Exception {
    Tags tags = Tags.parse("class:car,class:truck");
    Path file = emptyBackup(tags);
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    try (var cluster = TestCluster.start(dir.resolve("new"), 1)) {
      var client = io.gridfold.client.Gridfold.at(List.of(cluster.url(0))).build();
      proxy.createContext(
          "/",
          exchange -> {
            if (Retention.ofAll(client).isEmpty()) {
              relay(exchange, client, () -> {}, () -> {});
            } else {
              reply(exchange, 400, "{}");
            }
          });
      proxy.start();

      String url = "http://127.0.0.1:" + proxy.getAddress().getPort();
      String said = Gridfold.run("restore", file, "--url", url).err();
      assertEquals(Map.of("city", new Retention(RETENTION_MILLIS)), Retention.ofAll(client), said);
      assertEquals(tags, DeclaredTags.of(client, "city"));
      long horizonMillis = Listing.of(client).horizons().get("city");
      assertTrue(horizonMillis > System.currentTimeMillis() - 2 * RETENTION_MILLIS);
    } finally {
      proxy.stop(0);
    }
  }

  private Path emptyBackup() throws IOException {
    return emptyBackup(Tags.NONE);
  }

  private Path emptyBackup(Tags tags) throws IOException {
    var dataset = new Service.DatasetInfo("city", RETENTION_MILLIS, 0, tags);
    var writer = new BackupWriter(new Service.Catalog(9, List.of(dataset)));
    Path file = dir.resolve("city.backup");
    try (var out = Files.newOutputStream(file)) {
      out.write(writer.start());
      out.write(writer.end());
    }
    return file;
  }

  private static void feed(io.gridfold.client.Gridfold client) {
    String old = Samples.HEADER + "bus,2020-01-01T00:00:00Z,1,2,3\n";
    client.write("city", "text/csv", old.getBytes(StandardCharsets.UTF_8), Map.of());
  }

  private static void relay(
      HttpExchange exchange,
      io.gridfold.client.Gridfold client,
      Runnable beforePut,
      Runnable afterWrite)
      throws IOException {
    if (exchange.getRequestMethod().equals("PUT")) {
      beforePut.run();
    }
    String target = exchange.getRequestURI().toString();
    try {
      if (target.endsWith("/readings")) {
        String type = exchange.getRequestHeaders().getFirst("Content-Type");
        var written =
            client.write("city", type, exchange.getRequestBody().readAllBytes(), Map.of());
        afterWrite.run();
        reply(
            exchange,
            200,
            "{\"accepted\":%d,\"expired\":0,\"cut\":%d}"
                .formatted(written.accepted(), written.cut()));
      } else if (target.startsWith("/v1/")) {
        var body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
        var answer =
            client.request(exchange.getRequestMethod(), target, body.isEmpty() ? null : body);
        reply(exchange, 200, answer.toString());
      } else {
        reply(exchange, 200, "{}");
      }
    } catch (GridfoldException e) {
      String code = e.status() == 409 && !e.isTransient() ? "conflict" : "other";
      reply(
          exchange,
          e.status(),
          "{\"error\":{\"code\":\"%s\",\"message\":\"%s\"}}".formatted(code, e.getMessage()));
    }
  }

  /** Is unavailable for the first change, lets the second through, and refuses all after it. */
  private void pass(HttpExchange exchange, io.gridfold.client.Gridfold client) throws IOException {
    String method = exchange.getRequestMethod();
    String target = exchange.getRequestURI().toString();
    int change = method.equals("PUT") || changes.get() >= 2 ? changes.incrementAndGet() : 2;
    boolean passes = change == 2 && target.startsWith("/v1/");
    var body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
    reply(
        exchange,
        change == 1 ? 503 : change == 2 ? 200 : 400,
        passes ? client.request(method, target, body.isEmpty() ? null : body).toString() : "{}");
  }

  private static void reply(HttpExchange exchange, int status, String text) throws IOException {
    byte[] reply = text.getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(status, reply.length);
    try (var out = exchange.getResponseBody()) {
      out.write(reply);
    }
  }
}
