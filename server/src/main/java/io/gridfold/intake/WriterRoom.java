package io.gridfold.intake;

import io.gridfold.env.Tuning;
import java.util.LinkedHashMap;

/**
 * The room that a stream's writer promises to gateways that ask: about as much as it commits in
 * half a second, so that no batch is committed after its client has given up. A promise lapses,
 * since its batch may never come. Owned by the main loop.
 */
final class WriterRoom<K> {
  static final long PROMISE_NANOS = Tuning.SECONDS;

  private static final long QUEUE_NANOS = Tuning.SECONDS / 2;

  private record Promise(int bytes, long atNanos) {}

  private final long leastBytes;
  private final long mostBytes;
  private final LinkedHashMap<K, Promise> promises = new LinkedHashMap<>();
  private long promisedBytes;

  /** The bytes committed so far, each fading with a time constant of {@link #QUEUE_NANOS}. */
  private double recentBytes;

  private long fadedAtNanos;

  WriterRoom(long leastBytes, long mostBytes, long nowNanos) {
    this.leastBytes = leastBytes;
    this.mostBytes = mostBytes;
    fadedAtNanos = nowNanos;
  }

  /**
   * Promises room for a batch beside what the writer holds, or says that there is none. A late
   * batch gets only room that fresh ones leave unused.
   */
  boolean promise(K batch, int bytes, boolean late, long heldBytes, long nowNanos) {
    release(batch);
    fade(nowNanos);
    while (!promises.isEmpty()
        && nowNanos - promises.firstEntry().getValue().atNanos > PROMISE_NANOS) {
      release(promises.firstEntry().getKey());
    }
    long limitBytes = Math.min(mostBytes, leastBytes + (long) recentBytes);
    if (heldBytes + promisedBytes > (late ? limitBytes / 2 : limitBytes)) {
      return false;
    }
    promises.put(batch, new Promise(bytes, nowNanos));
    promisedBytes += bytes;
    return true;
  }

  void release(K batch) {
    if (promises.remove(batch) instanceof Promise promise) {
      promisedBytes -= promise.bytes;
    }
  }

  void onCommitted(int bytes, long nowNanos) {
    fade(nowNanos);
    recentBytes += bytes;
  }

  private void fade(long nowNanos) {
    recentBytes *= StrictMath.exp((double) (fadedAtNanos - nowNanos) / QUEUE_NANOS);
    fadedAtNanos = nowNanos;
  }
}
