package io.gridfold.hot.stored;

import io.gridfold.cell.BloomFilter;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.OutdatedException;
import io.gridfold.env.SecretHash;
import io.gridfold.env.Work;
import io.gridfold.hot.slab.Bins;
import io.gridfold.hot.slab.HotShape;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.Splits;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Filters of the times, places and values in a slab's groups of bins. With one, a late row is
 * proven new at one cache miss, even once those bins have left memory. A group gets its filter in
 * the background when seeking rows there has cost as much as making it does, so a punctual feed
 * pays nothing. Any thread may call it.
 */
public final class BinFilters {
  private static final int GROUP_BINS = 4;
  private static final int GROUPS = HotShape.MOST_SLAB_BINS / GROUP_BINS;

  /** Seeking a row costs as much as adding so many to a filter. */
  private static final int ROWS_A_SEARCH = 16;

  private static final int ROWS_A_SEARCH_IN_FILES = 64;

  /** A filter goes once no row has met it between so many calls of {@link #age}. */
  private static final int IDLE_AGES = 4;

  private volatile @Nullable BloomFilter[] filters = new BloomFilter[GROUPS];
  private volatile long bytes;
  private final long[] spentRows = new long[GROUPS];

  /** For each of the last ages, newest first, a bit for each group that rows have met. */
  private final long[] met = new long[IDLE_AGES];

  private boolean isMaking;

  long bytes() {
    return bytes;
  }

  /** Call it now and then. */
  synchronized void age() {
    long used = Arrays.stream(met).reduce(0, (some, others) -> some | others);
    for (int group = 0; group < GROUPS; group++) {
      if ((used >>> group & 1) == 0) {
        set(group, null);
      }
    }
    System.arraycopy(met, 0, met, 1, IDLE_AGES - 1);
    met[0] = 0;
  }

  private synchronized void set(int group, @Nullable BloomFilter filter) {
    spentRows[group] = 0;
    @Nullable BloomFilter[] changed = filters.clone();
    bytes +=
        (filter == null ? 0 : filter.bytes())
            - (changed[group] instanceof BloomFilter old ? old.bytes() : 0);
    changed[group] = filter;
    filters = changed;
  }

  /** Keeps, at the front, those of so many rows with their bins that may be held. */
  int keepLikely(Rows rows, int[] sought, int[] bins, int count) {
    @Nullable BloomFilter[] known = filters;
    long groups = 0;
    for (int i = 0; i < count; i++) {
      groups |= 1L << (bins[i] / GROUP_BINS);
    }
    synchronized (this) {
      met[0] |= groups;
    }
    if (bytes == 0) {
      return count;
    }
    Work.ROW_FILTERED.count(count);
    int[] hashes = new int[count];
    long[] words = new long[count];
    for (int i = 0; i < count; i++) {
      int row = sought[i];
      hashes[i] =
          hash(rows.timeMillis()[row], rows.lonE7()[row], rows.latE7()[row], rows.valueE6()[row]);
    }
    for (int i = 0; i < count; i++) {
      words[i] =
          known[bins[i] / GROUP_BINS] instanceof BloomFilter own ? own.wordOf(hashes[i]) : -1;
    }
    int kept = 0;
    for (int i = 0; i < count; i++) {
      sought[kept] = sought[i];
      bins[kept] = bins[i];
      kept += BloomFilter.mayHold(words[i], hashes[i]) ? 1 : 0;
    }
    return kept;
  }

  private static int hash(long timeMillis, int lonE7, int latE7, long valueE6) {
    return SecretHash.finish(
        SecretHash.term(0, timeMillis)
            + SecretHash.term(1, Splits.place(lonE7, latE7))
            + SecretHash.term(2, valueE6));
  }

  /** Counts rows that are sought in these bins. */
  synchronized void onSought(SlabVersion slab, int[] bins, int count) {
    Slab.View[] memory = slab.stored.memory;
    int firstInMemory = memory.length == 0 ? slab.endBin : memory[0].firstBin();
    for (int i = 0; i < count; i++) {
      spentRows[bins[i] / GROUP_BINS] +=
          bins[i] < firstInMemory ? ROWS_A_SEARCH_IN_FILES : ROWS_A_SEARCH;
    }
  }

  /** Begins the newest filter that is due, one at a time, if the heap has room for its bytes. */
  public synchronized void tend(
      SlabVersion slab, boolean isFinished, Executor background, LongPredicate hasRoom) {
    long usualRows = (long) GROUP_BINS * slab.rows() / Math.max(1, slab.endBin - slab.firstBin);
    // A group that may yet grow gets none.
    int end = isFinished ? Math.ceilDiv(slab.endBin, GROUP_BINS) : slab.endBin / GROUP_BINS;
    for (int group = end - 1; group >= 0 && !isMaking; group--) {
      if (spentRows[group] > usualRows && filters[group] == null) {
        int due = group;
        spentRows[due] = 0;
        isMaking = true;
        background.execute(() -> make(slab, due, hasRoom));
      }
    }
  }

  private void make(SlabVersion slab, int group, LongPredicate hasRoom) {
    BloomFilter filter = null;
    try (var _ = slab.hold()) {
      filter =
          DamagedFileException.<@Nullable BloomFilter>whileMapped(
              () -> filterOf(slab, group, hasRoom));
    } catch (DamagedFileException | OutdatedException _) {
      // Its rows are still sought, which finds any damage that matters.
    }
    synchronized (this) {
      set(group, filter);
      isMaking = false;
    }
  }

  private static @Nullable BloomFilter filterOf(
      SlabVersion slab, int group, LongPredicate hasRoom) {
    int first = Math.max(slab.firstBin, GROUP_BINS * group);
    int end = Math.min(slab.endBin, GROUP_BINS * (group + 1));
    int rows = 0;
    try (var access = new SlabAccess(slab)) {
      for (int bin = first; bin < end; bin++) {
        Slab own = access.view(bin).slab();
        rows += own.bins.start(bin, Bins.STEPS, own.cells - 1);
      }
    }
    if (!hasRoom.test(BloomFilter.bytesFor(rows))) {
      return null;
    }
    Work.ROW_FILTERED.count(rows);
    var filter = new BloomFilter(Math.max(1, rows));
    SlabScan scan =
        slab.columns(Box.ALL.during(slab.millis(first), slab.millis(end))).withoutSensors();
    int[] hashes = new int[scan.times.length];
    int[] inOrder = IntStream.range(0, hashes.length).toArray();
    boolean[] flags = new boolean[hashes.length];
    while (scan.next()) {
      for (int row = 0; row < scan.size(); row++) {
        hashes[row] = hash(scan.times[row], scan.lons[row], scan.lats[row], scan.values[row]);
      }
      filter.addAndFlag(hashes, inOrder, scan.size(), flags);
    }
    return filter;
  }
}
