package io.gridfold.client;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * How long a body may be on its way with nothing to show for it. The buffers of a socket or a proxy
 * take megabytes at once, and nothing tells a client when they have drained. Thread-safe.
 */
final class Uplink {
  /** A node itself ends a request that is slower. */
  private static final double LEAST_BYTES_A_SECOND = 4096;

  /** The last request may have had the link to itself. */
  private static final int SHARES = 16;

  private volatile double bytesASecond = LEAST_BYTES_A_SECOND;
  private volatile long lastTookNanos;
  private final AtomicReference<@Nullable Round> copier = new AtomicReference<>();

  /** After so long, a lost connection is likelier than a slow link. */
  long doubtNanos() {
    return 2 * Math.max(Round.ATTEMPT_NANOS, lastTookNanos);
  }

  /** The link may be full after all, so only one round at a time sends copies. */
  boolean letsCopy(Round round) {
    return copier.compareAndSet(round, round) || copier.compareAndSet(null, round);
  }

  void ended(Round round) {
    copier.compareAndSet(round, null);
  }

  long mostNanos(int bytes) {
    return (long) (1e9 * bytes / bytesASecond);
  }

  /** Takes a request that was answered. On a quick link, a lost one is then soon given up. */
  void carried(int bytes, long nanos) {
    if (bytes > 0) {
      lastTookNanos = nanos;
      bytesASecond = Math.max(LEAST_BYTES_A_SECOND, 1e9 * bytes / Math.max(1, nanos) / SHARES);
    }
  }

  /** After a time-out, which may mean that the link has become slow. */
  void forget() {
    bytesASecond = LEAST_BYTES_A_SECOND;
  }
}
