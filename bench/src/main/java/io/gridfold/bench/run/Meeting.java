package io.gridfold.bench.run;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.gridfold.bench.http.Json;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the parts of a run in step, one on each load machine. In a round every part gives a value,
 * waits for the others, and gets all the values. Part 0 holds the rounds on a small HTTP port,
 * which only passes bytes on. One thread of each part uses it.
 */
public final class Meeting implements AutoCloseable {
  private static final String PATH = "/v1/rounds/";
  private static final int CONNECT_TRIES = 600;
  private static final int ROUND_MINUTES = 120;

  private final int part;
  private final int parts;
  private final @Nullable URI address;
  private final @Nullable HttpServer server;
  private final HttpClient client = HttpClient.newHttpClient();
  private final Map<String, CompletableFuture<byte[]>> values = new ConcurrentHashMap<>();
  private int rounds;

  /** Part {@code part}, counted from 0. A single part needs no address. */
  public Meeting(int part, int parts, @Nullable String hostAndPort) throws IOException {
    if (part < 0 || part >= parts || (parts > 1 && hostAndPort == null)) {
      throw new IllegalArgumentException(
          "--part I/N counts from 0 and needs --meet HOST:PORT, not " + part + "/" + parts);
    }
    this.part = part;
    this.parts = parts;
    this.address = parts == 1 ? null : URI.create("http://" + hostAndPort + PATH);
    this.server = address != null && part == 0 ? listen(address) : null;
  }

  private HttpServer listen(URI at) throws IOException {
    var listening = HttpServer.create(new InetSocketAddress(at.getHost(), at.getPort()), parts);
    listening.createContext(PATH, this::hold);
    listening.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    listening.start();
    return listening;
  }

  int part() {
    return part;
  }

  int parts() {
    return parts;
  }

  /** Whether this is the part that watches the cluster and runs the drills. */
  public boolean leads() {
    return part == 0;
  }

  /** Every part's value, in the order of the parts. */
  <T> List<T> gather(T value, Class<T> type) throws IOException, InterruptedException {
    if (address == null) {
      return List.of(value);
    }
    var request =
        HttpRequest.newBuilder(address.resolve(rounds++ + "-" + part))
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.MAPPER.writeValueAsBytes(value)))
            .build();
    for (int tries = 1; ; tries++) {
      try {
        byte[] all = client.send(request, HttpResponse.BodyHandlers.ofByteArray()).body();
        return Json.MAPPER.readerFor(type).<T>readValues(all).readAll();
      } catch (ConnectException e) {
        if (rounds > 1 || tries == CONNECT_TRIES) {
          throw new IOException("part 0 does not answer at " + address.getAuthority(), e);
        }
        Thread.sleep(200);
      }
    }
  }

  /** Part 0's number, once every part has come. */
  public long agree(long number) throws IOException, InterruptedException {
    return gather(number, Long.class).getFirst();
  }

  private void hold(HttpExchange exchange) throws IOException {
    try (exchange) {
      String key = exchange.getRequestURI().getPath().substring(PATH.length());
      value(key).complete(exchange.getRequestBody().readAllBytes());
      var all = new ArrayList<byte[]>();
      for (int other = 0; other < parts; other++) {
        all.add(value(key.substring(0, key.indexOf('-') + 1) + other).join());
      }
      exchange.sendResponseHeaders(200, 0);
      for (byte[] each : all) {
        exchange.getResponseBody().write(each);
        exchange.getResponseBody().write('\n');
      }
    }
  }

  private CompletableFuture<byte[]> value(String key) {
    return values.computeIfAbsent(
        key, _ -> new CompletableFuture<byte[]>().orTimeout(ROUND_MINUTES, TimeUnit.MINUTES));
  }

  @Override
  public void close() {
    client.shutdownNow();
    if (server != null) {
      server.stop(5);
    }
  }
}
