package io.gridfold.hot;

import static io.gridfold.hot.Slab.CELL_LEAVES;

import io.gridfold.env.Turn;
import io.gridfold.env.Work;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds which of some arrivals a slab holds already. Each is first compared with the longitudes of
 * its leaf in its bin, which are a few dozen. The few that pass are sorted by cell and instant, and
 * each stored row of such an instant is looked up among them. So many arrivals on one point cost
 * one pass over its rows, and only a row with equal place, time and value has its sensor read. Each
 * thread has one.
 */
final class Repeats {
  private static final int AT_ONCE = 256;
  private static final int MOST_COMPARED = 512;

  private static final ThreadLocal<Repeats> OWN = ThreadLocal.withInitial(Repeats::new);

  /** An arrival that may be held. */
  private record Suspect(int leaf, long millis, long place, long value, int row) {
    int cell() {
      return leaf / CELL_LEAVES;
    }
  }

  private final Lines lines = new Lines();

  private final long[] stored = new long[MOST_COMPARED];

  /** The group that is being sifted: each arrival's leaf, and that leaf's ranks in its bin. */
  private final int[] leaves = new int[AT_ONCE];

  private final int[] fromRanks = new int[AT_ONCE];
  private final int[] untilRanks = new int[AT_ONCE];
  private final EndRows instants = new EndRows(lines);
  private final int[] ranks = new int[CELL_LEAVES];
  private final int[] code = new int[1];
  private final byte[] id = new byte[Rows.MAX_SENSOR_BYTES];

  private Repeats() {}

  static void seek(SlabVersion version, Rows rows, int[] chosen, int count, IntConsumer held) {
    long[] times = rows.timeMillis();
    long[] byBin =
        Arrays.stream(chosen, 0, count)
            .filter(row -> times[row] >= version.fromMillis() && times[row] < version.untilMillis())
            .mapToLong(row -> (long) version.binAt(times[row]) << Integer.SIZE | row)
            .sorted()
            .toArray();
    if (byBin.length == 0) {
      return;
    }
    Work.ROW_SOUGHT.count(byBin.length);
    try (var access = new SlabAccess(version)) {
      var repeats = OWN.get().new Search(version, access, rows, held);
      for (int from = 0; from < byBin.length; ) {
        from = repeats.sift(byBin, from);
        Turn.giveWay();
      }
      repeats.decide();
    }
  }

  private static int bin(long arrival) {
    return (int) (arrival >> Integer.SIZE);
  }

  /** The search for one batch. */
  private final class Search {
    private final SlabVersion version;
    private final SlabAccess access;
    private final Rows rows;
    private final IntConsumer held;
    private final List<Suspect> suspects = new ArrayList<>();

    Search(SlabVersion version, SlabAccess access, Rows rows, IntConsumer held) {
      this.version = version;
      this.access = access;
      this.rows = rows;
      this.held = held;
    }

    /** Takes a group whose bins lie in one place, and returns its end. Its misses overlap. */
    private int sift(long[] byBin, int first) {
      Slab.View view = access.view(bin(byBin[first]));
      Slab slab = view.slab();
      lines.read(slab.space);
      int count = 0;
      for (;
          count < Math.min(AT_ONCE, byBin.length - first)
              && bin(byBin[first + count]) < view.bins();
          count++) {
        int row = (int) byBin[first + count];
        leaves[count] = slab.splits.leafOf(rows.lonE7()[row], rows.latE7()[row]);
        lines.want(slab.bins.leafEntry(bin(byBin[first + count]), leaves[count]));
        lines.want(slab.bins.leafEntry(bin(byBin[first + count]) + 1, leaves[count]));
      }
      lines.fetch();
      for (int i = 0; i < count; i++) {
        fromRanks[i] = slab.bins.rank(bin(byBin[first + i]), leaves[i]);
        untilRanks[i] = slab.bins.rank(bin(byBin[first + i]) + 1, leaves[i]);
        long[] columns = slab.stripes.directory(leaves[i] / CELL_LEAVES);
        if (fromRanks[i] < untilRanks[i] && untilRanks[i] - fromRanks[i] <= MOST_COMPARED) {
          lines.want(
              Stripes.column(columns, leaves[i] % CELL_LEAVES, Stripes.LONS),
              fromRanks[i],
              untilRanks[i]);
        }
      }
      lines.fetch();
      for (int i = 0; i < count; i++) {
        int row = (int) byBin[first + i];
        if (mayHave(slab, leaves[i], fromRanks[i], untilRanks[i], rows.lonE7()[row])) {
          long place = Splits.place(rows.lonE7()[row], rows.latE7()[row]);
          suspects.add(
              new Suspect(leaves[i], rows.timeMillis()[row], place, rows.valueE6()[row], row));
        }
      }
      return first + count;
    }

    private boolean mayHave(Slab slab, int leaf, int from, int until, int lon) {
      if (until - from > MOST_COMPARED) {
        return true;
      }
      long[] lons = read(slab, leaf, Stripes.LONS, from, until);
      for (int i = 0; i < until - from; i++) {
        if (lons[i] == lon) {
          return true;
        }
      }
      return false;
    }

    private long[] read(Slab slab, int leaf, int stripe, int from, int until) {
      long[] columns = slab.stripes.directory(leaf / CELL_LEAVES);
      Stripes.read(slab.space, columns, leaf % CELL_LEAVES, stripe, from, until, stored, 0);
      return stored;
    }

    private void decide() {
      Work.ROW_PROBED.count(suspects.size());
      int[] offsets = rows.sensorOffsets();
      suspects.sort(
          Comparator.comparingInt(Suspect::cell)
              .thenComparingLong(Suspect::millis)
              .thenComparing((a, b) ->
                  compare(
                      a,
                      b.place,
                      b.value,
                      rows.sensorBytes(),
                      offsets[b.row],
                      offsets[b.row + 1])));
      for (int from = 0, until = 0; from < suspects.size(); from = until) {
        Suspect first = suspects.get(from);
        while (until < suspects.size()
            && suspects.get(until).cell() == first.cell()
            && suspects.get(until).millis == first.millis) {
          until++;
        }
        decide(first.cell(), first.millis, suspects.subList(from, until));
      }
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
      int earlier = bins.rowsOfCell(bin, cell) - bins.start(bin, 0, cell);
      int end = bins.rowAt(bin, slab.inBin(offset) + 1, cell);
      for (int row = bins.rowAt(bin, slab.inBin(offset), cell); row < end; row++) {
        int leaf =
            BinLeaves.leafOf(BinLeaves.strips(slab.space, bins.leaves(bin), row, row + 1), row);
        if ((suspected >>> leaf & 1) != 0
            && alike(slab, CELL_LEAVES * cell + leaf, ranks[leaf]++, some)
                instanceof Suspect like) {
          access.readCodes(bin, cell, earlier + row, earlier + row + 1, code, 0);
          mark(some, like.place, like.value, access.readId(code[0], id, 0));
        }
        Turn.giveWay();
      }
    }

    /** A suspect with the place and the value of a stored row. */
    private @Nullable Suspect alike(Slab slab, int leaf, int rank, List<Suspect> some) {
      long lon = read(slab, leaf, Stripes.LONS, rank, rank + 1)[0];
      long place = Splits.place(lon, read(slab, leaf, Stripes.LATS, rank, rank + 1)[0]);
      long value = slab.code.decode(read(slab, leaf, Stripes.NUMBERS, rank, rank + 1)[0]);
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
