package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Work;
import io.gridfold.hot.FingerprintTable;
import io.gridfold.hot.HotMemory;
import io.gridfold.store.LiveFeed.Habit;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A late row is proven new without reading a run, and no repeat gets past that proof. */
class FingerprintsTest {
  /** A pool of this size still overwrites what is freed. */
  private static final long PLENTY = 1 << 26;

  private static final int TICKS_AN_ERA = 300;

  private final List<Reading> sent = new ArrayList<>();
  private Rig rig;

  private void start(long hotBytes, long seed) {
    var settings = new StoreSettings(24, 128, 64, 4_096, 1_024, 1L << 40, 1 << 20, hotBytes);
    rig = new Rig(settings, Feed.Kind.TRAFFIC, seed);
    rig.cut = 1;
    sent.clear();
  }

  private void add(List<Reading> readings) {
    sent.addAll(readings);
    rig.add(readings);
    assertEquals(rig.held.size(), rig.store.size().rows());
  }

  /** New rows in no order, from the same sensors and places as all others. */
  private List<Reading> backlog(int rows, long fromMillis, long untilMillis) {
    Random random = rig.random;
    return IntStream.range(0, rows)
        .mapToObj(_ ->
            new Reading(
                "car" + random.nextInt(500),
                random.nextLong(fromMillis, untilMillis),
                525_000_000 + random.nextInt(100_000),
                random.nextInt(100_000),
                1))
        .toList();
  }

  private List<Reading> someAgain(int rows, int ofTheLast) {
    int most = Math.min(ofTheLast, sent.size());
    return IntStream.range(0, rows)
        .mapToObj(_ -> sent.get(sent.size() - 1 - rig.random.nextInt(most)))
        .toList();
  }

  private void passEra() {
    for (int tick = 0; tick < TICKS_AN_ERA; tick++) {
      rig.stores.tick();
    }
    rig.scrub(new Scrub(), 1);
  }

  private void reopen() {
    rig.checkpoint();
    rig.restart();
    rig.store = rig.stores.open("tile", rig.damage::add);
  }

  private Map<Work, Long> workOf(List<Reading> readings) {
    var counts = new EnumMap<Work, Long>(Work.class);
    List.of(Work.values()).forEach(work -> counts.put(work, 0L));
    Work.counting((work, units) -> counts.merge(work, units, Long::sum), () -> add(readings));
    return counts;
  }

  private long poolBytes() {
    return rig.counters.get("gridfold_fingerprint_bytes");
  }

  private void storm(int checkpoints) {
    for (int i = 0; i < checkpoints; i++) {
      add(backlog(900, 0, 1_000_000));
      rig.checkpoint();
    }
  }

  /** Seals are under way or fail while rows come, fronts end, and tables fill, roll over and go. */
  @ParameterizedTest
  @EnumSource(Habit.class)
  void noRepeatIsStoredWhateverHappensBetweenTheTwoSends(Habit habit) {
    for (int seed = 0; seed < Integer.getInteger("seeds", 4); seed++) {
      start(
          new long[] {PLENTY, 1 << 20, 1 << 18, 1 << 16}[seed % 4],
          100L * seed + habit.name().hashCode());
      Random random = rig.random;
      var feed = new LiveFeed(habit, 800, random);
      CompletableFuture<?> sealing = CompletableFuture.completedFuture(null);
      add(feed.next(50));
      for (int step = 0; step < 1_200; step++) {
        switch (random.nextInt(16)) {
          case 0, 1, 2, 3, 4 -> add(feed.next(random.nextInt(60)));
          case 5, 6 ->
              add(
                  backlog(
                      random.nextInt(80),
                      feed.nowMillis() - (30L << random.nextInt(9)),
                      feed.nowMillis()));
          case 7, 8, 9 -> add(someAgain(40, 20 << random.nextInt(12)));
          case 10, 11 -> rig.store.foldTail();
          case 12, 13 -> sealing = sealing.isDone() ? rig.store.checkpoint() : sealing;
          case 14 ->
              rig.disk.roomBytes = random.nextInt(8) == 0 ? random.nextInt(9_000) : Long.MAX_VALUE;
          default -> {
            rig.disk.roomBytes = Long.MAX_VALUE;
            rig.settle();
            if (random.nextInt(40) == 0) {
              reopen();
            }
            for (int eras = random.nextInt(12) - 7; eras > 0; eras--) {
              passEra();
            }
          }
        }
        rig.work(random.nextInt(4));
      }
      add(List.copyOf(sent));
      rig.verify();
      assertEquals(List.of(), rig.damage);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateRowMeetsOneTableHoweverManyRunsHaveItsTime(boolean restarted) {
    start(PLENTY, 1);
    storm(20);
    if (restarted) {
      reopen();
    }
    storm(20);
    Map<Work, Long> fresh = workOf(backlog(5_000, 0, 900_000));
    assertTrue(fresh.get(Work.ROW_FILTERED) <= 5_000, fresh.toString());
    assertTrue(fresh.get(Work.ROW_PROBED) <= 10, fresh.toString());

    Map<Work, Long> again = workOf(sent.subList(0, 5_000).stream().toList());
    assertTrue(again.get(Work.ROW_PROBED) <= 6_000, again.toString());
    rig.verify();
  }

  /** The same sensors have rows before and after, so only the filters of bins spare the search. */
  @ParameterizedTest
  @CsvSource({"67108864,false", "67108864,true", "150000,false"})
  void aScrambledFeedIsSoonProvenNewWithoutSeekingInSlabs(long hotBytes, boolean restarted) {
    start(hotBytes, 5);
    var feed = new LiveFeed(Habit.NONE, 800, rig.random);
    for (int step = 1; step <= 200; step++) {
      add(feed.next(50));
      rig.store.foldTail();
      rig.settle();
      if (step % 20 == 0) {
        rig.checkpoint();
      }
    }
    if (restarted) {
      reopen();
    }
    long fromMillis = LiveFeed.START_MILLIS + 1_000;
    long untilMillis = feed.nowMillis() - 1_000;
    assertTrue(workOf(backlog(100, fromMillis, untilMillis)).get(Work.ROW_SOUGHT) > 50);
    for (int round = 0; round < 100; round++) {
      add(backlog(50, fromMillis, untilMillis));
      rig.settle();
    }
    assertTrue(workOf(backlog(1_000, fromMillis, untilMillis)).get(Work.ROW_SOUGHT) < 40);
    add(List.copyOf(sent));
    rig.verify();

    for (int era = 0; era < 6; era++) {
      passEra();
      rig.checkpoint();
    }
    assertTrue(workOf(backlog(100, fromMillis, untilMillis)).get(Work.ROW_SOUGHT) > 50);
  }

  @Test
  void tablesTakeAQuarterOfThePoolAtMostAndGiveItBackOnceIdle() {
    start(1 << 18, 2);
    storm(30);
    assertTrue(poolBytes() > 1 << 15 && poolBytes() < 1.4 * (1 << 16), poolBytes() + " bytes");
    for (int era = 0; era < 8; era++) {
      passEra();
    }
    assertEquals(0, poolBytes());
    add(List.copyOf(sent));
    rig.verify();
  }

  @Test
  void aClosedTileKeepsNoTable() {
    start(PLENTY, 3);
    storm(3);
    add(backlog(100, 0, 1_000));
    assertTrue(poolBytes() > 0);
    var _ = rig.store.close();
    rig.settle();
    assertEquals(0, poolBytes());
  }

  @Test
  void aTableNamesEveryGenerationThatHasAFingerprintAsItGrows() {
    var table = new FingerprintTable(new HotMemory(_ -> {}, PLENTY, PLENTY, new Counters()));
    var random = new Random(4);
    var expected = new HashMap<Long, Long>();
    for (int batch = 0; batch < 2_000; batch++) {
      int generation = random.nextInt(-1, FingerprintTable.GENERATIONS);
      // Some come in every generation, and so overflow several lines.
      long[] prints =
          IntStream.range(0, 200)
              .mapToLong(i -> FingerprintTable.fingerprint(random.nextInt(i < 5 ? 9 : 300_000), 0))
              .toArray();
      long[] found = prints.clone();
      table.findOrAdd(found, found.length, generation);
      for (int i = 0; i < prints.length; i++) {
        long known = expected.getOrDefault(prints[i], 0L);
        assertEquals(known, found[i] & known);
        expected.put(prints[i], generation < 0 ? known : known | 1L << generation);
      }
    }
    assertTrue(table.bytes() < 9 * table.rows(), table.bytes() + " bytes");
  }
}
