package io.gridfold.hot.slab;

import io.gridfold.region.Digest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A node's {@link FilterTotals}, within a limit of bytes. At the limit a search keeps no more, and
 * reads the rows. Each {@link #trim} then frees an eighth, from those that have gone unused for
 * longest. Any thread may use it.
 */
public final class FilterCache {
  /** Totals that no search has used for so many trims are dropped, as are those of a lost slab. */
  private static final int IDLE_TRIMS = 90;

  private final Map<FilterTotals.Key, FilterTotals> kept = new ConcurrentHashMap<>();
  private final LongConsumer counter;
  private volatile long mostBytes;
  private volatile long bytes;
  private volatile long trims;

  /** The counter hears of each array of totals that is begun. */
  public FilterCache(long mostBytes, LongConsumer counter) {
    this.counter = counter;
    this.mostBytes = mostBytes;
  }

  public long bytes() {
    return bytes;
  }

  /** Null if it has none for the slab and the filter, and no room. */
  public @Nullable FilterTotals of(Slab slab, Digest filter) {
    var key = new FilterTotals.Key(slab.kind.caches().identity(), filter);
    FilterTotals totals = kept.get(key);
    if (totals == null && fits(FilterTotals.emptyBytes(slab))) {
      totals = add(key, slab);
    }
    if (totals != null && totals.usedTrim != trims) {
      totals.usedTrim = trims;
    }
    return totals;
  }

  private boolean fits(long more) {
    return bytes + more <= mostBytes;
  }

  private synchronized @Nullable FilterTotals add(FilterTotals.Key key, Slab slab) {
    if (!kept.containsKey(key) && fits(FilterTotals.emptyBytes(slab))) {
      var totals = new FilterTotals(this, slab, trims);
      bytes += totals.bytes;
      kept.put(key, totals);
    }
    return kept.get(key);
  }

  /** Says whether some totals may take so much more, and counts it. */
  boolean grow(FilterTotals totals, long more) {
    if (!fits(more)) {
      return false;
    }
    synchronized (this) {
      if (totals.bytes == 0 || !fits(more)) {
        return false;
      }
      totals.bytes += more;
      bytes += more;
      counter.accept(1);
      return true;
    }
  }

  /** Call it once a second, with the room that there is now. */
  public synchronized void trim(long roomBytes) {
    mostBytes = roomBytes;
    trims++;
    kept.values().removeIf(totals -> trims - totals.usedTrim > IDLE_TRIMS && release(totals));
    long keptBytes = roomBytes / 8 * 7;
    if (bytes <= keptBytes) {
      return;
    }
    // Searches go on noting their uses, so the order is that of a copy.
    List<Map.Entry<FilterTotals.Key, Long>> uses =
        kept.entrySet().stream()
            .map(entry -> Map.entry(entry.getKey(), entry.getValue().usedTrim))
            .sorted(Comparator.comparingLong(Map.Entry::getValue))
            .toList();
    for (int i = 0; bytes > keptBytes; i++) {
      if (kept.remove(uses.get(i).getKey()) instanceof FilterTotals totals) {
        release(totals);
      }
    }
  }

  private synchronized boolean release(FilterTotals totals) {
    bytes -= totals.bytes;
    totals.bytes = 0;
    return true;
  }
}
