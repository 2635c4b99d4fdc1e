package io.gridfold.cli.binary;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.cli.text.TextFile;
import io.gridfold.client.Trust;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * Asks a schema registry over HTTP. Only its own 404 says anything about a record: other trouble is
 * outwaited, or ends the command with an {@link IllegalStateException}. One thread uses it.
 */
final class RegistryCalls {
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(200);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(5);
  private static final int MOST_REPLY_BYTES = 16 << 20;

  private final String url;
  private final @Nullable String authorization;
  private final HttpClient http;
  private final Consumer<String> notices;

  RegistryCalls(
      URI url, @Nullable Path credentialsFile, @Nullable Path caFile, Consumer<String> notices)
      throws IOException {
    if (!("http".equals(url.getScheme()) || "https".equals(url.getScheme()))
        || url.getHost() == null
        || url.getUserInfo() != null
        || url.getQuery() != null) {
      throw new IOException(
          "--schema-registry must look like https://HOST:PORT. A password goes in"
              + " --registry-credentials");
    }
    if (caFile != null && !url.getScheme().equals("https")) {
      throw new IOException("--registry-ca-file needs a --schema-registry that begins with https");
    }
    this.url = url.toString().replaceFirst("/+$", "");
    this.notices = notices;
    authorization = credentialsFile == null ? null : authorization(credentialsFile);
    var builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    http = (caFile == null ? builder : builder.sslContext(Trust.of(caFile))).build();
  }

  private static String authorization(Path file) throws IOException {
    String pair = TextFile.read(file).strip();
    if (!pair.contains(":") || pair.lines().count() > 1) {
      throw new IOException(file + " must hold one line, user:password");
    }
    return "Basic " + Base64.getEncoder().encodeToString(pair.getBytes(UTF_8));
  }

  /** The reply, which has a schema's text, or none if the registry does not know the path. */
  Optional<JsonNode> get(String path) {
    for (Duration pause = FIRST_PAUSE; ; ) {
      String trouble;
      try {
        HttpResponse<byte[]> reply = send(path);
        int status = reply.statusCode();
        JsonNode body = json(reply.body());
        // A proxy that has lost its route gives a 404 too, but none with the registry's code.
        boolean isProxys = status == 404 && body.path("error_code").asInt(0) == 0;
        if (status != 408 && status != 429 && status < 500 && !isProxys) {
          return read(path, status, body);
        }
        trouble = isProxys ? "another server gives 404 in its place" : "it gives " + status;
      } catch (CompletionException e) {
        if (Stream.iterate((Throwable) e, cause -> cause != null, Throwable::getCause)
            .anyMatch(CertificateException.class::isInstance)) {
          throw failure(
              "has a certificate that is not trusted. Check its name, and --registry-ca-file");
        }
        trouble = String.valueOf(e.getCause());
      }
      pause = pause(trouble, pause);
    }
  }

  /** Repeats a question until it has an answer, or it has been asked after some time. */
  Optional<JsonNode> await(String path, Supplier<Optional<JsonNode>> question, long untilMillis) {
    for (Duration pause = FIRST_PAUSE; ; ) {
      boolean isLast = System.currentTimeMillis() >= untilMillis;
      Optional<JsonNode> answer = question.get();
      if (answer.isPresent() || isLast) {
        return answer;
      }
      pause = pause("it does not know " + path + " yet", pause);
    }
  }

  /** Gives the next pause. */
  private Duration pause(String trouble, Duration pause) {
    notices.accept("waiting for the schema registry at " + url + ": " + trouble);
    LockSupport.parkNanos(pause.toNanos());
    return Duration.ofNanos(Math.min(2 * pause.toNanos(), LONGEST_PAUSE.toNanos()));
  }

  private HttpResponse<byte[]> send(String path) {
    var request =
        HttpRequest.newBuilder(URI.create(url + path))
            .timeout(PATIENCE)
            .header("Accept", "application/vnd.schemaregistry.v1+json, application/json");
    if (authorization != null) {
      request.header("Authorization", authorization);
    }
    // The request's own time-out ends with the reply's head.
    return http.sendAsync(
            request.build(), BodyHandlers.limiting(BodyHandlers.ofByteArray(), MOST_REPLY_BYTES))
        .orTimeout(2 * PATIENCE.toSeconds(), TimeUnit.SECONDS)
        .join();
  }

  private static JsonNode json(byte[] body) {
    try {
      return JsonMapper.shared().readTree(body);
    } catch (JacksonException _) {
      return MissingNode.getInstance();
    }
  }

  private Optional<JsonNode> read(String path, int status, JsonNode body) {
    // For a path that it does not serve at all, its code is a plain 404.
    if (status == 404 && body.path("error_code").asInt(0) / 100 == 404) {
      return Optional.empty();
    }
    if (status == 401 || status == 403) {
      throw failure(
          "gives %d, and so refuses %s --registry-credentials"
              .formatted(status, authorization == null ? "a client with no" : "the"));
    }
    if (status == 200 && body.path("schema").isString()) {
      return Optional.of(body);
    }
    throw failure("gives " + status + " and no schema for " + path + ". Check its URL");
  }

  private IllegalStateException failure(String what) {
    return new IllegalStateException("the schema registry at " + url + " " + what);
  }
}
