package io.gridfold.bench.http;

import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Blocking calls that are no part of the timed load. Any thread may use it. */
public final class Api implements AutoCloseable {
  private static final Duration LOOK_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);
  private static final String ADMIN_CUT = "Gridfold-Admin-Cut";
  private static final int LOOKS_AT_ONCE = 128;

  private final Access access;
  private final HttpClient client;

  public Api(Access access) {
    this.access = access;
    this.client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(access.tls())
            .build();
  }

  public Access access() {
    return access;
  }

  /** The body of a quick GET, if it succeeds. */
  public Optional<String> look(int node, String path) {
    try {
      var response =
          client.send(request(node, path, LOOK_TIMEOUT).build(), BodyHandlers.ofString());
      return response.statusCode() == 200 ? Optional.of(response.body()) : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
  }

  /** The nodes whose ports refuse a connection. A busy or paused node is not among them. */
  public List<URI> notListening() {
    return IntStream.range(0, access.urls().size())
        .boxed()
        .gather(
            Gatherers.mapConcurrent(LOOKS_AT_ONCE, node -> Optional.of(node).filter(this::refuses)))
        .flatMap(node -> node.map(access.urls()::get).stream())
        .toList();
  }

  private boolean refuses(int node) {
    try {
      client.send(request(node, "/healthz", LOOK_TIMEOUT).build(), BodyHandlers.discarding());
      return false;
    } catch (IOException e) {
      return e instanceof ConnectException;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  /** As {@link #look}, on every node, keeping only what {@code read} makes of each body. */
  public <T> List<Optional<T>> lookAtAll(String path, Function<String, T> read) {
    return IntStream.range(0, access.urls().size())
        .boxed()
        .gather(Gatherers.mapConcurrent(LOOKS_AT_ONCE, node -> look(node, path).map(read)))
        .toList();
  }

  /** The body of a GET, as it arrives. */
  public InputStream stream(int node, String path) throws IOException, InterruptedException {
    return call(request(node, path, CALL_TIMEOUT).build());
  }

  public void post(int node, String path) throws IOException, InterruptedException {
    call(request(node, path, CALL_TIMEOUT).POST(BodyPublishers.noBody()).build()).close();
  }

  public byte[] post(int node, String path, String type, byte[] body)
      throws IOException, InterruptedException {
    var request = request(node, path, CALL_TIMEOUT).header("Content-Type", type);
    try (InputStream reply = call(request.POST(BodyPublishers.ofByteArray(body)).build())) {
      return reply.readAllBytes();
    }
  }

  public void put(int node, String path, String json) throws IOException, InterruptedException {
    call(request(node, path, CALL_TIMEOUT).PUT(BodyPublishers.ofString(json)).build()).close();
  }

  /** The same for a request that drops readings, which must name the admin cut. */
  public void putAsAdmin(int node, String path, String json)
      throws IOException, InterruptedException {
    var look = request(node, "/v1/datasets", CALL_TIMEOUT).build();
    String cut =
        client.send(look, BodyHandlers.discarding()).headers().firstValue(ADMIN_CUT).orElse("0");
    var request = request(node, path, CALL_TIMEOUT).header(ADMIN_CUT, cut);
    call(request.PUT(BodyPublishers.ofString(json)).build()).close();
  }

  private InputStream call(HttpRequest request) throws IOException, InterruptedException {
    HttpResponse<InputStream> response = client.send(request, BodyHandlers.ofInputStream());
    if (response.statusCode() / 100 == 2) {
      return response.body();
    }
    try (InputStream body = response.body()) {
      String cause = new String(body.readAllBytes(), StandardCharsets.UTF_8);
      throw new IOException("%s got %d %s".formatted(request.uri(), response.statusCode(), cause));
    }
  }

  private HttpRequest.Builder request(int node, String path, Duration timeout) {
    var request = HttpRequest.newBuilder(access.urls().get(node).resolve(path)).timeout(timeout);
    access.headers().forEach(request::header);
    return request;
  }

  @Override
  public void close() {
    client.shutdownNow();
  }
}
