package io.gridfold.env;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A share of the heap, of which each request holds a {@link Claim}. A request that cannot wait
 * takes what it needs or is refused. One that can reserves its peak, and waits in order of age.
 *
 * <p>Those that wait may hold something already, such as their bodies. They may hold only what the
 * oldest of them does not need, and past that the youngest are refused. So the oldest waits only
 * for requests that are running. Any thread may call.
 */
public final class MemoryQueue {
  private record Waiter(Claim claim, long wantedBytes, CompletableFuture<Boolean> granted) {}

  private final long limitBytes;
  private final long mostCountedBytes;

  /** By their claims' places. */
  private final TreeMap<Long, Waiter> waiting = new TreeMap<>();

  private long places;
  private long usedBytes;
  private long waitersBytes;

  /**
   * @param mostCountedBytes a larger claim counts for only so much, so that one outsize request can
   *     pass the limit while it keeps out its like
   */
  public MemoryQueue(long limitBytes, long mostCountedBytes) {
    this.limitBytes = limitBytes;
    this.mostCountedBytes = mostCountedBytes;
  }

  public synchronized long usedBytes() {
    return usedBytes;
  }

  public synchronized long freeBytes() {
    return limitBytes - usedBytes;
  }

  /** What a claim of this size counts for. */
  public long counted(long bytes) {
    return Math.min(bytes, mostCountedBytes);
  }

  /** Ends the waits that can end. Their requests hear of it outside the lock. */
  private void serve() {
    decide().forEach(Runnable::run);
  }

  private synchronized List<Runnable> decide() {
    if (waiting.isEmpty()) {
      return List.of();
    }
    var news = new ArrayList<Runnable>();
    while (!waiting.isEmpty()) {
      Waiter oldest = waiting.firstEntry().getValue();
      Claim claim = oldest.claim;
      boolean fits = claim.fits(oldest.wantedBytes);
      if (!fits && claim.fitsBeside(waitersBytes, oldest.wantedBytes)) {
        break;
      }
      Waiter ended = fits ? oldest : waiting.lastEntry().getValue();
      ended.claim.leave();
      if (fits) {
        claim.book(oldest.wantedBytes);
      }
      news.add(() -> ended.granted.complete(fits));
    }
    return news;
  }

  /** What one request or queue holds. A subclass's methods are called under the queue's lock. */
  public class Claim {
    private volatile long bytes;

    /** 0 until it first reserves. It keeps its place, in case it has reserved too little. */
    private long place;

    public final long bytes() {
      return bytes;
    }

    /** What the other claims count for. */
    public final long othersBytes() {
      return usedBytes() - counted(bytes);
    }

    /** How much all claims may count for, if this one is to grow to that size. */
    protected long limitFor(long newBytes) {
      return limitBytes;
    }

    protected void onResized() {}

    /** Whether it could have this size now. */
    public final boolean fits(long newBytes) {
      synchronized (MemoryQueue.this) {
        return fitsBeside(usedBytes, newBytes);
      }
    }

    private boolean fitsBeside(long heldBytes, long newBytes) {
      long moreBytes = counted(newBytes) - counted(bytes);
      return moreBytes <= 0 || heldBytes + moreBytes <= limitFor(newBytes);
    }

    /** Takes this size if it fits, even if others wait, and says whether it did. */
    public final boolean trySet(long newBytes) {
      synchronized (MemoryQueue.this) {
        if (!fits(newBytes)) {
          return false;
        }
        book(newBytes);
      }
      serve();
      return true;
    }

    /** Takes this size whether or not it fits, as for memory that is in use already. */
    public final void set(long newBytes) {
      synchronized (MemoryQueue.this) {
        book(newBytes);
      }
      serve();
    }

    /** Grows to this size in its turn, and tells whether it did. It must not be waiting already. */
    public final CompletableFuture<Boolean> reserve(long peakBytes) {
      var granted = new CompletableFuture<Boolean>();
      synchronized (MemoryQueue.this) {
        place = place == 0 ? ++places : place;
        waiting.put(place, new Waiter(this, peakBytes, granted));
        waitersBytes += counted(bytes);
      }
      serve();
      return granted;
    }

    /** Refuses its reservation, if that still waits. */
    public final void stopWaiting() {
      Waiter waiter;
      synchronized (MemoryQueue.this) {
        waiter = waiting.get(place);
        if (waiter == null) {
          return;
        }
        leave();
      }
      waiter.granted.complete(false);
      serve();
    }

    private void leave() {
      waiting.remove(place);
      waitersBytes -= counted(bytes);
    }

    private void book(long newBytes) {
      long moreBytes = counted(newBytes) - counted(bytes);
      usedBytes += moreBytes;
      waitersBytes += waiting.containsKey(place) ? moreBytes : 0;
      bytes = newBytes;
      onResized();
    }
  }
}
