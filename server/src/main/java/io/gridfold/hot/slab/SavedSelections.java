package io.gridfold.hot.slab;

import io.gridfold.reading.Box;
import io.gridfold.reading.Totals;
import io.gridfold.region.Digest;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, for filters that are asked for again and again, a slab's totals over the whole groups
 * of bins in a window. Those never change, and a trailing window keeps the same groups for about
 * half a minute, so that only its two ends are searched. Any thread may use it, and a race loses an
 * entry and nothing else.
 */
public final class SavedSelections {
  /** An entry has no totals until it is asked for a second time. Nobody changes them. */
  public record Known(Digest key, Box middle, @Nullable Totals totals) {}

  private static final int BYTES_AN_ENTRY = 200;
  private static final int BYTES_A_BUCKET = 40;

  private final AtomicReferenceArray<@Nullable Known> entries;
  private final AtomicLong bytes = new AtomicLong();

  SavedSelections(int slots) {
    entries = new AtomicReferenceArray<>(slots);
  }

  long bytes() {
    return bytes.get();
  }

  private void put(int slot, Known known) {
    bytes.addAndGet(bytesOf(known) - bytesOf(entries.getAndSet(slot, known)));
  }

  private static long bytesOf(@Nullable Known known) {
    return known == null
        ? 0
        : BYTES_AN_ENTRY
            + (known.totals == null ? 0 : (long) BYTES_A_BUCKET * known.totals.buckets());
  }

  public void save(Digest key, Box middle, Totals totals) {
    put(slot(key, middle), new Known(key, middle, totals));
  }

  /** Gives the entry if there was one. */
  public @Nullable Known note(Digest key, Box middle) {
    int slot = slot(key, middle);
    if (entries.get(slot) instanceof Known known
        && known.key.equals(key)
        && known.middle.equals(middle)) {
      return known;
    }
    put(slot, new Known(key, middle, null));
    return null;
  }

  /** Different places, and windows of different lengths, take different slots. */
  private int slot(Digest key, Box middle) {
    long mixed = (key.low() + middle.hashCode()) * 0x9E3779B97F4A7C15L;
    return (int) (mixed >>> 33) % entries.length();
  }
}
