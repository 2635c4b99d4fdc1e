package io.gridfold.client;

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

  long mostNanos(int bytes) {
    return (long) (1e9 * bytes / bytesASecond);
  }

  /** Takes a request that was answered. On a quick link, a lost one is then soon given up. */
  void carried(int bytes, long nanos) {
    if (bytes > 0) {
      bytesASecond = Math.max(LEAST_BYTES_A_SECOND, 1e9 * bytes / Math.max(1, nanos) / SHARES);
    }
  }

  /** After a time-out, which may mean that the link has become slow. */
  void forget() {
    bytesASecond = LEAST_BYTES_A_SECOND;
  }
}
