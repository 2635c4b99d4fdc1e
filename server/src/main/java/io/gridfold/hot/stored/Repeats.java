package io.gridfold.hot.stored;

import static io.gridfold.hot.slab.Slab.CELL_LEAVES;

import io.gridfold.env.Turn;
import io.gridfold.env.Work;
import io.gridfold.hot.memory.CacheLines;
import io.gridfold.hot.memory.Space;
import io.gridfold.hot.search.EndRows;
import io.gridfold.hot.slab.BinLeaves;
import io.gridfold.hot.slab.Bins;
import io.gridfold.hot.slab.Columns;
import io.gridfold.hot.slab.RowSort;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.Splits;
import io.gridfold.hot.slab.Stripes;
import io.gridfold.kernel.Packed;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds which of some arrivals a slab holds already. Each is first compared with the longitudes of
 * its leaf in its bin, which are a few dozen. The few that pass are sorted by cell and instant, and
 * each stored row of such an instant is looked up among them. So many arrivals on one point cost
 * one pass over its rows, and only a row with equal place, time and value has its sensor read. Each
 * step is taken for many arrivals, so that their waits for memory or the disk overlap. Each thread
 * has one.
 */
final class Repeats {
  private static final int AT_ONCE = 256;
  private static final int SUSPECTS_AT_ONCE = 64;
  private static final int MOST_COMPARED = 512;

  private static final ThreadLocal<Repeats> OWN = ThreadLocal.withInitial(Repeats::new);

  /** An arrival that may be held, and the first rank in its leaf and bin at which it may be. */
  private record Suspect(int leaf, long millis, long place, long value, int row, int firstRank) {
    int cell() {
      return leaf / CELL_LEAVES;
    }
  }

  /** A stored row that equals some of the suspects of its instant, but perhaps for its sensor. */
  private record Match(int bin, int leaf, int rank, Suspect like, List<Suspect> some) {}

  private final CacheLines lines = new CacheLines();

  /** The group that is being sifted: each arrival, its bin, and its leaf's longitudes there. */
  private final int[] groupRows = new int[AT_ONCE];

  private final int[] groupBins = new int[AT_ONCE];
  private final Columns places = new Columns();
  private final long[] columns = new long[AT_ONCE];
  private final int[] origins = new int[AT_ONCE];
  private final int[] fromRanks = new int[AT_ONCE];
  private final int[] untilRanks = new int[AT_ONCE];
  private final EndRows instants = new EndRows(lines);
  private final int[] ranks = new int[CELL_LEAVES];
  private final int[] codes = new int[AT_ONCE];
  private final byte[] id = new byte[Rows.MAX_SENSOR_BYTES];

  private Repeats() {
    places.makeRoom(AT_ONCE);
  }

  static void seek(SlabVersion version, Rows rows, int[] chosen, int count, IntConsumer held) {
    int[] sought = new int[count];
    int[] bins = new int[count];
    int size = 0;
    for (int i = 0; i < count; i++) {
      long time = rows.timeMillis()[chosen[i]];
      sought[size] = chosen[i];
      bins[size] = version.binAt(time);
      size += time >= version.fromMillis() && time < version.untilMillis() ? 1 : 0;
    }
    size = version.stored.binFilters.keepLikely(rows, sought, bins, size);
    size = size == 0 ? 0 : keepKnownSensors(version, rows, sought, bins, size);
    if (size > 0) {
      Work.ROW_SOUGHT.count(size);
      version.stored.binFilters.onSought(version, bins, size);
      try (var access = new SlabAccess(version)) {
        var search = OWN.get().new Search(version, access, rows, held);
        search.sift(sought, bins, size);
        search.decide();
      }
    }
  }

  /** Leaves out the rows of saved bins whose sensors are in none of the slab's files. */
  private static int keepKnownSensors(
      SlabVersion version, Rows rows, int[] sought, int[] bins, int count) {
    List<SlabFile> files = version.filesNow();
    int savedBins = files.isEmpty() ? 0 : files.getLast().outline.endBin();
    int savedCodes = files.isEmpty() ? 0 : files.getLast().outline.sensors().endCode();
    boolean[] strange =
        version.stored.savedSensors.strangers(rows, sought, count, savedCodes, version::idHashes);
    int kept = 0;
    for (int i = 0; i < count; i++) {
      sought[kept] = sought[i];
      bins[kept] = bins[i];
      kept += !strange[i] || bins[i] >= savedBins ? 1 : 0;
    }
    return kept;
  }

  /** The search for one batch. */
  private final class Search {
    private final SlabVersion version;
    private final SlabAccess access;
    private final Rows rows;
    private final IntConsumer held;
    private final List<Suspect> suspects = new ArrayList<>();
    private final List<Match> matches = new ArrayList<>();

    Search(SlabVersion version, SlabAccess access, Rows rows, IntConsumer held) {
      this.version = version;
      this.access = access;
      this.rows = rows;
      this.held = held;
    }

    private void sift(int[] sought, int[] bins, int size) {
      var byBin = new RowSort();
      byBin.byKey(bins, 0, size, 0, Packed.bitsOf(version.endBin));
      for (int next = 0; next < size; ) {
        Slab.View view = access.view(bins[byBin.order[next]]);
        int count = 0;
        for (; count < AT_ONCE && next < size && bins[byBin.order[next]] < view.bins(); next++) {
          groupRows[count] = sought[byBin.order[next]];
          groupBins[count++] = bins[byBin.order[next]];
        }
        sift(view.slab(), count);
        Turn.giveWay();
      }
    }

    /** Takes a group whose bins lie in one place. Each step's cache misses overlap. */
    private void sift(Slab slab, int count) {
      for (int i = 0; i < count; i++) {
        places.lons[i] = rows.lonE7()[groupRows[i]];
        places.lats[i] = rows.latE7()[groupRows[i]];
      }
      places.size = count;
      slab.splits.route(places, slab.splits.depth);
      int[] leaves = places.nodes;
      lines.read(slab.space);
      for (int i = 0; i < count; i++) {
        leaves[i] -= slab.splits.leaves();
        lines.want(slab.bins.leafEntry(groupBins[i], leaves[i]));
        lines.want(slab.bins.leafEntry(groupBins[i] + 1, leaves[i]));
      }
      lines.fetch();
      for (int i = 0; i < count; i++) {
        long[] directory = slab.stripes.directory(leaves[i] / CELL_LEAVES);
        columns[i] = Stripes.column(directory, leaves[i] % CELL_LEAVES, Stripes.LONS);
        origins[i] = Stripes.origin(directory, leaves[i] % CELL_LEAVES, Stripes.LONS);
      }
      for (int i = 0; i < count; i++) {
        fromRanks[i] = slab.bins.rank(groupBins[i], leaves[i]);
        untilRanks[i] = slab.bins.rank(groupBins[i] + 1, leaves[i]);
        if (fromRanks[i] < untilRanks[i] && untilRanks[i] - fromRanks[i] <= MOST_COMPARED) {
          lines.want(
              Packed.address(columns[i], fromRanks[i]),
              Packed.address(columns[i], untilRanks[i]) + Long.BYTES);
        }
      }
      lines.fetch();
      for (int i = 0; i < count; i++) {
        int rank = firstAlike(slab.space, i);
        if (rank < untilRanks[i]) {
          int row = groupRows[i];
          long place = Splits.place(places.lons[i], places.lats[i]);
          suspects.add(
              new Suspect(
                  leaves[i], rows.timeMillis()[row], place, rows.valueE6()[row], row, rank));
        }
      }
    }

    private int firstAlike(Space space, int i) {
      if (untilRanks[i] == fromRanks[i] || untilRanks[i] - fromRanks[i] > MOST_COMPARED) {
        return fromRanks[i];
      }
      int first = fromRanks[i] & -Packed.ALIGNED_ROWS;
      return first
          + Packed.find(
              space.rows(columns[i], first, untilRanks[i]),
              fromRanks[i] - first,
              untilRanks[i] - first,
              (long) places.lons[i] - origins[i]);
    }

    private long read(Slab slab, int leaf, int stripe, int rank) {
      long[] directory = slab.stripes.directory(leaf / CELL_LEAVES);
      return Stripes.origin(directory, leaf % CELL_LEAVES, stripe)
          + slab.space.get(Stripes.column(directory, leaf % CELL_LEAVES, stripe), rank);
    }

    private void decide() {
      Work.ROW_PROBED.count(suspects.size());
      long[] keys = new long[suspects.size()];
      Arrays.setAll(keys, i -> instantOf(suspects.get(i)) << Integer.SIZE | i);
      Arrays.sort(keys);
      var sorted = new ArrayList<Suspect>(keys.length);
      for (long key : keys) {
        sorted.add(suspects.get((int) key));
      }
      for (int from = 0, until = 0, fetched = 0; from < keys.length; from = until) {
        if (from >= fetched) {
          fetched = Math.min(keys.length, from + SUSPECTS_AT_ONCE);
          fetch(sorted.subList(from, fetched), this::wantPlace);
          fetch(sorted.subList(from, fetched), this::wantInstant);
          Turn.giveWay();
        }
        while (until < keys.length && keys[until] >> Integer.SIZE == keys[from] >> Integer.SIZE) {
          until++;
        }
        List<Suspect> some = sorted.subList(from, until);
        if (some.size() > 1) {
          some.sort(this::compare);
        }
        decide(some.getFirst().cell(), some.getFirst().millis, some);
      }
      compareSensors();
    }

    /**
     * A number for its cell and its time, in that order, so that a cell's pages are read together.
     */
    private long instantOf(Suspect suspect) {
      int bin = version.binAt(suspect.millis);
      long inCells = (long) suspect.cell() * version.endBin + bin;
      return inCells << Bins.MOST_BIN_BITS | (suspect.millis - version.millis(bin));
    }

    /** Brings in what a step will read for each. */
    private void fetch(List<Suspect> some, BiConsumer<Slab.View, Suspect> step) {
      lines.read(Space.MEMORY);
      for (Suspect suspect : some) {
        Slab.View view = access.view(version.binAt(suspect.millis));
        lines.turnTo(view.slab().space);
        step.accept(view, suspect);
      }
      lines.fetch();
    }

    private void wantPlace(Slab.View view, Suspect suspect) {
      Slab slab = view.slab();
      instants.wantTable(slab, suspect.cell(), view.offset(suspect.millis), 1L << suspect.leaf);
      long[] directory = slab.stripes.directory(suspect.cell());
      for (int stripe = Stripes.LONS; stripe <= Stripes.LATS; stripe++) {
        long column = Stripes.column(directory, suspect.leaf % CELL_LEAVES, stripe);
        lines.want(Packed.address(column, suspect.firstRank));
      }
    }

    private void wantInstant(Slab.View view, Suspect suspect) {
      instants.wantRows(view.slab(), suspect.cell(), view.offset(suspect.millis), false);
    }

    private void decide(int cell, long millis, List<Suspect> some) {
      int bin = version.binAt(millis);
      Slab slab = access.view(bin).slab();
      Bins bins = slab.bins;
      int offset = (int) (millis - slab.fromMillis);
      long suspected = 0;
      for (Suspect suspect : some) {
        suspected |= 1L << (suspect.leaf % CELL_LEAVES);
      }
      var _ = instants.find(slab, cell, offset, suspected, ranks, 0);

      int end = bins.rowAt(bin, slab.inBin(offset) + 1, cell);
      for (int row = bins.rowAt(bin, slab.inBin(offset), cell); row < end; row++) {
        int leaf =
            BinLeaves.leafOf(BinLeaves.strips(slab.space, bins.leaves(bin), row, row + 1), row);
        if ((suspected >>> leaf & 1) != 0
            && alike(slab, CELL_LEAVES * cell + leaf, ranks[leaf]++, some)
                instanceof Suspect like) {
          matches.add(new Match(bin, CELL_LEAVES * cell + leaf, ranks[leaf] - 1, like, some));
        }
        if (matches.size() == AT_ONCE) {
          compareSensors();
        }
        if (row % AT_ONCE == 0) {
          Turn.giveWay();
        }
      }
    }

    /** Sensors are not in memory once they are saved, and each takes three pages in turn. */
    private void compareSensors() {
      int count = matches.size();
      int announced = count > 1 ? count : 0;
      for (Match match : matches.subList(0, announced)) {
        access.announceCode(match.bin, match.leaf, match.rank);
      }
      for (int i = 0; i < count; i++) {
        Match match = matches.get(i);
        access.readCodes(match.bin, match.leaf, match.rank, match.rank + 1, codes, i);
      }
      access.announceIds(codes, announced);
      for (int i = 0; i < count; i++) {
        Match match = matches.get(i);
        mark(match.some, match.like.place, match.like.value, access.readId(codes[i], id, 0));
      }
      matches.clear();
    }

    /** A suspect with the place and the value of a stored row. */
    private @Nullable Suspect alike(Slab slab, int leaf, int rank, List<Suspect> some) {
      long lon = read(slab, leaf, Stripes.LONS, rank);
      long place = Splits.place(lon, read(slab, leaf, Stripes.LATS, rank));
      long value = slab.code.decode(read(slab, leaf, Stripes.NUMBERS, rank));
      Suspect next = some.get(Math.min(some.size() - 1, firstFrom(some, place, value, 0)));
      return next.place == place && next.value == value ? next : null;
    }

    private void mark(List<Suspect> some, long place, long value, int idLength) {
      for (int at = firstFrom(some, place, value, idLength);
          at < some.size() && compare(some.get(at), place, value, id, 0, idLength) == 0;
          at++) {
        held.accept(some.get(at).row);
      }
    }

    /** The first suspect that is not before a row whose sensor is the start of the id in hand. */
    private int firstFrom(List<Suspect> some, long place, long value, int idLength) {
      int from = 0;
      for (int until = some.size(); from < until; ) {
        int middle = (from + until) >>> 1;
        if (compare(some.get(middle), place, value, id, 0, idLength) < 0) {
          from = middle + 1;
        } else {
          until = middle;
        }
      }
      return from;
    }

    private int compare(Suspect one, Suspect other) {
      int[] offsets = rows.sensorOffsets();
      return compare(
          one,
          other.place,
          other.value,
          rows.sensorBytes(),
          offsets[other.row],
          offsets[other.row + 1]);
    }

    private int compare(Suspect suspect, long place, long value, byte[] text, int from, int until) {
      if (suspect.place != place || suspect.value != value) {
        return suspect.place != place
            ? Long.compare(suspect.place, place)
            : Long.compare(suspect.value, value);
      }
      int[] offsets = rows.sensorOffsets();
      return Arrays.compare(
          rows.sensorBytes(), offsets[suspect.row], offsets[suspect.row + 1], text, from, until);
    }
  }
}
