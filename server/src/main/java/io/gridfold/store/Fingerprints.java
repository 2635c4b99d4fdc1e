package io.gridfold.store;

import static io.gridfold.hot.FingerprintTable.AT_ONCE;
import static io.gridfold.hot.FingerprintTable.GENERATIONS;

import io.gridfold.cell.Arrivals;
import io.gridfold.cell.Probe;
import io.gridfold.cell.RowHashes;
import io.gridfold.cell.Run;
import io.gridfold.cell.RunShare;
import io.gridfold.cell.RunSource;
import io.gridfold.env.Work;
import io.gridfold.hot.FingerprintTable;
import io.gridfold.hot.HotMemory;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/**
 * Proves a late row new at one cache miss, however many tails and runs have its time. While many
 * rows come late, each joins a {@link FingerprintTable} as it arrives, in place of the sieve. Those
 * between two checkpoints are a numbered <b>generation</b>, to which the seal adds the other rows
 * of its runs. A merged run has the generations of its sources, so merging changes no table. A run
 * is <b>covered</b> while all its generations have tables. See journal/fingerprints.md.
 *
 * <p>The tile's writer and the store's disk job call it. A table goes only between adds, and only
 * once the rows that it took on arrival have left memory.
 */
final class Fingerprints {
  /** What is left to do: the sieve takes the rows from a time on, and these segments are asked. */
  record Left(long fromMillis, List<Segment> segments) {}

  private static final int MOST_TABLES = 8;
  private static final int NONE = -1;

  /** A run is covered if the tile has had a late row for each so many of its rows. */
  private static final int ROWS_A_LATE_ONE = 8;

  /** A table gets no more generations once an era has asked about fewer than one row in so many. */
  private static final int ROWS_A_QUESTION = 128;

  private static final class Table {
    final FingerprintTable entries;

    /** Its generations begin at so many times 64. */
    final int number;

    Box times = Box.ALL.during(Box.FOREVER, 0);

    /** The sieve's count of offered rows when it last took an arrival. */
    long offeredRows;

    long countedBytes;
    long askedRows;
    int idleEras;
    boolean isDoomed;

    Table(FingerprintTable entries, int number) {
      this.entries = entries;
      this.number = number;
    }

    /** A bit for each of a run's generations that it has. */
    long maskOf(int[] generations) {
      long mask = 0;
      for (int generation : generations) {
        mask |= generation / GENERATIONS == number ? 1L << generation : 0;
      }
      return mask;
    }

    void extend(long fromMillis, long untilMillis) {
      times =
          Box.ALL.during(
              Math.min(times.fromMillis(), fromMillis), Math.max(times.untilMillis(), untilMillis));
    }
  }

  /** Arrivals that a table may hold, each with a bit for each generation that may. */
  private record Hits(Table table, int askedRows, IntArrayList rows, LongArrayList masks) {}

  private final HotMemory memory;
  private final int leafRows;

  /** Oldest first. */
  private final List<Table> tables = new ArrayList<>(0);

  /** The generations of the rows that the next seal takes, which have all those before a time. */
  private final IntArrayList marked = new IntArrayList();

  private long markedUntilMillis = Box.FOREVER;

  /** The same for the rows that have come since the last mark. */
  private int open = NONE;

  private long openUntilMillis = Box.FOREVER;

  private int nextGeneration;
  private long lateRows;
  private boolean takesArrivals;
  private boolean adding;
  private long offeredRows;
  private long sealedRows;
  private long era;

  Fingerprints(NodeStores node) {
    memory = node.hotMemory;
    leafRows = node.settings.leafRows();
  }

  synchronized void beginAdd(long offered) {
    adding = true;
    offeredRows = offered;
  }

  synchronized void endAdd() {
    adding = false;
    dropDoomed();
  }

  /** Says that rows have come which it was not shown. */
  synchronized void onUnseenRows() {
    openUntilMillis = 0;
  }

  /** Says that the next seal takes the rows that have come so far. */
  synchronized void onMark() {
    if (open != NONE) {
      marked.addInt(open);
    }
    markedUntilMillis = Math.min(markedUntilMillis, openUntilMillis);
    open = NONE;
    openUntilMillis = Box.FOREVER;
  }

  /** A later seal may get the rows that this one has left in the head. */
  synchronized void onSealed(long sievedRows, long headFromMillis) {
    sealedRows = sievedRows;
    lateRows = 0;
    marked.clear();
    markedUntilMillis = headFromMillis;
  }

  /**
   * Marks the arrivals that covered segments hold, and flags those that memory may. The rows before
   * a time count as late.
   */
  Left markHeld(List<Segment> segments, Arrivals arrivals, long lateUntilMillis) {
    var others = new ArrayList<Segment>();
    var covered = new ArrayList<Run>();
    var hits = new ArrayList<Hits>();
    long takenUntilMillis;
    synchronized (this) {
      takenUntilMillis = take(arrivals, lateUntilMillis, hits);
      openUntilMillis = Math.min(openUntilMillis, takenUntilMillis);
      for (Segment segment : segments) {
        var _ = covers(segment.run()) ? covered.add(segment.run()) : others.add(segment);
      }
    }
    for (Hits found : hits) {
      Work.ROW_FILTERED.count(found.askedRows);
      probe(found, covered, arrivals);
    }
    return new Left(takenUntilMillis, others);
  }

  /** Asks all tables, and returns the time before which the open generation has all arrivals. */
  private long take(Arrivals arrivals, long untilMillis, List<Hits> hits) {
    Box lateTimes = Box.ALL.during(0, untilMillis);
    int late = arrivals.chooseWithin(lateTimes);
    lateRows += late;
    Table taker = null;
    if (late > 0 && takesArrivals) {
      open = open == NONE ? newGeneration() : open;
      taker = tableOf(open);
      taker.offeredRows = offeredRows;
      taker.extend(arrivals.firstMillis(), untilMillis);
      hits.add(ask(taker, arrivals, late, open % GENERATIONS));
      takesArrivals &= !taker.entries.isFull() && account(taker);
    }
    for (Table table : tables) {
      Box rest = Box.ALL.during(table.equals(taker) ? untilMillis : 0, Box.FOREVER);
      int count = arrivals.chooseWithin(table.times.intersect(rest));
      if (count > 0) {
        hits.add(ask(table, arrivals, count, NONE));
      }
    }
    return late == 0 || (taker != null && !taker.entries.isFull()) ? untilMillis : 0;
  }

  private static Hits ask(Table table, Arrivals arrivals, int count, int generation) {
    table.askedRows += count;
    int[] chosen = arrivals.chosen();
    int[] hashes = arrivals.hashes(count);
    long[] times = arrivals.rows().timeMillis();
    long[] prints = new long[Math.min(count, AT_ONCE)];
    var hits = new Hits(table, count, new IntArrayList(), new LongArrayList());
    for (int from = 0; from < count; from += AT_ONCE) {
      int some = Math.min(AT_ONCE, count - from);
      for (int i = 0; i < some; i++) {
        int row = chosen[from + i];
        prints[i] = FingerprintTable.fingerprint(hashes[row], times[row]);
      }
      table.entries.findOrAdd(prints, some, generation);
      for (int i = 0; i < some; i++) {
        if (prints[i] != 0) {
          arrivals.setLikely(chosen[from + i]);
          hits.rows.addInt(chosen[from + i]);
          hits.masks.addLong(prints[i]);
        }
      }
    }
    return hits;
  }

  private boolean covers(Run run) {
    int[] generations = run.generations();
    int held = 0;
    for (Table table : tables) {
      held += Long.bitCount(table.maskOf(generations));
    }
    return held > 0 && held == generations.length;
  }

  /** A resend joins a later generation too, so the runs with the earliest are asked first. */
  private static void probe(Hits hits, List<Run> runs, Arrivals arrivals) {
    if (hits.rows.isEmpty()) {
      return;
    }
    runs.sort(
        Comparator.comparingInt(
            run -> Long.numberOfTrailingZeros(hits.table.maskOf(run.generations()))));
    long[] times = arrivals.rows().timeMillis();
    for (Run run : runs) {
      long mask = hits.table.maskOf(run.generations());
      int count = 0;
      for (int i = 0; mask != 0 && i < hits.rows.size(); i++) {
        int row = hits.rows.getInt(i);
        if ((hits.masks.getLong(i) & mask) != 0
            && times[row] >= run.bounds().fromMillis()
            && times[row] < run.bounds().untilMillis()
            && !arrivals.isHeld(row)) {
          arrivals.chosen()[count++] = row;
        }
      }
      if (count > 0) {
        new Probe(run, arrivals).mark(count);
      }
    }
  }

  /** Gives a merged run the generations of its sources, if all have some, and says so. */
  static boolean inherit(Run merged, List<? extends RunSource> sources) {
    IntStream.Builder all = IntStream.builder();
    for (RunSource source : sources) {
      RunSource whole = source instanceof RunShare share ? share.run() : source;
      if (!(whole instanceof Run run) || run.generations().length == 0) {
        return false;
      }
      Arrays.stream(run.generations()).forEach(all);
    }
    merged.setGenerations(all.build().distinct().toArray());
    return true;
  }

  /** Covers a run of the marked tails if many rows come late, and says whether it has. */
  boolean coverSealed(Run run, RowHashes rows) {
    int[] generations;
    long fromMillis;
    synchronized (this) {
      takesArrivals = ROWS_A_LATE_ONE * lateRows > run.rows() && hasRoomFor(run);
      if (!takesArrivals) {
        return false;
      }
      if (marked.isEmpty()) {
        marked.addInt(newGeneration());
      }
      generations = marked.toIntArray();
      fromMillis = markedUntilMillis;
    }
    return cover(run, rows, fromMillis, generations);
  }

  /** The same for any run, as a generation of its own. */
  boolean cover(Run run, RowHashes rows) {
    return cover(run, rows, 0, newGeneration());
  }

  /** Adds the rows from a time on to the last of some generations, which have the others. */
  private boolean cover(Run run, RowHashes rows, long fromMillis, int... generations) {
    int last = generations[generations.length - 1];
    Table table = tableOf(last);
    long[] prints = new long[AT_ONCE];
    if (fromMillis < run.bounds().untilMillis()) {
      rows.forEachBatch((hashes, times, count) -> {
        for (int row = 0; row < count; ) {
          int some = 0;
          for (; row < count && some < AT_ONCE; row++) {
            prints[some] = FingerprintTable.fingerprint(hashes[row], times[row]);
            some += times[row] >= fromMillis ? 1 : 0;
          }
          synchronized (this) {
            table.entries.findOrAdd(prints, some, last % GENERATIONS);
          }
        }
      });
    }
    synchronized (this) {
      table.extend(run.bounds().fromMillis(), run.bounds().untilMillis());
      table.idleEras = 0;
      takesArrivals &= account(table);
      run.setGenerations(table.entries.isFull() ? new int[0] : generations);
      return !table.entries.isFull();
    }
  }

  /** A first table is not worth its heap for less than a leaf of rows. */
  synchronized boolean hasRoomFor(Run run) {
    return (!tables.isEmpty() || run.rows() >= leafRows)
        && memory.hasRoomForFingerprints((long) FingerprintTable.BYTES_A_ROW * run.rows());
  }

  private synchronized int newGeneration() {
    if (!tables.isEmpty() && tables.getLast().entries.isFull()) {
      endGenerationsOf(tables.getLast());
    }
    if (nextGeneration % GENERATIONS == 0) {
      tables.add(new Table(new FingerprintTable(memory), nextGeneration / GENERATIONS));
      memory.reportFingerprints(0, tables.getLast().entries.heapBytes());
    }
    return nextGeneration++;
  }

  private synchronized Table tableOf(int generation) {
    return tables.stream()
        .filter(one -> one.number == generation / GENERATIONS)
        .findAny()
        .orElseThrow();
  }

  private void endGenerationsOf(Table table) {
    nextGeneration = Math.max(nextGeneration, (table.number + 1) * GENERATIONS);
  }

  /** Tells the node how a table has grown, and says whether there is room for more. */
  private boolean account(Table table) {
    long more = table.entries.bytes() - table.countedBytes;
    table.countedBytes += more;
    if (more != 0) {
      memory.reportFingerprints(more, 0);
    }
    return more == 0 || memory.hasRoomForFingerprints(0);
  }

  /** Call it every few seconds. Idle tables go once their room is wanted, or no run needs them. */
  synchronized void age(List<Segment> segments) {
    if (tables.isEmpty() || era == memory.era()) {
      return;
    }
    era = memory.era();
    for (Table table : tables) {
      table.idleEras = table.askedRows > 0 ? 0 : table.idleEras + 1;
      table.isDoomed |=
          tables.indexOf(table) < tables.size() - MOST_TABLES
              || (table.idleEras > 1
                  && (memory.wantsRoomFromFingerprints()
                      || segments.stream()
                          .allMatch(one -> table.maskOf(one.run().generations()) == 0)));
      // Otherwise the few late rows after a storm would keep its table in use.
      if (table.isDoomed || ROWS_A_QUESTION * table.askedRows < table.entries.rows()) {
        endGenerationsOf(table);
      }
      table.askedRows = 0;
    }
    dropDoomed();
  }

  synchronized void close() {
    takesArrivals = false;
    sealedRows = Long.MAX_VALUE;
    marked.clear();
    tables.forEach(table -> table.isDoomed = true);
    dropDoomed();
  }

  private void dropDoomed() {
    tables.removeIf(table -> {
      boolean goes =
          table.isDoomed
              && !adding
              && table.offeredRows <= sealedRows
              && table.maskOf(marked.toIntArray()) == 0;
      if (goes) {
        table.entries.free();
        memory.reportFingerprints(-table.countedBytes, -table.entries.heapBytes());
      }
      return goes;
    });
  }
}
