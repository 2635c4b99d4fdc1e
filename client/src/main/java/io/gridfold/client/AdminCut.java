package io.gridfold.client;

import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The cut of the newest admin command that a reply has named. Each attempt carries it, so a node
 * refuses one that was held up past a later command. Thread-safe.
 */
final class AdminCut {
  private static final String HEADER = "Gridfold-Admin-Cut";

  private final AtomicLong seen = new AtomicLong(-1);

  /** Whether a request had no effect because its admin cut was outdated (409) or missing (428). */
  static boolean isWantedBy(int status) {
    return status == 409 || status == 428;
  }

  /** Takes the reply of a node of the client's own cluster. */
  void learn(HttpResponse<?> reply) {
    reply
        .headers()
        .firstValueAsLong(HEADER)
        .ifPresent(cut -> seen.accumulateAndGet(cut, Math::max));
  }

  void addTo(HttpRequest.Builder request) {
    long cut = seen.get();
    if (cut >= 0) {
      request.header(HEADER, Long.toString(cut));
    }
  }
}
