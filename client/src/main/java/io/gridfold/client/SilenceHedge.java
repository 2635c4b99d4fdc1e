package io.gridfold.client;

import io.gridfold.client.Transport.Request;
import java.net.URI;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Sends a second copy of a write or a download only if its node gives no sign of life. A node that
 * lives answers within 5 seconds, and the copy would add to the very load that makes it slow.
 * Thread-safe.
 */
record SilenceHedge(Transport transport) implements Hedge {
  private static final Request PROBE = Request.get("/healthz", false);

  @Override
  public long nanos() {
    return TimeUnit.MILLISECONDS.toNanos(500);
  }

  @Override
  public boolean isDue(URI slow) throws InterruptedException {
    var reply = transport.send(slow, PROBE);
    try {
      reply.get(nanos(), TimeUnit.NANOSECONDS);
      return false;
    } catch (ExecutionException | TimeoutException e) {
      return true;
    } finally {
      reply.cancel(true);
    }
  }
}
