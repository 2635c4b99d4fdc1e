package io.gridfold.hot.slab;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Saved boxes' totals in one slab: for each box an array, with an entry for each bin and each group
 * of bins that a search has needed. Bins never change, so these are never stale. Any thread may add
 * an entry, since racers write the same words.
 */
public final class SavedTotals {
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  /** An entry's count plus one is written last, so that 0 means unknown. */
  private static final int KNOWN = 1;

  private static final int SUM = 2;
  private static final int BEST = 3;
  private static final int HIGH_HALVES = 5;

  /** A jumpy feed makes many slabs with no more bins than this, whose arrays are short. */
  private static final int FEW_BINS = 16;

  /** The first word is the serial number of the box. */
  private final long[] @Nullable [] slots;

  private final boolean wide;
  private final int entryWords;
  final int mostBins;
  private long filledWords;

  SavedTotals(int boxes, int bins, ValueCode code) {
    slots = new long[boxes][];
    wide = code.isWide();
    entryWords = wide ? HIGH_HALVES : HIGH_HALVES - 1;
    mostBins = bins;
  }

  public static int groupEntry(int group) {
    return group;
  }

  public static int binEntry(int bin) {
    return Extremes.MOST_GROUPS + bin;
  }

  public int boxes() {
    return slots.length;
  }

  long bytes() {
    return (long) Long.BYTES * (slots.length + filledWords);
  }

  /** Brings in a box's groups, and returns a number to keep. */
  public long touch(SavedBox box) {
    long seen = 0;
    if (slots[box.slot] instanceof long[] own) {
      for (int at = 0; at <= entryWords * Extremes.MOST_GROUPS; at += 8) {
        seen += own[at];
      }
    }
    return seen;
  }

  /** A box that outgrows its array learns those bins again, since a copy could tear an entry. */
  public long[] of(SavedBox box, int bins) {
    long[] own = slots[box.slot];
    int words = 1 + entryWords * binEntry(bins <= FEW_BINS ? FEW_BINS : mostBins);
    if (own == null || own[0] != box.serial || own.length < words) {
      filledWords -= own == null ? 0 : own.length;
      own = new long[words];
      filledWords += own.length;
      own[0] = box.serial;
      slots[box.slot] = own;
    }
    return own;
  }

  public boolean knows(long[] own, int entry) {
    return (long) WORD.getAcquire(own, entryWords * entry + KNOWN) != 0;
  }

  /** Whether a known entry has an extreme that a bucket has not reached. */
  public boolean beats(long[] own, int entry, Tally tally, int bucket) {
    int at = entryWords * entry + BEST;
    return own[at + Tally.GREATEST] > tally.best(bucket, Tally.GREATEST)
        || own[at + Tally.LEAST] > tally.best(bucket, Tally.LEAST);
  }

  public void recall(long[] own, int entry, Tally tally, int bucket) {
    int at = entryWords * entry;
    tally.addSums(bucket, own[at + KNOWN] - 1, own[at + SUM], wide ? own[at + HIGH_HALVES] : 0);
    tally.offer(bucket, Tally.GREATEST, own[at + BEST + Tally.GREATEST]);
    tally.offer(bucket, Tally.LEAST, own[at + BEST + Tally.LEAST]);
  }

  public void learn(long[] own, int entry, Tally tally, int bucket) {
    int at = entryWords * entry;
    own[at + SUM] = tally.sum(bucket);
    own[at + BEST + Tally.GREATEST] = tally.best(bucket, Tally.GREATEST);
    own[at + BEST + Tally.LEAST] = tally.best(bucket, Tally.LEAST);
    if (wide) {
      own[at + HIGH_HALVES] = tally.highHalves(bucket);
    }
    WORD.setRelease(own, at + KNOWN, tally.count(bucket) + 1);
  }
}
