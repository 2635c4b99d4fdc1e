package io.gridfold.http.exchange;

import io.gridfold.admission.FairShares;
import io.gridfold.http.socket.Eviction;
import io.gridfold.http.text.HttpError;
import java.util.List;

/**
 * Shares out the watches, and the memory that they keep for good. When either is used up, a new
 * watch ends those of a client that has more. Any thread may call.
 */
public final class WatchLimit {
  private final int limit;
  private final long limitBytes;

  /** What one watch may keep while no other keeps any. Writes and exports still have room. */
  private final long loneBytes;

  private final FairShares<Exchange> streams = new FairShares<>();
  private final FairShares<Exchange> leases = new FairShares<>();

  WatchLimit(int limit, long memoryBytes) {
    this.limit = limit;
    limitBytes = memoryBytes / 2;
    loneBytes = memoryBytes / 4 * 3;
  }

  /** Counts a watch and its lease until it leaves, or throws a 429 or 413. */
  public void admit(Exchange watch) {
    if (watch.lease.bytes() > loneBytes) {
      throw new HttpError(
          HttpError.Code.TOO_LARGE,
          "this watch would keep more than the "
              + (loneBytes >> 20)
              + " MiB that this node allows one; ask with aggregate, or raise --memory");
    }
    String full = "this node has its limit of " + limit + " watches";
    take(streams, watch, 1, limit, full);
    full = "this node's memory for the regions of watches is full";
    take(leases, watch, watch.lease.bytes(), limitBytes, full);
  }

  private void take(
      FairShares<Exchange> shares, Exchange watch, long size, long most, String whenFull) {
    List<Exchange> evicted;
    synchronized (this) {
      evicted = shares.admit(watch, watch.client, size, most, _ -> true);
    }
    evicted.stream()
        .filter(other -> !other.equals(watch))
        .forEach(other -> Eviction.WATCHES.of(other.channel));
    if (evicted.contains(watch)) {
      throw HttpError.overloaded(whenFull);
    }
  }

  public synchronized void leave(Exchange watch) {
    streams.remove(watch);
    leases.remove(watch);
  }

  public synchronized int count() {
    return (int) streams.total();
  }
}
