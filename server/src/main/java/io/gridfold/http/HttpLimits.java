package io.gridfold.http;

import java.time.Duration;

/**
 * What one node allows its clients.
 *
 * @param patience how long a request's head may take, and how long its body may stall
 * @param replyPatience how long a client may take to read a reply, or one page of a stream
 * @param idle how long a connection stays open between requests
 */
record HttpLimits(
    int connections, int watches, Duration patience, Duration replyPatience, Duration idle) {
  static final int LINE_BYTES = 8192;
  static final int HEADER_BYTES = 16_384;
  static final int BODY_BYTES = 32 << 20;

  /**
   * A watch's socket buffer, and how much may wait behind it before the watch is dropped. The
   * system's default buffer would hide hours of old events.
   */
  static final int UNSENT_BYTES = 8192;

  /** A body must keep up this average once its patience has run out. */
  static final int MIN_BODY_BYTES_PER_SECOND = 4096;

  /** Scales the connections so that their buffers cannot outgrow a small node. */
  static HttpLimits forMemory(long memoryBytes) {
    int connections = Math.clamp(memoryBytes / (LINE_BYTES + HEADER_BYTES), 1000, 20_000);
    return new HttpLimits(
        connections,
        connections / 2,
        Duration.ofSeconds(10),
        Duration.ofMinutes(1),
        Duration.ofMinutes(5));
  }
}
