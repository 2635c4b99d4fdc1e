package io.gridfold.cli.node;

import io.gridfold.cli.node.MadeUpRequests.Request;
import io.gridfold.runtime.StandInThreads;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Founds a {@link StandIn}, and keeps it busy until its threads end. Any thread may call. */
final class MadeUpLoad {
  /** Many share a cut or a round, so each request costs half as much as with a few. */
  private static final int WRITERS = 24;

  private static final int READERS = 64;

  /** After so many writes the readings' clock has reached the present. */
  private static final int HISTORY_WRITES = 600;

  /** It bounds the feed at 35,000 rows a second, and with that the heap at about 100 MiB. */
  private static final Duration WRITE_PAUSE = Duration.ofMillis(20);

  /** Clients that come all at once need the code for new connections too. */
  private static final int REQUESTS_A_CONNECTION = 20;

  private static final Duration RETRY_PAUSE = Duration.ofMillis(20);

  /** The statuses that a busy machine causes. */
  private static final Set<Integer> PASSING = Set.of(408, 429, 503);

  /** Those that have succeeded. */
  final AtomicInteger writes = new AtomicInteger();

  final AtomicInteger reads = new AtomicInteger();

  private final StandIn standIn;
  private final StandInThreads threads;

  MadeUpLoad(StandIn standIn, StandInThreads threads) {
    this.standIn = standIn;
    this.threads = threads;
  }

  void start() {
    threads.start("stand-in", this::found);
  }

  private boolean found() throws IOException, InterruptedException {
    List<Integer> ports = standIn.start();
    SSLSocketFactory tls = standIn.security == null ? null : trustingTls();
    var founding = new Request("/v1/bootstrap?replace=any", "application/json", "");
    insist(ports.getFirst(), tls, standIn.token, founding);
    for (int seed = 0; seed < 2; seed++) {
      insist(ports.getFirst(), tls, standIn.token, new MadeUpRequests(seed, () -> 0).write());
    }
    for (int i = 0; i < WRITERS + READERS; i++) {
      var requests =
          new MadeUpRequests(2 + i, () -> Math.min(1, (double) writes.get() / HISTORY_WRITES));
      int port = ports.get(i / MadeUpRequests.FLEETS_TURN % ports.size());
      threads.start(
          "made-up-" + i,
          i < WRITERS
              ? () -> repeat(port, tls, requests::write, writes, WRITE_PAUSE)
              : () -> repeat(port, tls, requests::read, reads, Duration.ZERO));
    }
    return true;
  }

  /**
   * Sends a request until its reply is final. On a busy machine these threads wait so long for a
   * core that the stand-in times out or hangs up, and then refuses a repeated founding.
   */
  static void insist(int port, @Nullable SSLSocketFactory tls, String token, Request request)
      throws InterruptedException {
    while (true) {
      try (var client = new MadeUpClient(port, tls, token)) {
        if (!PASSING.contains(client.send(request))) {
          return;
        }
      } catch (IOException closed) {
        // Another connection follows.
      }
      Thread.sleep(RETRY_PAUSE);
    }
  }

  /** It dials only ports that this process holds, and has no secret but the stand-in's token. */
  private static SSLSocketFactory trustingTls() throws IOException {
    var context =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(InsecureTrustManagerFactory.INSTANCE);
    return ((JdkSslContext) context.build()).context().getSocketFactory();
  }

  private boolean repeat(
      int port,
      @Nullable SSLSocketFactory tls,
      Supplier<Request> requests,
      AtomicInteger successes,
      Duration pause)
      throws InterruptedException {
    // A handshake costs as much as many requests.
    int length = (tls == null ? 1 : 20) * REQUESTS_A_CONNECTION;
    while (true) {
      try (var client = new MadeUpClient(port, tls, standIn.token)) {
        for (int left = length; left > 0; left--) {
          if (succeeds(client, requests.get())) {
            successes.incrementAndGet();
          }
          Thread.sleep(pause);
        }
      } catch (IOException closed) {
        Thread.sleep(RETRY_PAUSE);
      }
    }
  }

  private static boolean succeeds(MadeUpClient client, Request request)
      throws IOException, InterruptedException {
    int status = client.send(request);
    if (PASSING.contains(status)) {
      Thread.sleep(RETRY_PAUSE);
      return false;
    }
    if (status != HttpURLConnection.HTTP_OK) {
      throw new IllegalStateException(request.path() + " got " + status);
    }
    return true;
  }
}
