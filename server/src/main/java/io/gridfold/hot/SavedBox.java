package io.gridfold.hot;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * One place's totals in one slab, for each bin and each group of bins that a search has needed.
 * Bins never change, so these are never stale. Any thread may add one: racers write the same words.
 */
final class SavedBox {
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  /** The count plus one, which is written last, so that 0 means unknown. */
  private static final int KNOWN = 0;

  private static final int SUM = 1;
  private static final int BEST = 2;
  private static final int HIGH_HALVES = 4;

  final Place place;

  /** How much it has been asked for lately. */
  int uses = 1;

  private final int bins;
  private final int entryWords;
  private final long[] words;

  SavedBox(Place place, int bins, ValueCode code) {
    this.place = place;
    this.bins = bins;
    entryWords = entryWords(code);
    words = new long[entryWords * entries(bins)];
  }

  private static int entryWords(ValueCode code) {
    return code.isWide() ? HIGH_HALVES + 1 : HIGH_HALVES;
  }

  private static int entries(int bins) {
    return bins + bins / Extremes.GROUP_BINS;
  }

  static int bytes(int bins, ValueCode code) {
    return Long.BYTES * entryWords(code) * entries(bins);
  }

  /** A bin's entry has the bin's own number. */
  int groupEntry(int group) {
    return bins + group;
  }

  /** Brings in some entries, and returns a number to keep. */
  long touch(int from, int until) {
    long seen = 0;
    for (int at = entryWords * from; at < entryWords * until; at += 8) {
      seen += words[at];
    }
    return seen;
  }

  boolean knows(int entry) {
    return (long) WORD.getAcquire(words, entryWords * entry + KNOWN) != 0;
  }

  /** Whether a known entry has an extreme that a bucket has not reached. */
  boolean beats(int entry, Tally tally, int bucket) {
    int at = entryWords * entry + BEST;
    return words[at + Tally.GREATEST] > tally.best(bucket, Tally.GREATEST)
        || words[at + Tally.LEAST] > tally.best(bucket, Tally.LEAST);
  }

  void recall(int entry, Tally tally, int bucket) {
    int at = entryWords * entry;
    long highHalves = entryWords > HIGH_HALVES ? words[at + HIGH_HALVES] : 0;
    tally.addSums(bucket, words[at + KNOWN] - 1, words[at + SUM], highHalves);
    tally.offer(bucket, Tally.GREATEST, words[at + BEST + Tally.GREATEST]);
    tally.offer(bucket, Tally.LEAST, words[at + BEST + Tally.LEAST]);
  }

  void learn(int entry, Tally tally, int bucket) {
    int at = entryWords * entry;
    words[at + SUM] = tally.sum(bucket);
    words[at + BEST + Tally.GREATEST] = tally.best(bucket, Tally.GREATEST);
    words[at + BEST + Tally.LEAST] = tally.best(bucket, Tally.LEAST);
    if (entryWords > HIGH_HALVES) {
      words[at + HIGH_HALVES] = tally.highHalves(bucket);
    }
    WORD.setRelease(words, at + KNOWN, tally.count(bucket) + 1);
  }
}
