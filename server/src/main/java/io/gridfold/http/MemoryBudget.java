package io.gridfold.http;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap that requests in flight hold. Any thread may lease from it. */
final class MemoryBudget {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  long usedBytes() {
    return usedBytes.get();
  }

  /** One request's share. Any thread may use it. */
  final class Lease {
    private long bytes;
    private boolean closed;

    /** From now on it can only shrink, which ends any work that would take more. */
    synchronized void close() {
      closed = true;
    }

    /** Throws if its request has ended. */
    synchronized void requireOpen() {
      if (closed) {
        throw new HttpError(HttpError.Code.UNAVAILABLE, "the request has ended");
      }
    }

    synchronized long bytes() {
      return bytes;
    }

    /** The largest share that there can ever be room for. */
    long mostBytes() {
      return limitBytes;
    }

    /** Throws a 429 now if there is no room for an estimated share. It takes nothing. */
    synchronized void expect(long estimatedBytes) {
      long shareBytes = Math.min(estimatedBytes, limitBytes);
      check(shareBytes, usedBytes.get() + shareBytes - bytes);
    }

    /** Changes the share's size, or throws a 429 or 413. Shrinking always works. */
    synchronized void resize(long newBytes) {
      long growth = newBytes - bytes;
      if (growth == 0) {
        return;
      }
      if (growth > 0) {
        requireOpen();
      }
      long used;
      do {
        used = usedBytes.get();
        if (growth > 0) {
          check(newBytes, used + growth);
        }
      } while (!usedBytes.compareAndSet(used, used + growth));
      bytes = newBytes;
    }

    synchronized void grow(long moreBytes) {
      resize(bytes + moreBytes);
    }
  }

  private void check(long shareBytes, long totalBytes) {
    if (shareBytes > limitBytes) {
      throw new HttpError(
          HttpError.Code.TOO_LARGE,
          "this request needs more than the "
              + (limitBytes >> 20)
              + " MiB that this node has for requests; send it in parts, or raise --memory");
    }
    // Large requests leave an eighth to the small ones, unless they need nearly all.
    long reserveBytes = shareBytes > limitBytes / 64 ? limitBytes / 8 : 0;
    if (totalBytes > Math.max(limitBytes - reserveBytes, shareBytes + limitBytes / 16)) {
      throw HttpError.overloaded("the node's memory for requests in flight is full");
    }
  }
}
