package io.gridfold.cli.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.gridfold.api.Service;
import io.gridfold.cli.node.MadeUpRequests.Request;
import io.gridfold.env.Meters;
import io.gridfold.http.HttpServer;
import io.gridfold.http.client.Tokens;
import io.gridfold.http.exchange.HttpSettings;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the code between a client's socket and a search, which a node's first clients would
 * otherwise wait for while it is loaded and linked. Made-up requests go to a second listener on
 * loopback, behind which there is only a {@link MadeUpService}. One thread uses it.
 */
final class RequestRehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(RequestRehearsal.class);
  private static final String HOST = "127.0.0.1";
  private static final long MEMORY_BYTES = 8 << 20;

  /** The JVM first compiles a method after 200 calls. */
  private static final int ROUNDS = 60;

  private static final int QUERIES_A_ROUND = 9;

  private final long endNanos;

  private RequestRehearsal(Duration longest) {
    endNanos = System.nanoTime() + longest.toNanos();
  }

  /** Says whether all went well. A node serves all the same if not. */
  static boolean run(HttpSettings settings, Service service, Duration longest)
      throws InterruptedException {
    var rehearsal = new RequestRehearsal(longest);
    try {
      rehearsal.sendRequests(settings);
      rehearsal.askGateway(service);
      return true;
    } catch (IOException | ExecutionException | TimeoutException failure) {
      LOG.debug("The rehearsal of requests ended early", failure);
      return false;
    }
  }

  private void sendRequests(HttpSettings real) throws IOException, TimeoutException {
    var settings =
        new HttpSettings(
            HOST,
            0,
            real.loops(),
            real.channelType(),
            real.quickWork(),
            real.bulkWork(),
            null,
            Tokens.NONE,
            real.origins(),
            Meters.NONE,
            () -> "",
            _ -> {},
            MEMORY_BYTES,
            null);
    var requests = new MadeUpRequests(1, () -> 1);
    try (var server = HttpServer.startForRehearsal(settings, MadeUpService.create())) {
      for (int round = 0; round < ROUNDS; round++) {
        send(server, requests.write());
        for (int query = 0; query < QUERIES_A_ROUND; query++) {
          send(server, requests.aggregate());
        }
      }
    }
  }

  private void send(HttpServer server, Request request) throws IOException, TimeoutException {
    URI url = URI.create("http://" + HOST + ":" + server.port() + request.path());
    var call = (HttpURLConnection) url.toURL().openConnection(Proxy.NO_PROXY);
    int millis = (int) NANOSECONDS.toMillis(leftNanos()) + 1;
    call.setConnectTimeout(millis);
    call.setReadTimeout(millis);
    int status = request.sendOn(call);
    if (status != HttpURLConnection.HTTP_OK) {
      throw new IOException(request.path() + " got " + status);
    }
  }

  /** It asks about one point in the last second, so no tile loads or keeps anything for it. */
  private void askGateway(Service service)
      throws InterruptedException, ExecutionException, TimeoutException {
    var datasets = service.datasets().get(leftNanos(), NANOSECONDS).datasets();
    long now = System.currentTimeMillis();
    var point = List.of(Buckets.of(new Box(0, 1, 0, 1, now - 1_000, now)));
    for (int round = 0; round < ROUNDS && !datasets.isEmpty(); round++) {
      CompletableFuture.allOf(
              Stream.generate(() -> service.aggregate(datasets.getFirst().name(), point))
                  .limit(QUERIES_A_ROUND)
                  .toArray(CompletableFuture<?>[]::new))
          .get(leftNanos(), NANOSECONDS);
    }
  }

  private long leftNanos() throws TimeoutException {
    long nanos = endNanos - System.nanoTime();
    if (nanos <= 0) {
      throw new TimeoutException();
    }
    return nanos;
  }
}
