package io.gridfold.hot;

import io.gridfold.reading.Box;
import io.gridfold.reading.Totals;
import io.gridfold.region.Digest;
import io.gridfold.walk.Walk;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, for filters that are asked for again and again, a slab's totals over the whole groups
 * of bins in a window. Those never change, and a trailing window keeps the same groups for about
 * half a minute, so that only its two ends are searched. Any thread may use it, and a race loses an
 * entry and nothing else.
 */
final class SavedSelections {
  /** An entry has no totals until it is asked for a second time. Nobody changes them. */
  private record Known(Digest key, Box middle, @Nullable Totals totals) {}

  private static final int MIDDLE = 1;
  private static final int SPANS = 3;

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

  /** Adds the slab's rows to the {@link Walk#totalsByPlace} of a question of one span. */
  void add(Slab.View view, Walk walk, Totals totals, SearchScratch scratch) {
    Digest key = walk.filter().key();
    Slab slab = view.slab();
    int groupMillis = 1 << (Extremes.GROUP_BITS + slab.binBits);
    long from = walk.times().edge(0);
    long until = walk.times().edge(1);
    Box middle =
        Box.of(walk.place())
            .during(
                slab.fromMillis + (long) Math.ceilDiv(view.offset(from), groupMillis) * groupMillis,
                slab.fromMillis + (view.offset(until) & -groupMillis));
    Known known = middle.isEmpty() ? null : note(key, middle);
    if (known == null) {
      SlabWalk.offer(view, walk, SlabSpans.NONE, scratch);
      return;
    }
    long[] times = {from, middle.fromMillis(), middle.untilMillis(), until};
    var parts = new Totals(SPANS * walk.filter().places());
    int leftOut = known.totals == null ? SlabSpans.NONE : MIDDLE;
    SlabWalk.offer(view, walk.into(parts, times), leftOut, scratch);
    if (known.totals == null) {
      put(slot(key, middle), new Known(key, middle, parts));
    }
    for (int at = 0; at < parts.buckets(); at++) {
      boolean recalled = at % SPANS == MIDDLE && known.totals != null;
      totals.add(at / SPANS, recalled ? Objects.requireNonNull(known.totals) : parts, at);
    }
  }

  /** Gives the entry if there was one. */
  private @Nullable Known note(Digest key, Box middle) {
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
