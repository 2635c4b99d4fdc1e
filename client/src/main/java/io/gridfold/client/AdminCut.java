package io.gridfold.client;

import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The cut of the newest admin command that a reply has named. Each attempt carries it, so a node
 * refuses one that was held up past a later command or, if it drops readings, past a later write.
 * Thread-safe.
 */
final class AdminCut {
  private static final String HEADER = "Gridfold-Admin-Cut";

  private final AtomicLong seen;
  private final long meantAt;

  AdminCut() {
    this(new AtomicLong(-1), -1);
  }

  private AdminCut(AtomicLong seen, long meantAt) {
    this.seen = seen;
    this.meantAt = meantAt;
  }

  /**
   * For a change that is decided on now. Sending it again never takes it past a later command on
   * its dataset.
   */
  AdminCut meantNow() {
    return new AdminCut(seen, Math.max(0, seen.get()));
  }

  /** Whether a request had no effect because its admin cut was outdated (409) or missing (428). */
  static boolean isWantedBy(int status) {
    return status == 409 || status == 428;
  }

  /**
   * Takes the reply of a node of the client's own cluster. A fresh one with a lower cut than its
   * request had shows that older folders have been put back.
   */
  void learn(HttpResponse<?> reply) {
    boolean fresh =
        reply.statusCode() == 428
            || (reply.statusCode() == 200 && reply.request().method().equals("POST"));
    long sent = reply.request().headers().firstValueAsLong(HEADER).orElse(-1);
    reply
        .headers()
        .firstValueAsLong(HEADER)
        .ifPresent(cut ->
            seen.updateAndGet(
                last -> fresh && cut < sent && last == sent ? cut : Math.max(last, cut)));
  }

  void addTo(HttpRequest.Builder request) {
    long cut = seen.get();
    if (cut >= 0) {
      request.header(HEADER, Long.toString(cut));
    }
    if (meantAt >= 0) {
      request.header("Gridfold-Meant-At", Long.toString(meantAt));
    }
  }
}
