package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** A made-up server on the loopback address, whose first reply is bad. */
class S3StoreTest {
  private final AtomicInteger requests = new AtomicInteger();
  private HttpServer server;

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 30})
  void aListingThatBreaksOffIsAskedForAgain(int sentBytes) throws IOException {
    byte[] listing =
        "<ListBucketResult><Contents><Key>some/key</Key><Size>3</Size></Contents></ListBucketResult>"
            .getBytes(StandardCharsets.UTF_8);
    try (var store =
        store(exchange -> {
          exchange.sendResponseHeaders(200, listing.length);
          try (var out = exchange.getResponseBody()) {
            out.write(listing, 0, requests.incrementAndGet() == 1 ? sentBytes : listing.length);
            out.flush();
          }
        })) {
      assertEquals(Map.of("some/key", 3L), store.list("some"));
    }
  }

  @Test
  void aConditionalWriteThatMeetsAConflictIsSentAgain() throws IOException {
    byte[] conflict =
        "<Error><Code>ConditionalRequestConflict</Code></Error>".getBytes(StandardCharsets.UTF_8);
    try (var store =
        store(exchange -> {
          exchange.getRequestBody().readAllBytes();
          if (requests.incrementAndGet() == 1) {
            exchange.sendResponseHeaders(409, conflict.length);
            exchange.getResponseBody().write(conflict);
          } else {
            exchange.sendResponseHeaders(200, -1);
          }
          exchange.close();
        })) {
      assertTrue(store.putIfAbsent("some/key", new byte[3]));
    }
  }

  private S3Store store(HttpHandler handler) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", handler);
    server.start();
    return new S3Store(
        "s3://backups",
        URI.create("http://127.0.0.1:" + server.getAddress().getPort()),
        "us-east-1",
        AwsBasicCredentials.create("made-up", "made-up"));
  }
}
