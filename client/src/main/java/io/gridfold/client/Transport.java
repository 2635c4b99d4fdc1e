package io.gridfold.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Sends one request to one node. Thread-safe. */
record Transport(
    HttpClient http, @Nullable String token, ClusterId cluster, AdminCut adminCut, Uplink uplink) {
  /**
   * What to send.
   *
   * @param contentType empty if there is no body
   * @param streamed whether a reply of success comes as a {@link Download}
   * @param place the box of a query that may go to its home
   */
  record Request(
      String method,
      String path,
      String contentType,
      byte[] body,
      boolean streamed,
      Homes.@Nullable Place place,
      boolean asksHomes) {
    /** Neither of these needs a token. */
    static final Request HEALTH = get("/healthz", false);

    static final Request READINESS = get("/readyz", false);

    static final Request VOID = new Request("POST", "/v1/commands/void", "", new byte[0], false);

    Request(String method, String path, String contentType, byte[] body, boolean streamed) {
      this(method, path, contentType, body, streamed, null, false);
    }

    Request about(Homes.Place newPlace, boolean asks) {
      return new Request(method, path, contentType, body, streamed, newPlace, asks);
    }

    boolean mayDropReadings() {
      return (method + " " + path)
          .matches(
              "(DELETE /v1/datasets/[^/?]+|PUT /v1/datasets/[^/?]+/(retention|erasures/[^/?]+)|POST /v1/loss/accept)(\\?.*)?");
    }

    /** As CSV, that is. Pages have an end of their own. */
    boolean isExport() {
      return path.matches("/v1/datasets/[^/?]+/readings(\\?.*)?")
          && !path.matches(".*[?&]format=pages(&.*)?");
    }

    static Request get(String path, boolean streamed) {
      return new Request("GET", path, "", new byte[0], streamed);
    }
  }

  /** A reply's body: whole, or still arriving. */
  record Body(byte[] bytes, @Nullable Download download, HttpHeaders headers) {
    /** Frees the connection of a body that nobody will read. */
    void discard() {
      if (download != null) {
        download.close();
      }
    }
  }

  /**
   * The JDK's {@code sendAsync} delivers replies on the common pool, so callers that fill that pool
   * would wait for ever. Each attempt therefore blocks a thread of these.
   */
  private static final ExecutorService THREADS = Executors.newCachedThreadPool(Transport::daemon);

  /** Waits for something to end well, and says whether it did in time. */
  static boolean succeeds(Future<?> outcome, long nanos) throws InterruptedException {
    try {
      outcome.get(nanos, TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException | TimeoutException e) {
      return false;
    }
  }

  CompletableFuture<HttpResponse<Body>> send(URI node, Request request) {
    return send(node, request, new Traffic());
  }

  /** Cancelling the future ends the attempt. */
  @SuppressWarnings("FutureReturnValueIgnored") // cancelling does not fail
  CompletableFuture<HttpResponse<Body>> send(URI node, Request request, Traffic traffic) {
    HttpRequest built = build(node, request, traffic);
    var reply = new CompletableFuture<HttpResponse<Body>>();
    Future<?> running =
        THREADS.submit(() -> {
          try {
            HttpResponse<Body> response =
                http.send(built, head -> traffic.watch(subscriber(request, head)));
            if (!reply.complete(response)) {
              response.body().discard();
            }
          } catch (IOException | InterruptedException | RuntimeException e) {
            reply.completeExceptionally(e);
          }
        });
    reply.whenComplete((response, failure) -> running.cancel(reply.isCancelled()));
    return reply;
  }

  private HttpRequest build(URI node, Request request, Traffic traffic) {
    var built = HttpRequest.newBuilder(URI.create(node + request.path()));
    if (request.contentType().isEmpty()) {
      built.method(request.method(), HttpRequest.BodyPublishers.noBody());
    } else {
      built.method(request.method(), traffic.watch(request.body()));
      built.header("Content-Type", request.contentType());
    }
    // A node tells older commands by the lack of a version here.
    built.header("User-Agent", "gridfold-client/2");
    if (token != null) {
      built.header("Authorization", "Bearer " + token);
    }
    cluster.get().ifPresent(id -> built.header(ClusterId.HEADER, id));
    adminCut.addTo(built);
    if (request.asksHomes()) {
      built.header(Homes.HEADER, "1");
    }
    return built.build();
  }

  private static BodySubscriber<Body> subscriber(Request request, HttpResponse.ResponseInfo head) {
    return request.streamed() && head.statusCode() == 200
        ? BodySubscribers.mapping(
            new Download(head.headers(), request.isExport()).new Feeder(),
            rest -> new Body(new byte[0], rest, head.headers()))
        : BodySubscribers.mapping(
            BodySubscribers.ofByteArray(), bytes -> new Body(bytes, null, head.headers()));
  }

  static Thread daemon(Runnable task) {
    var thread = new Thread(task, "gridfold-client");
    thread.setDaemon(true);
    return thread;
  }

  /** Leaves the token out. */
  @Override
  public String toString() {
    return "Transport";
  }
}
