package io.gridfold.client;

import io.gridfold.client.Transport.Request;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Sends a second copy of a write or a download only if its node gives no sign of life, and another
 * does. A node that lives answers within 5 seconds, and the copy would add to the very load that
 * makes it slow. If all are silent, the client's own link may be full. Thread-safe.
 */
record SilenceHedge(Transport transport) implements Hedge {
  private static final int MOST_ASKED = 3;

  @Override
  public long nanos() {
    return TimeUnit.MILLISECONDS.toNanos(500);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // completing does not fail
  public boolean isDue(URI slow, Collection<URI> others) throws InterruptedException {
    var due = new CompletableFuture<Boolean>();
    var probes = new ArrayList<Future<?>>();
    try {
      var own = transport.send(slow, Request.HEALTH);
      probes.add(own);
      own.whenComplete((reply, cause) -> due.complete(cause != null));
      if (!Transport.succeeds(due, nanos())) {
        for (URI other : others.stream().limit(MOST_ASKED).toList()) {
          var probe = transport.send(other, Request.READINESS);
          probes.add(probe);
          probe.thenRun(() -> due.complete(true));
        }
      }
      return Transport.succeeds(due, nanos()) && due.join();
    } finally {
      probes.forEach(probe -> probe.cancel(true));
    }
  }
}
