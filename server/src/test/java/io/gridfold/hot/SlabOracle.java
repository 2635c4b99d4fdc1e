package io.gridfold.hot;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.hot.search.SearchScratch;
import io.gridfold.hot.slab.FilterCache;
import io.gridfold.hot.slab.SavedBox;
import io.gridfold.hot.stored.ScannedRows;
import io.gridfold.hot.stored.SlabRig.Row;
import io.gridfold.hot.stored.SlabVersion;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Selection;
import io.gridfold.reading.SensorSet;
import io.gridfold.reading.Totals;
import io.gridfold.reading.Where;
import io.gridfold.walk.Column;
import io.gridfold.walk.RowChunk;
import io.gridfold.walk.RowFilter;
import io.gridfold.walk.Visitor;
import io.gridfold.walk.Walk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Asks a slab's version random questions of every kind, and compares with a scan of a list. */
public final class SlabOracle {
  /** Adds up the rows' very times. */
  private record Times(Totals totals) implements Visitor {
    @Override
    public int columns() {
      return Column.setOf(Column.TIME);
    }

    @Override
    public void takeMarked(RowChunk chunk, long[] marks, int bucket) {
      takeEach(chunk, marks, bucket, new int[chunk.rows()]);
    }

    @Override
    public void takeEach(RowChunk chunk, long[] marks, int firstBucket, int[] offsets) {
      long[] times = chunk.read(Column.TIME);
      for (int row = 0; row < chunk.rows(); row++) {
        if ((marks[row >> 6] >>> row & 1) != 0) {
          totals.add(firstBucket + offsets[row], times[row]);
        }
      }
    }
  }

  /** They recur, so that later searches meet the totals that earlier ones have left. */
  private static final List<Selection> FILTERS =
      List.of(
          Selection.ALL.tagged(new Where(List.of(0, 1, 46, 316), List.of())),
          Selection.ALL.tagged(
              new Where(List.of(3, 9, 31, 32, 255, 257, 500), List.of(1, 2, 33, 96))),
          Selection.ALL.tagged(new Where(List.of(1), List.of())),
          new Selection(List.of(), 3_000_000, Long.MAX_VALUE),
          new Selection(List.of(), 0, 45_000_000).tagged(new Where(List.of(), List.of(0, 1))),
          new Selection(List.of(), 89_700_000, Long.MAX_VALUE));

  /** One has room for everything, and one for a cell or two. */
  private static final List<FilterCache> CACHES =
      List.of(new FilterCache(32 << 20, _ -> {}), new FilterCache(6_000, _ -> {}));

  private final List<Row> rows;
  private final Set<Row> set;
  private final Random random;

  public SlabOracle(List<Row> rows, Random random) {
    this.rows = List.copyOf(rows);
    this.random = random;
    set = new HashSet<>(rows);
  }

  public void verify(SlabVersion version) {
    assertEquals(rows.size(), version.rows());
    Box bounds = version.bounds();
    assertTrue(rows.stream().allMatch(row -> bounds.contains(row.lon(), row.lat(), row.time())));
    for (int i = 0; i < 12; i++) {
      verifySearch(version, i);
    }
    for (int i = 0; i < 12; i++) {
      verifyFilter(version, random.nextInt(FILTERS.size()));
    }
    verifyScan(version, Box.ALL);
    verifyScan(version, buckets(1, 1).bounds());
    verifyRepeats(version);
    var own = new Random(rows.size());
    for (int i = 0; i < 6; i++) {
      Row row = rows.get(own.nextInt(rows.size()));
      Box box = i % 2 == 0 ? Box.ALL : Box.ALL.during(row.time() - 300, row.time() + 300);
      verifySensors(version, box, List.of(row.sensor(), "nobody"));
    }
  }

  public void verifySensors(SlabVersion version, Box box, List<String> ids) {
    var found = new ArrayList<Row>();
    new ScannedRows(version.columns(box).of(SensorSet.of(ids)))
        .forEachRemaining(some -> found.addAll(listOf(some)));
    var chosen = new HashSet<>(ids);
    Predicate<Row> wanted =
        row -> chosen.contains(row.sensor()) && box.contains(row.lon(), row.lat(), row.time());
    assertEquals(rows.stream().filter(wanted).count(), found.size());
    assertTrue(found.stream().allMatch(wanted));
    verifySome(found);
  }

  public void verifySearch(SlabVersion version, int kind) {
    Buckets buckets = buckets(kind % 6 == 3 ? 3 : 1, random.nextBoolean() ? 1 : 5);
    SavedBox saved = null;
    if (kind % 6 == 2) {
      int[] edges = {-800_000, 900_000_001};
      buckets = new Buckets(edges, edges, buckets.timeEdgesMillis());
      saved = new SavedBox(buckets.bounds().extent(), null, 0, 1);
    } else if (kind % 6 == 4) {
      long[] values = edges(Row::value, 1);
      buckets = buckets.selecting(new Selection(List.of(), values[0], values[1]));
    }
    var found = new Totals(buckets.count());
    Walk walk =
        kind % 6 == 5
            ? Walk.of(Box.ALL, buckets, new Times(found))
            : Walk.of(Box.ALL, buckets, found);
    try {
      version.offer(walk, saved, SearchScratch.begin());
    } finally {
      SearchScratch.end();
    }
    found.forgetWork();
    assertArrayEquals(
        scan(buckets, kind % 6 == 5 ? Row::time : Row::value).pack(), found.pack(), "kind " + kind);
  }

  private void verifyFilter(SlabVersion version, int number) {
    Selection quick = FILTERS.get(number);
    int spans = List.of(1, 1, 3, 40).get(random.nextInt(4));
    Buckets buckets = buckets(random.nextInt(4) == 0 ? 2 : 1, spans);
    SavedBox saved = null;
    if (random.nextBoolean()) {
      int[] edges = {-800_000, 900_000_001};
      buckets = new Buckets(edges, edges, buckets.timeEdgesMillis());
      saved = new SavedBox(buckets.bounds().extent(), RowFilter.of(quick).key(), 0, 2 + number);
    }
    buckets = buckets.selecting(quick);
    var found = new Totals(buckets.count());
    FilterCache cache = CACHES.get(random.nextInt(4) / 3);
    cache.trim(cache.equals(CACHES.getFirst()) ? 32 << 20 : 6_000);
    try {
      version.offer(
          Walk.of(Box.ALL, buckets, found),
          random.nextBoolean() ? saved : null,
          SearchScratch.begin(cache));
    } finally {
      SearchScratch.end();
    }
    found.forgetWork();
    assertArrayEquals(scan(buckets, Row::value).pack(), found.pack(), quick.toString());
  }

  private static boolean passes(List<Integer> edges, int number) {
    return edges.stream().filter(edge -> edge <= number).count() % 2 == 0;
  }

  private Totals scan(Buckets buckets, ToLongFunction<Row> field) {
    var totals = new Totals(buckets.count());
    Selection some = buckets.selection() == null ? Selection.ALL : buckets.selection();
    Box box = buckets.bounds();
    for (Row row : rows) {
      if (box.contains(row.lon(), row.lat(), row.time())
          && row.value() >= some.minE6()
          && row.value() <= some.maxE6()
          && passes(some.where().angleEdges(), row.tag() % 512)
          && passes(some.where().combinationEdges(), row.tag() / 512)) {
        long column = Arrays.stream(buckets.lonEdgesE7()).filter(edge -> edge <= row.lon()).count();
        long line = Arrays.stream(buckets.latEdgesE7()).filter(edge -> edge <= row.lat()).count();
        long span =
            Arrays.stream(buckets.timeEdgesMillis()).filter(edge -> edge <= row.time()).count();
        totals.add(
            buckets.index((int) column - 1, (int) line - 1, (int) span - 1),
            field.applyAsLong(row));
      }
    }
    return totals;
  }

  private Buckets buckets(int squares, int spans) {
    return new Buckets(
        Arrays.stream(edges(Row::lon, squares)).mapToInt(edge -> (int) edge).toArray(),
        Arrays.stream(edges(Row::lat, squares)).mapToInt(edge -> (int) edge).toArray(),
        edges(Row::time, spans));
  }

  /** They lie on rows or just after them, and the outer ones often far out. */
  private long[] edges(ToLongFunction<Row> field, int intervals) {
    long[] edges = new long[intervals + 1];
    Arrays.setAll(edges, _ -> field.applyAsLong(anyRow()) + random.nextInt(2));
    Arrays.sort(edges);
    edges[0] -= random.nextInt(3) == 0 ? 5_000_000 : 0;
    edges[intervals] += random.nextInt(3) == 0 ? 5_000_000 : 1;
    return edges;
  }

  private Row anyRow() {
    return rows.get(random.nextInt(rows.size()));
  }

  public void verifyScan(SlabVersion version, Box box) {
    var found = new ArrayList<Row>();
    version.scan(box).forEachRemaining(some -> found.addAll(listOf(some)));
    assertEquals(
        rows.stream().filter(row -> box.contains(row.lon(), row.lat(), row.time())).count(),
        found.size());
    assertTrue(found.stream().allMatch(row -> box.contains(row.lon(), row.lat(), row.time())));
    verifySome(found);
  }

  /** Each is one of its rows, and none comes twice. */
  public void verifySome(List<Row> found) {
    assertTrue(set.containsAll(found));
    assertEquals(found.size(), new HashSet<>(found).size());
  }

  /** Most arrivals differ from a stored row in just one field. */
  public void verifyRepeats(SlabVersion version) {
    var builder = new RowsBuilder(0);
    var expected = new BitSet();
    var untagged = new HashSet<Row>();
    rows.forEach(row ->
        untagged.add(new Row(row.sensor(), row.time(), row.lon(), row.lat(), row.value(), 0)));
    for (int i = 0; i < 700; i++) {
      Row like = anyRow();
      int change = random.nextBoolean() ? 1 : -1;
      var row =
          new Row(
              i % 7 == 0 ? anyRow().sensor() : like.sensor(),
              like.time() + (i % 7 == 1 ? change : 0),
              like.lon() + (i % 7 == 2 ? change : 0),
              like.lat() + (i % 7 == 3 ? change : 0),
              like.value() + (i % 7 == 4 ? change : 0),
              0);
      builder.add(row.sensor(), row.time(), row.lat(), row.lon(), row.value());
      expected.set(i, untagged.contains(row));
    }
    var found = new BitSet();
    version.markHeld(builder.build(), IntStream.range(0, 700).toArray(), 700, found::set);
    assertEquals(expected, found);
  }

  public static List<Row> listOf(Rows some) {
    return IntStream.range(0, some.size())
        .mapToObj(i ->
            new Row(
                some.sensor(i),
                some.timeMillis()[i],
                some.lonE7()[i],
                some.latE7()[i],
                some.valueE6()[i],
                some.tag(i)))
        .toList();
  }
}
