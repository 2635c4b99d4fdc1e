package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.region.Overlap;
import io.gridfold.store.LiveFeed.Habit;
import io.gridfold.walk.Cell;
import io.gridfold.walk.Column;
import io.gridfold.walk.Condition;
import io.gridfold.walk.Marks;
import io.gridfold.walk.RowChunk;
import io.gridfold.walk.RowFilter;
import io.gridfold.walk.Visitor;
import io.gridfold.walk.Walk;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A condition and a visitor of which the store has never heard get exact answers from every
 * structure, even when its fast paths and caches are warm from the same question without them.
 */
class WalkTest {
  private static final int[] COLUMNS = {Column.LON, Column.LAT, Column.TIME, Column.VALUE};

  /** No bounds can tell whether a row passes. */
  private record Remainder(int column, int ofThirds) implements Condition {
    boolean passes(long field) {
      return Math.floorMod(field, 3) == ofThirds;
    }

    @Override
    public int columns() {
      return Column.setOf(column);
    }

    @Override
    public Overlap judge(Cell cell) {
      return Overlap.SOME;
    }

    @Override
    public void keep(RowChunk chunk, long[] marks) {
      long[] fields = chunk.read(column);
      for (int row = 0; row < chunk.rows(); row++) {
        marks[row >>> 6] &= passes(fields[row]) ? -1 : ~(1L << row);
      }
    }

    @Override
    public long[] words() {
      return new long[] {column, ofThirds};
    }
  }

  /** Adds up the complements of any one field, row by row. */
  private record Complements(int column, Totals totals) implements Visitor {
    @Override
    public int columns() {
      return Column.setOf(column);
    }

    @Override
    public void takeMarked(RowChunk chunk, long[] marks, int bucket) {
      assertTrue(Marks.count(marks, chunk.rows()) > 0);
      takeEach(chunk, marks, bucket, new int[chunk.rows()]);
    }

    @Override
    public void takeEach(RowChunk chunk, long[] marks, int firstBucket, int[] offsets) {
      long[] fields = chunk.read(column);
      for (int row = 0; row < chunk.rows(); row++) {
        if (Marks.has(marks, row)) {
          totals.add(firstBucket + offsets[row], ~fields[row]);
        }
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void inTailsAndSegments(Feed.Kind kind) {
    var tiny = new Rig(StoreSettings.tiny(), kind, 1);
    tiny.grow(20, 12);
    verify(tiny);
    var medium =
        new Rig(new StoreSettings(20, 400, 3, 1_500, 4_000, 1L << 50, 1 << 22, 0), kind, 2);
    medium.add(1_200);
    medium.checkpoint();
    medium.add(600);
    verify(medium);
  }

  @ParameterizedTest
  @EnumSource
  void inAnOldHour(Feed.Kind kind) {
    Rig rig = PeriodTest.rig(16, kind, 1);
    rig.add(900);
    assertTrue(PeriodTest.rewrite(rig, Box.ALL, 5, 16).hasPeriod());
    verify(rig);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "HUGE_VALUES", "VALUES_DRIFT", "BACKFILLS"})
  void inTheHotIndex(Habit habit) {
    Rig rig = withAnIndex(32);
    var feed = new LiveFeed(habit, 700, new Random(1));
    for (int batch = 0; batch < 50; batch++) {
      fold(rig, feed.next(50));
    }
    rig.add(feed.next(100));
    assertTrue(((Version) rig.store.current()).hot().rows() > 1_000);
    verify(rig);
  }

  @Test
  void whereOneLeafAndOnePartOfAHeadFillSeveralChunks() {
    Rig rig = withAnIndex(8_192);
    for (int first = 0; first < 30_000; first += 1_000) {
      fold(
          rig,
          IntStream.range(first, first + 1_000)
              .mapToObj(i -> new Reading("car", i, i % 9 == 0 ? 9 : 5, 5, i % 1_001))
              .toList());
    }
    long headRows = ((Version) rig.store.current()).hot().headRows();
    assertTrue(headRows > 5_000 && headRows < 15_000, headRows + " rows");
    verify(rig);
  }

  private static Rig withAnIndex(int binRows) {
    return new Rig(
        new StoreSettings(20, 2 * binRows, binRows, 1 << 16, 1 << 18, 1L << 40, 1 << 26, 1 << 26),
        Feed.Kind.TRAFFIC,
        1);
  }

  private static void fold(Rig rig, List<Reading> readings) {
    rig.add(readings);
    rig.store.foldTail();
    rig.settle();
  }

  /** All of time, a window, series and grids, without regions and with them. */
  private static void verify(Rig rig) {
    List<Reading> held = List.copyOf(rig.held);
    Box place = BruteForce.buckets(held, 1, 1, rig.random).bounds();
    for (Buckets buckets :
        List.of(
            Buckets.of(Box.ALL),
            Buckets.of(place.during(0, Box.FOREVER)),
            Buckets.of(Box.ALL.during(place.fromMillis(), place.untilMillis())),
            BruteForce.buckets(held, 3, 4, rig.random),
            BruteForce.buckets(held, 12, 40, rig.random))) {
      for (int regions : new int[] {0, 2}) {
        Selection selection = BruteForce.selection(held, regions, rig.random);
        for (int column : COLUMNS) {
          verifyCondition(rig, held, buckets, Selection.ALL.in(selection.regions()), column);
          verifyVisitor(rig, held, buckets, column % 2 == 0 ? Selection.ALL : selection, column);
        }
      }
    }
  }

  private static void verifyCondition(
      Rig rig, List<Reading> held, Buckets buckets, Selection places, int column) {
    Buckets asked = buckets.selecting(places);
    var condition = new Remainder(column, 1);
    askOften(rig, asked, RowFilter.of(places));
    askOften(rig, asked, new RowFilter(places.regions(), List.of(new Remainder(column, 2))));
    Totals totals = askOften(rig, asked, new RowFilter(places.regions(), List.of(condition)));
    List<Reading> passing =
        held.stream().filter(reading -> condition.passes(field(reading, column))).toList();
    BruteForce.verifyAnswer(totals, passing, Box.ALL, asked);
  }

  /** The third answer comes from whatever can be remembered. */
  private static Totals askOften(Rig rig, Buckets buckets, RowFilter filter) {
    Totals totals = null;
    for (int time = 0; time < 3; time++) {
      totals = new Totals(buckets.count());
      ((Version) rig.store.current()).offer(Walk.of(Box.ALL, buckets, totals).under(filter));
      rig.settle();
    }
    return totals;
  }

  private static void verifyVisitor(
      Rig rig, List<Reading> held, Buckets buckets, Selection selection, int column) {
    Buckets asked = buckets.selecting(selection);
    askOften(rig, asked, RowFilter.of(selection));
    var totals = new Totals(asked.count());
    ((Version) rig.store.current()).offer(Walk.of(Box.ALL, asked, new Complements(column, totals)));
    List<Reading> complements =
        held.stream()
            .filter(row -> row.value() >= selection.minE6() && row.value() <= selection.maxE6())
            .map(row -> new Reading("", row.time(), row.lat(), row.lon(), ~field(row, column)))
            .toList();
    BruteForce.verifyAnswer(
        totals, complements, Box.ALL, buckets.selecting(Selection.ALL.in(selection.regions())));
  }

  private static long field(Reading reading, int column) {
    return switch (column) {
      case Column.LON -> reading.lon();
      case Column.LAT -> reading.lat();
      case Column.TIME -> reading.time();
      default -> reading.value();
    };
  }
}
