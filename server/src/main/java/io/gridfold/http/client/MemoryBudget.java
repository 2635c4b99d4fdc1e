package io.gridfold.http.client;

import io.gridfold.admission.FairShares;
import io.gridfold.env.MemoryQueue;
import io.gridfold.http.text.HttpError;

/**
 * Shares the heap for requests in flight among clients. Each must leave free a part of what it
 * holds itself, so none can fill it. Any thread may lease from it.
 */
public final class MemoryBudget {
  private final long limitBytes;

  /** One request may need nearly all, and then the others still have this much. */
  private final long spareBytes;

  private final MemoryQueue queue;

  /** Guarded by the queue's lock. */
  private final FairShares<Lease> leases = new FairShares<>();

  private final FairShares<Lease> lastingLeases = new FairShares<>();

  public MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
    spareBytes = limitBytes / 16;
    queue = new MemoryQueue(limitBytes, limitBytes);
  }

  public long usedBytes() {
    return queue.usedBytes();
  }

  public static HttpError full() {
    return HttpError.overloaded("the node's memory for requests in flight is full");
  }

  /** One request's share. Any thread may use it, one at a time. */
  public final class Lease extends MemoryQueue.Claim {
    private final Client client;
    private final boolean lasting;
    private volatile boolean closed;

    public Lease(Client client) {
      this(client, false);
    }

    private Lease(Client client, boolean lasting) {
      queue.super();
      this.lasting = lasting;
      this.client = client;
    }

    /**
     * A further share for the same client, which its holder must give back. It is held for seconds,
     * longer than a write waits for room, so any but a client's first leaves free as much as the
     * client holds.
     */
    public Lease lasting() {
      return new Lease(client, true);
    }

    /** From now on it can only shrink, which ends any work that would take more. */
    public void close() {
      closed = true;
      stopWaiting();
    }

    /** Throws if its request has ended. */
    public void requireOpen() {
      if (closed) {
        throw new HttpError(HttpError.Code.UNAVAILABLE, "the request has ended");
      }
    }

    /** The largest share that there can ever be room for. */
    public long mostBytes() {
      return limitBytes;
    }

    public boolean isHalfOfAllFree() {
      return usedBytes() <= limitBytes / 2;
    }

    /** Whether growing to this size could keep a larger request out, and so must await its turn. */
    public boolean needsTurn(long newBytes) {
      return newBytes > Math.max(bytes(), spareBytes) && newBytes <= limitBytes;
    }

    /** Throws a 429 now if there is no room for an estimated share. It takes nothing. */
    public void expect(long estimatedBytes) {
      if (!fits(Math.min(estimatedBytes, limitBytes))) {
        throw full();
      }
    }

    /** Changes the share's size, or throws a 429 or 413. Shrinking always works. */
    public void resize(long newBytes) {
      if (newBytes > bytes()) {
        requireOpen();
      }
      if (newBytes > limitBytes) {
        throw new HttpError(
            HttpError.Code.TOO_LARGE,
            "this request needs more than the "
                + (limitBytes >> 20)
                + " MiB that this node has for requests; send it in parts, or raise --memory");
      }
      if (newBytes != bytes() && !trySet(newBytes)) {
        throw full();
      }
    }

    public void grow(long moreBytes) {
      resize(bytes() + moreBytes);
    }

    /**
     * A client's large requests leave an eighth to its small ones, and those leave half of that.
     */
    @Override
    protected long limitFor(long newBytes) {
      long heldBytes = leases.heldBy(client) + newBytes - bytes();
      long smallBytes = limitBytes / 64;
      long reserveBytes =
          lasting && lastingLeases.heldBy(client) > bytes()
              ? heldBytes
              : newBytes > smallBytes ? Math.max(heldBytes / 7, smallBytes) : heldBytes / 15;
      long largestBytes = Math.max(newBytes, leases.mostBesides(client));
      return Math.max(limitBytes - reserveBytes, largestBytes + spareBytes);
    }

    @Override
    protected void onResized() {
      leases.put(this, client, bytes());
      if (lasting) {
        lastingLeases.put(this, client, bytes());
      }
    }
  }
}
