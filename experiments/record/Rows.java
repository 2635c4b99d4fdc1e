import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Some batches' rows, along a curve through the map. Runs of them have bounds and totals, without
 * which one answer would take a fifth of a second. {@link #scan} with {@code plain} uses neither.
 */
final class Rows {
  private static final int LEAF = 64;
  private static final int INDEX_BITS = 24;

  private final class Run {
    final int first;
    final int end;
    final List<Run> halves = new ArrayList<>(0);
    final Tally totals = new Tally();
    int west = Integer.MAX_VALUE;
    int south = Integer.MAX_VALUE;
    int east;
    int north;
    long oldest = Long.MAX_VALUE;
    long newest;
    long earliestCut = Fate.NEVER;
    long latestCut;
    boolean anyInDoubt;

    Run(int first, int end) {
      this.first = first;
      this.end = end;
      if (end - first <= LEAF) {
        for (int i = first; i < end; i++) {
          Fate fate = fates.get(batch[i]);
          widen(lon[i], lat[i], time[i], fate.earliest);
          latestCut = Math.max(latestCut, fate.latest);
          anyInDoubt |= fate.earliest < fate.latest;
          totals.add(value[i]);
        }
        return;
      }
      int middle = part(first, end);
      halves.addAll(List.of(new Run(first, middle), new Run(middle, end)));
      for (Run half : halves) {
        widen(half.west, half.south, half.oldest, half.earliestCut);
        widen(half.east, half.north, half.newest, half.latestCut);
        anyInDoubt |= half.anyInDoubt;
        totals.add(half.totals);
      }
    }

    private void widen(int x, int y, long when, long cut) {
      west = Math.min(west, x);
      east = Math.max(east, x);
      south = Math.min(south, y);
      north = Math.max(north, y);
      oldest = Math.min(oldest, when);
      newest = Math.max(newest, when);
      earliestCut = Math.min(earliestCut, cut);
      latestCut = Math.max(latestCut, cut);
    }
  }

  /** One window of one answer. */
  private record Search(
      Question question, long from, long to, long cut, Tally sure, Function<Fate, Tally> doubts) {}

  private final List<Fate> fates;
  private final long[] keys;
  private final int[] batch;
  private final int[] cuts;
  private final int[] car;
  private final long[] time;
  private final int[] lat;
  private final int[] lon;
  private final int[] value;
  private final Run root;

  /** A row is chosen by its batch's fate and its fields. */
  Rows(List<Fate> fates, Function<Fate, Predicate<Feed.Row>> chosen) {
    this.fates = fates;
    int most = fates.stream().mapToInt(fate -> fate.batch.rows() + 1).sum();
    int[] places = new int[most];
    long[] all = new long[most];
    Feed.Row row = new Feed.Row();
    int size = 0;
    for (int b = 0; b < fates.size(); b++) {
      Predicate<Feed.Row> wanted = chosen.apply(fates.get(b));
      for (int i = 0; i <= fates.get(b).batch.rows(); i++) {
        Feed.row(fates.get(b).batch, i, row);
        if (wanted.test(row)) {
          places[size] = b << 12 | i;
          long curve =
              Long.expand(row.lat >> 10, 0x5555555555L) | Long.expand(row.lon >> 10, 0x2aaaaaaaaaL);
          all[size] = curve << INDEX_BITS | size++;
        }
      }
    }
    keys = Arrays.copyOf(all, size);
    Arrays.sort(keys);
    batch = new int[size];
    cuts = new int[size];
    car = new int[size];
    time = new long[size];
    lat = new int[size];
    lon = new int[size];
    value = new int[size];
    for (int i = 0; i < size; i++) {
      int place = places[(int) (keys[i] & (1 << INDEX_BITS) - 1)];
      batch[i] = place >> 12;
      Feed.row(fates.get(batch[i]).batch, place & 0xfff, row);
      cuts[i] = (int) Math.min(fates.get(batch[i]).latest, Integer.MAX_VALUE);
      car[i] = row.car;
      time[i] = row.time;
      lat[i] = row.lat;
      lon[i] = row.lon;
      value[i] = row.value;
    }
    root = new Run(0, size);
  }

  boolean meets(long from, long to, long cut) {
    return root.newest >= from && root.oldest < to && root.earliestCut <= cut;
  }

  /** Adds the rows that count at a cut to {@code sure}, and those that may to their batch's. */
  void scan(
      Question question,
      int window,
      long cut,
      boolean plain,
      Tally sure,
      Function<Fate, Tally> doubts) {
    long[] windows = question.windows();
    var search =
        new Search(question, windows[2 * window], windows[2 * window + 1], cut, sure, doubts);
    if (plain) {
      read(search, root);
    } else {
      visit(search, root);
    }
  }

  private void visit(Search search, Run run) {
    Question q = search.question();
    if (run.east < q.west()
        || run.west > q.east()
        || run.north < q.south()
        || run.south > q.north()
        || run.newest < search.from()
        || run.oldest >= search.to()
        || run.earliestCut > search.cut()) {
      return;
    }
    boolean inside =
        run.west >= q.west()
            && run.east <= q.east()
            && run.south >= q.south()
            && run.north <= q.north();
    if (inside
        && run.oldest >= search.from()
        && run.newest < search.to()
        && run.latestCut <= search.cut()
        && q.minValue() == 0
        && !q.needsRows()) {
      search.sure().add(run.totals);
    } else if (!inside && !run.halves.isEmpty()) {
      visit(search, run.halves.get(0));
      visit(search, run.halves.get(1));
    } else if (q.needsRows() || (run.anyInDoubt && run.latestCut > search.cut())) {
      read(search, run);
    } else {
      total(search, run);
    }
  }

  /** As {@link #read} for plain totals, with no branch that depends on a row. */
  private void total(Search search, Run run) {
    Question q = search.question();
    long count = 0;
    long sum = 0;
    int min = Integer.MAX_VALUE;
    int max = -1;
    for (int i = run.first; i < run.end; i++) {
      long when =
          (time[i] - search.from()) | (search.to() - 1 - time[i]) | (search.cut() - cuts[i]);
      int where = (lon[i] - q.west()) | (q.east() - lon[i]) | (lat[i] - q.south());
      int out =
          (int) (when >> 63) | (where | (q.north() - lat[i]) | (value[i] - q.minValue())) >> 31;
      count += out + 1;
      sum += value[i] & ~out;
      min = Math.min(min, value[i] | out >>> 1);
      max = Math.max(max, value[i] | out);
    }
    search.sure().add(count, sum, min, max);
  }

  private void read(Search search, Run run) {
    Question q = search.question();
    boolean settled = run.latestCut <= search.cut();
    for (int i = run.first; i < run.end; i++) {
      if (time[i] >= search.from()
          & time[i] < search.to()
          & lon[i] >= q.west()
          & lon[i] <= q.east()
          & lat[i] >= q.south()
          & lat[i] <= q.north()
          & value[i] >= q.minValue()
          & (q.car() < 0 | car[i] == q.car())) {
        Tally tally = search.sure();
        if (!settled) {
          Fate fate = fates.get(batch[i]);
          if (fate.earliest > search.cut()) {
            continue;
          } else if (fate.latest > search.cut()) {
            tally = search.doubts().apply(fate);
          }
        }
        tally.addRow(car[i], time[i], lat[i], lon[i], value[i], q.kind());
      }
    }
  }

  /** Where the highest bit that differs among these keys changes. */
  private int part(int first, int end) {
    long bit = Long.highestOneBit(keys[first] ^ keys[end - 1]);
    int found = Arrays.binarySearch(keys, first, end, keys[end - 1] & -bit);
    return found < 0 ? -found - 1 : found;
  }
}
