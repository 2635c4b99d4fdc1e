package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpExchange;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;

/** A made-up server on the loopback address, whose replies are bad. */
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
    byte[] listing = listing("some/key", 3).getBytes(StandardCharsets.UTF_8);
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          403 | InvalidObjectState           |           | is archived
          403 | SignatureDoesNotMatch        | us-east-1 | refuses the credentials
          301 | PermanentRedirect            | eu-west-1 | Give --region eu-west-1
          400 | AuthorizationHeaderMalformed | eu-west-1 | Give --region eu-west-1
          301 | PermanentRedirect            |           | Give its region with --region
          403 | AllAccessDisabled            |           | some/key: no (AllAccessDisabled)
          """)
  void aRefusalIsNamedByItsCause(int status, String code, String region, String cause)
      throws IOException {
    try (var store =
        store(exchange -> {
          if (region != null) {
            exchange.getResponseHeaders().set("x-amz-bucket-region", region);
          }
          reply(exchange, status, error(code));
        })) {
      var failure = assertThrows(IOException.class, () -> store.read("some/key", 0, 1));
      assertTrue(failure.getMessage().contains(cause), failure.getMessage());
      assertEquals(cause.contains("credentials"), failure.getMessage().contains("credentials"));
      assertEquals(cause.contains("archived"), failure instanceof ArchivedException);
    }
  }

  @Test
  void aKeyThatAnArchivedObjectHasIsTaken() throws IOException {
    try (var store =
        store(exchange -> {
          boolean reads = exchange.getRequestMethod().equals("GET");
          reply(exchange, reads ? 403 : 412, error(reads ? "InvalidObjectState" : "Exists"));
        })) {
      assertFalse(store.putIfAbsent("some/key", new byte[3]));
    }
  }

  /** The server ends the upload and loses its reply, so the repeat finds no upload. */
  @ParameterizedTest
  @CsvSource({"some/key,5,true", "some/key,3,false", "some/key2,5,false"})
  void anUploadWhoseLastReplyIsLostCountsIfItsObjectIsWhole(String key, int size, boolean isWhole)
      throws IOException {
    try (var store =
            store(exchange -> {
              String query = exchange.getRequestURI().getQuery();
              if (query.startsWith("uploads")) {
                reply(exchange, 200, "<Result><UploadId>1</UploadId></Result>");
              } else if (query.contains("partNumber")) {
                reply(exchange, 200, "");
              } else if (query.contains("list-type")) {
                reply(exchange, 200, listing(key, size));
              } else if (requests.incrementAndGet() == 1) {
                exchange.close();
              } else {
                reply(exchange, 404, error("NoSuchUpload"));
              }
            });
        var upload = store.upload("some/key")) {
      upload.append(new byte[3]);
      if (isWhole) {
        upload.finish(new byte[2]);
      } else {
        assertThrows(IOException.class, () -> upload.finish(new byte[2]));
      }
      assertTrue(requests.get() > 1);
    }
  }

  @Test
  void deletingWhatIsGoneSucceeds() throws IOException {
    try (var store = store(exchange -> reply(exchange, 404, error("NoSuchKey")))) {
      assertDoesNotThrow(() -> store.delete("some/key"));
    }
  }

  private static String listing(String key, int size) {
    return "<ListBucketResult><Contents><Key>%s</Key><Size>%d</Size></Contents></ListBucketResult>"
        .formatted(key, size);
  }

  private static String error(String code) {
    return "<Error><Code>" + code + "</Code><Message>no</Message></Error>";
  }

  private static void reply(HttpExchange exchange, int status, String text) throws IOException {
    exchange.getRequestBody().readAllBytes();
    byte[] body = text.getBytes(StandardCharsets.UTF_8);
    exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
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
