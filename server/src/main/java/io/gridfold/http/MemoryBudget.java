package io.gridfold.http;

/**
 * Bounds the heap that requests in flight hold. Each client must leave free a part of what it holds
 * itself, so none can fill it. Any thread may lease from it.
 */
final class MemoryBudget {
  private final long limitBytes;

  /** Its lock comes after a lease's. */
  private final FairShares<Lease> leases = new FairShares<>();

  MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  long usedBytes() {
    synchronized (leases) {
      return leases.total();
    }
  }

  /** One request's share. Any thread may use it. */
  final class Lease {
    private final Client client;
    private long bytes;
    private boolean closed;

    Lease(Client client) {
      this.client = client;
    }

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
      synchronized (leases) {
        long shareBytes = Math.min(estimatedBytes, limitBytes);
        check(client, shareBytes, shareBytes - bytes);
      }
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
      synchronized (leases) {
        if (growth > 0) {
          check(client, newBytes, growth);
        }
        leases.put(this, client, newBytes);
      }
      bytes = newBytes;
    }

    synchronized void grow(long moreBytes) {
      resize(bytes + moreBytes);
    }
  }

  private void check(Client client, long shareBytes, long growthBytes) {
    if (shareBytes > limitBytes) {
      throw new HttpError(
          HttpError.Code.TOO_LARGE,
          "this request needs more than the "
              + (limitBytes >> 20)
              + " MiB that this node has for requests; send it in parts, or raise --memory");
    }
    // A client's large requests leave an eighth to its small ones, and those leave half of that.
    long heldBytes = leases.heldBy(client) + growthBytes;
    long smallBytes = limitBytes / 64;
    long reserveBytes =
        shareBytes > smallBytes ? Math.max(heldBytes / 7, smallBytes) : heldBytes / 15;
    // One request may need nearly all, and then other clients still have a sixteenth.
    long largestBytes = Math.max(shareBytes, leases.mostBesides(client));
    long roomBytes = Math.max(limitBytes - reserveBytes, largestBytes + limitBytes / 16);
    if (leases.total() + growthBytes > roomBytes) {
      throw HttpError.overloaded("the node's memory for requests in flight is full");
    }
  }
}
