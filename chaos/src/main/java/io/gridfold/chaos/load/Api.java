package io.gridfold.chaos.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.chaos.history.Call;
import io.gridfold.chaos.history.Event;
import io.gridfold.chaos.history.History;
import io.gridfold.chaos.history.Promise;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends one request to one node and says how it ended. Any thread may call it. */
public final class Api implements AutoCloseable {
  static final JsonMapper JSON =
      JsonMapper.builder().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS).build();

  /** Well past the five seconds in which a node must reply, so that a late reply is seen. */
  private static final Duration PATIENCE = Duration.ofSeconds(8);

  private static final Duration STREAM_PATIENCE = Duration.ofSeconds(20);

  private static final String ADMIN_CUT = "Gridfold-Admin-Cut";

  /** Reads the body of a success and returns its cut. A runtime exception means it is malformed. */
  interface BodyReader {
    long read(HttpResponse<?> response, InputStream body) throws IOException;
  }

  /** A reply that is one JSON object, which is missing unless the call succeeded. */
  public record Reply(Call call, JsonNode body) {}

  private final History history;
  private final HttpClient client;
  private final @Nullable String token;
  private final Map<Target, String> clusterIds = new ConcurrentHashMap<>();
  private final AtomicLong adminCut = new AtomicLong();

  public Api(History history, @Nullable String token, @Nullable Path caFile)
      throws IOException, GeneralSecurityException {
    this.history = history;
    this.token = token;
    client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .executor(Executors.newVirtualThreadPerTaskExecutor())
            .sslContext(caFile == null ? SSLContext.getDefault() : trusting(caFile))
            .build();
  }

  private static SSLContext trusting(Path caFile) throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream in = Files.newInputStream(caFile)) {
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(in));
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  HttpRequest.Builder request(Target node, String path) {
    var request = HttpRequest.newBuilder(URI.create(node.url() + path)).timeout(PATIENCE);
    return token == null ? request : request.header("Authorization", "Bearer " + token);
  }

  /** A request that may drop readings, and so names the highest admin cut of any reply. */
  HttpRequest.Builder destructive(Target node, String path) {
    return request(node, path).header(ADMIN_CUT, Long.toString(adminCut.get()));
  }

  public boolean isReady(Target node) {
    return send(node, request(node, "/readyz"), (_, _) -> Call.NO_CUT).ok();
  }

  /** Founds a cluster through one of its founders, and says whether that is done. */
  public boolean bootstrap(Target founder) {
    var request =
        request(founder, "/v1/bootstrap?replace=any").POST(HttpRequest.BodyPublishers.noBody());
    return send(founder, request, (_, _) -> Call.NO_CUT).ok();
  }

  public Reply status(Target node) {
    return json(node, request(node, "/v1/status"));
  }

  Reply json(Target node, HttpRequest.Builder request) {
    JsonNode[] parsed = {JSON.missingNode()};
    Call call =
        send(
            node,
            request,
            (_, body) -> {
              parsed[0] = JSON.readTree(body.readAllBytes());
              return parsed[0].required("cut").longValue();
            });
    return new Reply(call, parsed[0]);
  }

  Call send(Target node, HttpRequest.Builder request, BodyReader reader) {
    long startMicros = history.nowMicros();
    HttpRequest built = request.build();
    int status = Call.NO_REPLY;
    long cut = Call.NO_CUT;
    String error = "";
    try {
      var response = client.send(built, HttpResponse.BodyHandlers.ofInputStream());
      noteCluster(node, response);
      response
          .headers()
          .firstValueAsLong(ADMIN_CUT)
          .ifPresent(seen -> adminCut.accumulateAndGet(seen, Math::max));
      try (var body = new WatchedStream(response.body(), STREAM_PATIENCE)) {
        if (response.statusCode() == 200 || response.statusCode() == 202) {
          cut = reader.read(response, body);
        } else {
          error = new String(body.readAllBytes(), UTF_8);
          checkError(response, error);
        }
      }
      status = response.statusCode();
    } catch (IOException e) {
      error = e.toString();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      error = e.toString();
    } catch (RuntimeException e) {
      error = e.toString();
      malformed(built.uri() + ": " + e);
    }
    return new Call(node.name(), startMicros, history.nowMicros(), status, cut, error);
  }

  /** A node in no cluster names none, but it may then only refuse, or tell of itself. */
  private void noteCluster(Target node, HttpResponse<?> response) {
    String id = response.headers().firstValue("Gridfold-Cluster").orElse("");
    boolean isAnswer =
        (response.statusCode() == 200 || response.statusCode() == 404)
            && response.uri().getPath().startsWith("/v1/datasets");
    if ((isAnswer || !id.isEmpty()) && !id.equals(clusterIds.put(node, id))) {
      history.add(new Event.ClusterNamed(history.nowMicros(), node.name(), id));
    }
  }

  /** Closes its connections. */
  @Override
  public void close() {
    client.shutdownNow();
  }

  void malformed(String text) {
    history.incident(Promise.REPLIES_ARE_WELL_FORMED, text);
  }

  private static void checkError(HttpResponse<?> response, String body) {
    if (!response.uri().getPath().startsWith("/v1/")) {
      return;
    }
    JsonNode error = JSON.readTree(body).required("error");
    if (error.required("code").asString().isEmpty()
        || error.required("message").asString().isEmpty()
        || (response.statusCode() == 429
            && response.headers().firstValue("Retry-After").isEmpty())) {
      throw new IllegalArgumentException("an error lacks its code, cause or Retry-After: " + body);
    }
  }
}
