package io.gridfold.cell;

import io.gridfold.cell.codec.Hashes;
import io.gridfold.cell.codec.Pairs;
import io.gridfold.reading.Totals;
import io.gridfold.region.Digest;
import java.lang.ref.SoftReference;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the totals of whole slabs for the places that are asked for again and again, and those
 * of cells for the {@link Matches} of a filter. A key has 128 bits, which for a plain box are its
 * edges. A slab never changes, since late rows go to other slabs, so an entry is never stale. It is
 * a set-associative table in one array, made on first use. The collector takes that back if the
 * heap runs short, or once it has long been unused. Any thread may call it.
 */
public final class TotalsCache {
  private static final int SLAB = 0;
  private static final int KEY_HIGH = 1;
  private static final int KEY_LOW = 2;
  private static final int USED = 3;
  private static final int TOTALS = 4;
  private static final int WORDS = 8;
  private static final int WAYS = 4;
  private static final int MAX_SETS = 1 << 19;
  private static final int STRIPES = 64;

  /** How and where {@link TailCells} are built. */
  final int leafRows;

  final Executor folding;
  final Workspaces workspaces = new Workspaces();

  private final int sets;
  private final Object[] locks;
  private final AtomicLong nextSlab = new AtomicLong(1);

  /** Hashes of places asked for lately. Races lose a hint and nothing else. */
  private final int[] asked;

  private volatile SoftReference<long @Nullable []> entries = new SoftReference<>(null);

  /** Counts new entries, roughly: the clock by which the least used one is found. */
  private long age;

  public TotalsCache(long budgetBytes, int leafRows, Executor folding) {
    this.leafRows = leafRows;
    this.folding = folding;
    sets = Math.clamp(budgetBytes / (Long.BYTES * WORDS * WAYS), 1, MAX_SETS);
    locks = new Object[Math.min(sets, STRIPES)];
    Arrays.setAll(locks, _ -> new Object());
    asked = new int[Math.max(16, sets / 2)];
  }

  /** Numbers a run's slabs and slices, so that their totals may be remembered. */
  public void enroll(Run run) {
    run.setFirstSlabNumber(nextSlab.getAndAdd(run.roots()));
  }

  /** Notes a key, and returns whether it has been asked for lately. Only such are remembered. */
  boolean isRepeated(Digest key) {
    int hash = hash(key);
    int slot = 2 * Math.floorMod(hash, asked.length / 2);
    // One question may bring several keys, and two that share a slot must not displace each other.
    int spare = slot + 1;
    if (asked[slot] != hash && asked[spare] != hash) {
      asked[spare] = asked[slot];
      asked[slot] = hash;
      return false;
    }
    if (entries.get() == null) {
      allocate();
    }
    return true;
  }

  private synchronized void allocate() {
    if (entries.get() == null) {
      entries = new SoftReference<>(new long[sets * WAYS * WORDS]);
    }
  }

  /**
   * Adds a slab's totals for a repeated key to a bucket, if they are known. Entries with one hash
   * and following numbers are neighbours in the table, so that memory streams.
   */
  boolean addKnown(long slab, Digest key, int hash, Totals totals, int bucket) {
    int set = set(slab, hash);
    long[] all = entries.get();
    if (all == null) {
      return false;
    }
    synchronized (locks[set % locks.length]) {
      for (int at = set * WAYS * WORDS; at < (set + 1) * WAYS * WORDS; at += WORDS) {
        if (all[at + SLAB] == slab
            && all[at + KEY_HIGH] == key.high()
            && all[at + KEY_LOW] == key.low()) {
          all[at + USED] = age;
          long head = all[at + TOTALS];
          totals.add(
              bucket,
              Pairs.high(head),
              Pairs.low(head),
              all[at + TOTALS + 1],
              all[at + TOTALS + 2],
              all[at + TOTALS + 3]);
          return true;
        }
      }
    }
    return false;
  }

  /** Remembers one bucket of these totals. */
  void remember(long slab, Digest key, int hash, Totals totals, int bucket) {
    int set = set(slab, hash);
    long[] all = entries.get();
    if (all == null) {
      return;
    }
    BigInteger sum = totals.sumE6(bucket);
    synchronized (locks[set % locks.length]) {
      int oldest = set * WAYS * WORDS;
      for (int at = oldest; at < (set + 1) * WAYS * WORDS; at += WORDS) {
        oldest = all[at + USED] < all[oldest + USED] ? at : oldest;
      }
      all[oldest + SLAB] = slab;
      all[oldest + KEY_HIGH] = key.high();
      all[oldest + KEY_LOW] = key.low();
      all[oldest + USED] = ++age;
      all[oldest + TOTALS] =
          Pairs.of((int) totals.count(bucket), sum.shiftRight(Long.SIZE).intValue());
      all[oldest + TOTALS + 1] = sum.longValue();
      all[oldest + TOTALS + 2] = totals.minE6(bucket);
      all[oldest + TOTALS + 3] = totals.maxE6(bucket);
    }
  }

  private int set(long slab, int hash) {
    return (int) ((Integer.toUnsignedLong(hash) + slab) % sets);
  }

  static int hash(Digest key) {
    return Hashes.reading(0, key.high(), key.low(), 0);
  }
}
