package io.gridfold.cli.binary;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import tools.jackson.databind.json.JsonMapper;

/** Answers a schema registry's look-ups on loopback. It knows the schema of a car as id 7. */
public final class RegistryStub implements AutoCloseable {
  public final List<String> asked = new CopyOnWriteArrayList<>();

  /** What it answers in place of anything else, or 0. */
  public volatile int status;

  /** What it says with any status but 200. */
  public volatile String refusal = "{\"error_code\":40403}";

  /** The header that a request needs, if any. */
  public volatile String authorization;

  private final Map<String, Map<String, ?>> replies = new ConcurrentHashMap<>();
  private final HttpServer server;

  public RegistryStub() throws IOException {
    this(HttpServer.create());
  }

  private RegistryStub(HttpServer server) throws IOException {
    this.server = server;
    put("/schemas/ids/7", Map.of("schema", Files.readString(Records.file("car.avsc"))));
    server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
  }

  static RegistryStub secured(SSLContext tls) throws IOException {
    var server = HttpsServer.create();
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    return new RegistryStub(server);
  }

  /** A path with no query stands for any. */
  public void put(String path, Map<String, ?> reply) {
    replies.put(path, reply);
  }

  public URI url() {
    String scheme = server instanceof HttpsServer ? "https" : "http";
    return URI.create(scheme + "://127.0.0.1:" + server.getAddress().getPort());
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      boolean allowed =
          authorization == null
              || authorization.equals(exchange.getRequestHeaders().getFirst("Authorization"));
      var reply =
          replies.getOrDefault(path + "?" + exchange.getRequestURI().getQuery(), replies.get(path));
      int code = status != 0 ? status : !allowed ? 401 : reply != null ? 200 : 404;
      asked.add(path);
      byte[] body =
          code == 200 && status == 0
              ? JsonMapper.shared().writeValueAsBytes(reply)
              : refusal.getBytes(UTF_8);
      exchange.sendResponseHeaders(code, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
