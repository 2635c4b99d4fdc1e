package io.gridfold.hot;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * One place's totals for each closed bin of a slab, and each group of bins. A closed bin never
 * changes, since late rows go elsewhere, so a total is never stale. Any thread may learn one: two
 * that race write the same words, and a total is marked as known only once it is whole.
 */
final class SavedBox {
  private static final int GROUP_BINS = 8;
  private static final int WORDS = 5;

  final Place place;

  /** Roughly how often it was used lately. */
  int uses = 1;

  private final int bins;
  private final long[] totals;
  private final AtomicLongArray known;

  SavedBox(Place place, int bins) {
    this.place = place;
    this.bins = bins;
    totals = new long[WORDS * entries(bins)];
    known = new AtomicLongArray(Math.ceilDiv(entries(bins), Long.SIZE));
  }

  static int bytes(int bins) {
    return 160 + Long.BYTES * WORDS * entries(bins);
  }

  private static int entries(int bins) {
    return bins + Math.ceilDiv(bins, GROUP_BINS);
  }

  /** The first bin of the known ones that end a range, which is its end if there are none. */
  int knownFrom(int first, int end) {
    int from = end;
    while (from > first) {
      int last = from - 1;
      long unknown = ~known.get(last / Long.SIZE) << ~last;
      if (unknown != 0) {
        return Math.max(first, from - Long.numberOfLeadingZeros(unknown));
      }
      from = last & -Long.SIZE;
    }
    return first;
  }

  void learn(int bin, Tally tally) {
    put(bin, tally);
    int first = bin & -GROUP_BINS;
    if (first + GROUP_BINS <= bins && knownFrom(first, first + GROUP_BINS) == first) {
      var group = new Tally();
      for (int each = first; each < first + GROUP_BINS; each++) {
        add(each, group);
      }
      put(bins + bin / GROUP_BINS, group);
    }
  }

  /** The bins must be known. */
  void addTo(Tally tally, int first, int end) {
    for (int bin = first; bin < end; ) {
      int group = bins + bin / GROUP_BINS;
      boolean whole =
          bin % GROUP_BINS == 0
              && bin + GROUP_BINS <= end
              && (known.get(group / Long.SIZE) >>> group & 1) != 0;
      add(whole ? group : bin, tally);
      bin += whole ? GROUP_BINS : 1;
    }
  }

  private void put(int entry, Tally tally) {
    int at = WORDS * entry;
    totals[at] = tally.count;
    totals[at + 1] = tally.sum;
    totals[at + 2] = tally.highHalves;
    totals[at + 3] = tally.min;
    totals[at + 4] = tally.max;
    known.getAndAccumulate(entry / Long.SIZE, 1L << entry, (bits, bit) -> bits | bit);
  }

  private void add(int entry, Tally tally) {
    int at = WORDS * entry;
    tally.add(totals[at], totals[at + 1], totals[at + 2]);
    tally.offer(totals[at + 3], totals[at + 4]);
  }
}
