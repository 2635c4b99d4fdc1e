package io.gridfold.hot;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.region.Digest;
import io.gridfold.region.Region;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, for regions that are asked for again and again, a slab's totals over the whole groups
 * of bins in a window. Those never change, and a trailing window keeps the same groups for about
 * half a minute, so that only its two ends are searched. Any thread may use it, and a race loses an
 * entry and nothing else.
 */
final class SavedRegions {
  /** An entry has no totals until it is asked for a second time. Nobody changes them. */
  private record Known(Digest regions, Box middle, @Nullable Totals totals) {}

  private static final int MIDDLE = 1;
  private static final int SPANS = 3;

  private static final int BYTES_AN_ENTRY = 200;
  private static final int BYTES_A_BUCKET = 40;

  private final AtomicReferenceArray<@Nullable Known> entries;
  private final AtomicLong bytes = new AtomicLong();

  SavedRegions(int slots) {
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

  static Digest key(HotQuestion question, List<Region> regions) {
    long[] words = new long[2 * regions.size() + 2];
    words[words.length - 2] = question.minE6;
    words[words.length - 1] = question.maxE6;
    for (int at = 0; at < regions.size(); at++) {
      words[2 * at] = regions.get(at).digest().high();
      words[2 * at + 1] = regions.get(at).digest().low();
    }
    return Digest.of(words);
  }

  /** Adds the slab's rows to a question of one span. */
  void add(
      Slab.View view, HotQuestion question, List<Region> regions, Digest key, RegionSearch search) {
    Slab slab = view.slab();
    int groupMillis = 1 << (Extremes.GROUP_BITS + slab.binBits);
    long from = question.times.edge(0);
    long until = question.times.edge(1);
    Box middle =
        Box.of(question.place)
            .during(
                slab.fromMillis + (long) Math.ceilDiv(view.offset(from), groupMillis) * groupMillis,
                slab.fromMillis + (view.offset(until) & -groupMillis));
    Known known = middle.isEmpty() ? null : note(key, middle);
    if (known == null) {
      search.add(view, question, regions, RegionSearch.NO_SPAN);
      return;
    }
    Buckets place = Buckets.of(middle);
    long[] times = {from, middle.fromMillis(), middle.untilMillis(), until};
    var parts = new Totals(SPANS * regions.size());
    var divided =
        new HotQuestion(
            middle.during(from, until),
            new Buckets(place.lonEdgesE7(), place.latEdgesE7(), times)
                .selecting(new Selection(List.of(), question.minE6, question.maxE6)),
            parts);
    search.add(view, divided, regions, known.totals == null ? RegionSearch.NO_SPAN : MIDDLE);
    if (known.totals == null) {
      put(slot(key, middle), new Known(key, middle, parts));
    }
    for (int at = 0; at < parts.buckets(); at++) {
      boolean recalled = at % SPANS == MIDDLE && known.totals != null;
      question.totals.add(at / SPANS, recalled ? Objects.requireNonNull(known.totals) : parts, at);
    }
  }

  /** Gives the entry if there was one. */
  private @Nullable Known note(Digest key, Box middle) {
    int slot = slot(key, middle);
    if (entries.get(slot) instanceof Known known
        && known.regions.equals(key)
        && known.middle.equals(middle)) {
      return known;
    }
    put(slot, new Known(key, middle, null));
    return null;
  }

  /** Windows of different lengths take different slots. */
  private int slot(Digest key, Box middle) {
    return Math.floorMod(
        key.low() + (middle.fromMillis() + 3 * middle.untilMillis()) % 8_191, entries.length());
  }
}
