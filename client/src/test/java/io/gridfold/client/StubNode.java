package io.gridfold.client;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** An HTTP server on loopback that answers as a test tells it to. */
final class StubNode implements AutoCloseable {
  record Seen(String target, String authorization, String cluster, String body) {}

  interface Script {
    void answer(HttpExchange exchange, Seen request) throws IOException, InterruptedException;
  }

  static final Script PAUSED = (exchange, request) -> new CountDownLatch(1).await();

  final List<Seen> seen = new CopyOnWriteArrayList<>();
  volatile String cluster = "c1";
  volatile Script readiness = reply(200, "{}");
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer server;

  StubNode(Script script) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setExecutor(threads);
    server.createContext(
        "/",
        exchange -> {
          var request =
              new Seen(
                  exchange.getRequestURI().toString(),
                  exchange.getRequestHeaders().getFirst("Authorization"),
                  exchange.getRequestHeaders().getFirst("Gridfold-Cluster"),
                  new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
          if (cluster != null) {
            exchange.getResponseHeaders().add("Gridfold-Cluster", cluster);
          }
          try {
            if (request.target().equals("/readyz")) {
              readiness.answer(exchange, request);
            } else {
              seen.add(request);
              script.answer(exchange, request);
            }
          } catch (InterruptedException e) {
            throw new IOException("this drops the connection", e);
          }
        });
    server.start();
  }

  static Script reply(int status, String json) {
    return (exchange, request) -> {
      byte[] body = json.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
      exchange.close();
    };
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    threads.shutdownNow();
    server.stop(0);
  }
}
