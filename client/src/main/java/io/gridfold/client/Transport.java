package io.gridfold.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscribers;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends one request to one node. Thread-safe. */
record Transport(HttpClient http, @Nullable String token) {
  /**
   * What to send.
   *
   * @param contentType empty if there is no body
   * @param streamed whether a reply of success comes as a {@link Download}
   */
  record Request(String method, String path, String contentType, byte[] body, boolean streamed) {
    static Request get(String path, boolean streamed) {
      return new Request("GET", path, "", new byte[0], streamed);
    }
  }

  /** A reply's body: whole, or still arriving. */
  record Body(byte[] bytes, @Nullable Download download) {}

  CompletableFuture<HttpResponse<Body>> send(URI node, Request request) {
    var built = HttpRequest.newBuilder(URI.create(node + request.path()));
    if (request.contentType().isEmpty()) {
      built.method(request.method(), HttpRequest.BodyPublishers.noBody());
    } else {
      built.method(request.method(), HttpRequest.BodyPublishers.ofByteArray(request.body()));
      built.header("Content-Type", request.contentType());
    }
    if (token != null) {
      built.header("Authorization", "Bearer " + token);
    }
    return http.sendAsync(
        built.build(),
        head ->
            request.streamed() && head.statusCode() == 200
                ? BodySubscribers.mapping(
                    new Download(head.headers()).new Feeder(), rest -> new Body(new byte[0], rest))
                : BodySubscribers.mapping(
                    BodySubscribers.ofByteArray(), bytes -> new Body(bytes, null)));
  }

  /** Leaves the token out. */
  @Override
  public String toString() {
    return "Transport";
  }
}
