package io.gridfold.client;

import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The cut of the newest admin command that a reply has named. Each attempt carries it, so a node
 * refuses one that was held up past a later command. Thread-safe.
 */
final class AdminCut {
  /** The status of that refusal, after which the request has had no effect. */
  static final int OUTDATED = 409;

  private static final String HEADER = "Gridfold-Admin-Cut";

  private final AtomicLong seen = new AtomicLong(-1);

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
