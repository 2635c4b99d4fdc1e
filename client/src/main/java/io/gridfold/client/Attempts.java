package io.gridfold.client;

/** What became of the requests of one call, over all of its rounds. The calling thread owns it. */
final class Attempts {
  private int sent;
  private int withoutEffect;
  private long retryAfterMillis;

  void started() {
    sent++;
  }

  /** One never reached its node, or got a 4xx, after which nothing is stored. */
  void hadNoEffect() {
    withoutEffect++;
  }

  void askedToWait(long millis) {
    retryAfterMillis = Math.max(retryAfterMillis, millis);
  }

  /** The longest wait that a node asked for since this was last called. */
  long takeRetryAfterMillis() {
    long millis = retryAfterMillis;
    retryAfterMillis = 0;
    return millis;
  }

  int sent() {
    return sent;
  }

  /** Whether a write that has failed may have been stored all the same. */
  boolean anyMayCount() {
    return sent > withoutEffect;
  }

  /** Whether any but the one that succeeded may have been stored too. */
  boolean othersMayCount() {
    return sent - withoutEffect > 1;
  }
}
