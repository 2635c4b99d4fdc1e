package io.gridfold.http;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Meters;
import io.gridfold.http.client.Tokens;
import io.gridfold.http.exchange.HttpSettings;
import io.gridfold.http.exchange.Origins;
import io.gridfold.http.socket.HttpLimits;
import io.gridfold.runtime.HalfOpenEpoll;
import io.gridfold.store.Counters;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A real server on a free loopback port, over a {@link MemoryService}, and a client for it. */
public final class TestNode implements AutoCloseable {
  private static final Executor WORKERS = task -> Thread.ofPlatform().daemon().start(task);

  public static final Instant NOW = Instant.parse("2027-01-05T08:00:01.234Z");
  public static final String SPEED = "/v1/datasets/speed";
  public static final String HEADER = "sensor,time,lat,lon,value\n";
  public static final HttpLimits LIMITS = HttpLimits.forMemory(1 << 30);

  private static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  public record Reply(int status, java.net.http.HttpHeaders headers, byte[] bytes) {
    public String text() {
      return new String(bytes, StandardCharsets.UTF_8);
    }

    JsonNode json() {
      return JSON.readTree(bytes);
    }

    public JsonNode ok() {
      assertEquals(200, status, text());
      return json();
    }

    public String header(String name) {
      return headers.firstValue(name).orElse(null);
    }

    public void refused(int expectedStatus, String words) {
      refused(expectedStatus, words, json().path("error"));
    }

    /** On InfluxDB 1's path, {@code error} is text, and the details stand beside it. */
    public void refusedAsInflux1(int expectedStatus, String words) {
      assertTrue(json().path("error").isString(), text());
      refused(expectedStatus, words, json());
    }

    private void refused(int expectedStatus, String words, JsonNode error) {
      assertEquals(expectedStatus, status, text());
      assertTrue(error.path("code").isString(), text());
      assertTrue(error.path("message").asString().contains(words), text());
    }
  }

  public final MemoryService service = new MemoryService();
  public final List<String> log = new CopyOnWriteArrayList<>();
  public final Counters counters = new Counters();
  public final HttpServer server;
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, HalfOpenEpoll.newFactory());

  public TestNode() {
    this(Tokens.NONE, LIMITS, 256 << 20, InstantSource.fixed(NOW));
  }

  public TestNode(HttpLimits limits, long memoryBytes) {
    this(Tokens.NONE, limits, memoryBytes, InstantSource.fixed(NOW));
  }

  public TestNode(Tokens tokens, HttpLimits limits, long memoryBytes, InstantSource clock) {
    this(tokens, Origins.of(List.of()), limits, memoryBytes, clock);
  }

  public TestNode(
      Tokens tokens, Origins origins, HttpLimits limits, long memoryBytes, InstantSource clock) {
    service.clock = clock;
    try {
      server =
          new HttpServer(
              settings(loops, tokens, origins, memoryBytes, counters, log), service, limits);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static HttpSettings settings(EventLoopGroup loops, Tokens tokens, long memoryBytes) {
    return settings(
        loops, tokens, Origins.of(List.of()), memoryBytes, Meters.NONE, new ArrayList<>());
  }

  private static HttpSettings settings(
      EventLoopGroup loops,
      Tokens tokens,
      Origins origins,
      long memoryBytes,
      Meters meters,
      List<String> log) {
    return new HttpSettings(
        "127.0.0.1",
        0,
        loops,
        EpollServerSocketChannel.class,
        WORKERS,
        WORKERS,
        null,
        tokens,
        origins,
        meters,
        () -> Thread.currentThread() instanceof FastThreadLocalThread ? "on a loop" : "up 1\n",
        log::add,
        memoryBytes,
        null);
  }

  /** New connections use TLS from now on. Gives a context that trusts the certificate. */
  public SSLContext useTls(Path folder) throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    var command = new ArrayList<>(List.of(keytool, "-genkeypair", "-keyalg", "EC"));
    command.addAll(List.of("-dname", "CN=node", "-keystore", "keys", "-storepass", "secret"));
    Programs.output(new ProcessBuilder(command).directory(folder.toFile()));
    char[] password = "secret".toCharArray();
    var store = KeyStore.getInstance(folder.resolve("keys").toFile(), password);
    var keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, password);
    server.use(SslContextBuilder.forServer(keys).build());
    var trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    var context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  String url() {
    return "http://127.0.0.1:" + server.port();
  }

  public Reply get(String path, String... headers) {
    return send("GET", path, new byte[0], headers);
  }

  public Reply write(String rows) {
    return send("POST", SPEED + "/readings", HEADER + rows, "Content-Type", "text/csv");
  }

  public Reply send(String method, String path, String body, String... headers) {
    return send(method, path, body.getBytes(StandardCharsets.UTF_8), headers);
  }

  public Reply send(String method, String path, byte[] body, String... headers) {
    var request =
        HttpRequest.newBuilder(URI.create(url() + path))
            .method(method, BodyPublishers.ofByteArray(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    HttpResponse<byte[]> response =
        CLIENT
            .sendAsync(request.build(), BodyHandlers.ofByteArray())
            .orTimeout(60, TimeUnit.SECONDS)
            .join();
    return new Reply(response.statusCode(), response.headers(), response.body());
  }

  public RawClient connect() throws IOException {
    return new RawClient(server.port());
  }

  public static byte[] gzip(byte[] bytes) throws IOException {
    var packed = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(packed)) {
      out.write(bytes);
    }
    return packed.toByteArray();
  }

  public static void eventually(String what, BooleanSupplier condition)
      throws InterruptedException {
    for (int waits = 0; !condition.getAsBoolean(); waits++) {
      assertTrue(waits < 6000, "never happened: " + what);
      Thread.sleep(5);
    }
  }

  @Override
  public void close() {
    service.gate.complete(null);
    server.close();
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
