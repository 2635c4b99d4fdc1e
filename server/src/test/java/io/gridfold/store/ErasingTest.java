package io.gridfold.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.ErasureRule;
import io.gridfold.reading.Piece;
import io.gridfold.reading.PieceCells;
import io.gridfold.reading.Totals;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Setting readings apart and dropping them, against a plain set. */
class ErasingTest {
  private static final String DRIVER = "the-driver-who-asked";

  private static final StoreSettings WITH_SLABS =
      new StoreSettings(24, 128, 64, 512, 2_048, 1L << 40, 1 << 26, 1 << 26);

  /** A rule, as a test that shares no code with the store's. */
  private record Rule(Box box, long min, long max, Set<String> sensors)
      implements Predicate<Reading> {
    static Rule of(String sensor) {
      return new Rule(Box.ALL, Long.MIN_VALUE, Long.MAX_VALUE, Set.of(sensor));
    }

    static Rule draw(List<Reading> all, Random random) {
      Box box = BruteForce.buckets(all, 1, 1, random).bounds();
      var values = BruteForce.selection(all, 0, random);
      boolean anyValue = random.nextInt(3) > 0;
      return new Rule(
          List.of(Box.ALL, box, Box.ALL.during(box.fromMillis(), box.untilMillis()))
              .get(random.nextInt(3)),
          anyValue ? Long.MIN_VALUE : values.minE6(),
          anyValue ? Long.MAX_VALUE : values.maxE6(),
          Stream.generate(() -> all.get(random.nextInt(all.size())).sensor())
              .limit(random.nextInt(4))
              .collect(Collectors.toSet()));
    }

    @Override
    public boolean test(Reading one) {
      return one.in(box)
          && one.value() >= min
          && one.value() <= max
          && (sensors.isEmpty() || sensors.contains(one.sensor()));
    }
  }

  private static ErasureFilter filter(Rule... rules) {
    return new ErasureFilter(
        Stream.of(rules)
            .map(rule -> ErasureRule.of(List.of(rule.box), rule.min, rule.max, rule.sensors))
            .toList());
  }

  /** The feed goes on meanwhile, without the matches. */
  private static void sort(Rig rig, ErasureFilter filter, Predicate<Reading> matches, int rows) {
    for (int tries = 0; tries < 1_000; tries++) {
      var sorted = rig.store.sort(filter, true);
      while (!sorted.isDone()) {
        if (rig.random.nextInt(4) == 0) {
          rig.add(rig.feed.next(rows).stream().filter(matches.negate()).toList());
        }
        rig.work(1);
      }
      if (sorted.resultNow()) {
        return;
      }
      rig.checkpoint();
    }
    throw new AssertionError("the sorting does not end");
  }

  private static void drop(Rig rig, Predicate<Reading> matches) {
    rig.store.dropSorted();
    rig.store.add(++rig.cut, List.of());
    rig.held.removeIf(matches);
  }

  private static boolean filesHave(Rig rig, String id) {
    return rig.disk.list("tile").stream()
        .anyMatch(name -> new String(rig.disk.bytes("tile/" + name), ISO_8859_1).contains(id));
  }

  private static Rig grown(long seed) {
    Feed.Kind[] kinds = Feed.Kind.values();
    var kind = seed % 2 == 0 ? Feed.Kind.LIVE : kinds[Math.floorMod(seed >> 1, kinds.length)];
    var rig = new Rig(seed % 4 == 0 ? WITH_SLABS : StoreSettings.tiny(), kind, seed);
    rig.add(1);
    rig.grow(rig.random.nextInt(60), 80);
    return rig;
  }

  @Property(tries = 60)
  void noAnswerChangesUntilTheDropAndThenJustTheMatchesAreGone(@ForAll long seed) {
    Rig rig = grown(seed);
    for (int pass = 0; pass < 3 && !rig.held.isEmpty(); pass++) {
      Rule one = Rule.draw(List.copyOf(rig.held), rig.random);
      Rule other = rig.random.nextBoolean() ? one : Rule.draw(List.copyOf(rig.held), rig.random);
      Predicate<Reading> matches = one.or(other);
      sort(rig, filter(one, other), matches, 10);
      for (int more = rig.random.nextInt(6); more > 0; more--) {
        rig.add(rig.feed.next(40).stream().filter(matches.negate()).toList());
        rig.checkpoint();
      }
      rig.verify();
      TileVersion before = rig.store.current();
      List<Reading> all = List.copyOf(rig.held);
      drop(rig, matches);
      rig.verify();
      rig.work(rig.random.nextInt(5));
      BruteForce.verify(before, all, Box.ALL, rig.random);
      // Corrections that equal erased readings are no repeats.
      rig.add(all.stream().filter(matches).filter(_ -> rig.random.nextBoolean()).toList());
      rig.grow(4, 40);
      rig.verify();
    }
    assertEquals(List.of(), rig.damage);
  }

  @Property(tries = 150)
  void powerLossAtAnyStepLeavesTheReadingsOfTheManifestsCut(@ForAll long seed) {
    Rig rig = grown(seed);
    rig.checkpoint();
    Rule rule = Rule.draw(List.copyOf(rig.held), rig.random);
    var byCut = new TreeMap<Long, List<Reading>>();
    byCut.put(rig.cut, List.copyOf(rig.held));
    rig.disk.callsUntilPowerLoss = rig.random.nextInt(1 << rig.random.nextInt(1, 9));
    try {
      sort(rig, filter(rule), rule, 0);
      // This checkpoint is of a cut before the drop, and is written after it.
      var earlier = rig.store.checkpoint();
      drop(rig, rule);
      byCut.put(rig.cut, List.copyOf(rig.held));
      rig.settle();
      assertTrue(earlier.isDone());
      if (rig.random.nextBoolean()) {
        rig.checkpoint();
      }
    } catch (MemoryDisk.PowerLost _) {
      // The same follows.
    }
    rig.disk.powerUp(rig.random);
    rig.restart();
    rig.store = rig.stores.open("tile", rig.damage::add);
    rig.held.clear();
    rig.held.addAll(byCut.floorEntry(rig.store.durable().cut()).getValue());
    rig.verify();
    sort(rig, filter(rule), rule, 5);
    drop(rig, rule);
    rig.verify();
  }

  private static List<Reading> withDriver(List<Reading> rows) {
    var all = new ArrayList<>(rows);
    Reading last = rows.getLast();
    all.add(new Reading(DRIVER, last.time(), last.lat(), last.lon(), 7));
    return all;
  }

  private static Rig live(long seed) {
    var rig = new Rig(WITH_SLABS, Feed.Kind.LIVE, seed);
    for (int i = 0; i < 200; i++) {
      rig.add(withDriver(rig.feed.next(50)));
      rig.store.foldTail();
      rig.settle();
      if (i % 30 == 0) {
        rig.checkpoint();
      }
    }
    assertTrue(((Version) rig.store.current()).hot().slabs().size() > 1);
    return rig;
  }

  @Property(tries = 10)
  void noFileHasTheIdOfASensorThatIsWhollyErased(@ForAll long seed) {
    Rig rig = live(seed);
    Rule rule = Rule.of(DRIVER);
    sort(rig, filter(rule), rule, 20);
    assertTrue(filesHave(rig, DRIVER));
    drop(rig, rule);
    rig.checkpoint();
    assertFalse(filesHave(rig, DRIVER));
    rig.grow(60, 80);
    rig.checkpoint();
    assertFalse(filesHave(rig, DRIVER));
    rig.verify();
  }

  @Example
  void aRuleForThePastLeavesTheOpenSlabAndOtherFilesAlone() {
    Rig rig = live(1);
    rig.checkpoint();
    List<String> files = rig.disk.list("tile").stream().filter(n -> !n.endsWith("head")).toList();
    var rule = new Rule(Box.ALL.during(0, 1_000), Long.MIN_VALUE, Long.MAX_VALUE, Set.of(DRIVER));
    var waiting = rig.store.sort(filter(rule), false);
    rig.add(rig.feed.next(100));
    rig.checkpoint();
    assertTrue(waiting.isDone());
    var sorted = rig.store.sort(filter(rule), false);
    rig.settle();
    assertTrue(sorted.resultNow());
    assertTrue(((Version) rig.store.current()).hot().hasFront());
    assertTrue(
        rig.disk.list("tile").containsAll(files.stream().filter(n -> n.endsWith("slab")).toList()));
  }

  @Example
  void slabsThatQueriesNeedAreSparedUnlessItMustHurry() {
    Rig rig = live(2);
    rig.verify();
    Rule rule = Rule.of(DRIVER);
    ErasureFilter filter = filter(rule);
    for (int i = 0; i < 5; i++) {
      var sorted = rig.store.sort(filter, false);
      rig.checkpoint();
      assertFalse(sorted.resultNow());
    }
    assertFalse(((Version) rig.store.current()).hot().slabs().isEmpty());
    sort(rig, filter, rule, 0);
    drop(rig, rule);
    rig.verify();
  }

  @Example
  void aKeptPieceForgetsTheErasedReadings() {
    Rig rig = live(3);
    Rule rule = Rule.of(DRIVER);
    sort(rig, filter(rule), rule, 0);
    Buckets piece = Piece.around(12, 0, 525_000_000).during(0, Box.FOREVER, 1);
    for (int ask = 0; ask < 4; ask++) {
      if (ask == 2) {
        drop(rig, rule);
      }
      var totals = new Totals(piece.count());
      PieceCells.unpack(rig.store.current().packed(Box.ALL, piece), new Totals(0)).addTo(totals);
      BruteForce.verifyAnswer(totals, List.copyOf(rig.held), Box.ALL, piece);
    }
  }

  private static void seal(Rig rig, long fromMillis, int rowsAMilli) {
    Random random = rig.random;
    rig.add(
        IntStream.range(0, 250)
            .mapToObj(row ->
                new Reading(
                    row % 40 == 0 ? DRIVER : "c" + random.nextInt(40),
                    fromMillis + row / rowsAMilli,
                    random.nextInt(100_000),
                    random.nextInt(100_000),
                    random.nextInt(99)))
            .toList());
    rig.checkpoint();
  }

  private static long periods(Rig rig) {
    return ((Version) rig.store.current())
        .segments().stream().filter(segment -> segment.run().hasPeriod()).count();
  }

  @Example
  void anOldHourStaysRegrouped() {
    var rig = new Rig(new StoreSettings(4, 256, 3, 256, 256, 1_000, 0, 0), Feed.Kind.TRAFFIC, 1);
    for (int segment = 0; segment < 12; segment++) {
      seal(rig, 1_000 + 85L * segment, 3);
    }
    seal(rig, 9_000, 250);
    long periods = periods(rig);
    assertTrue(periods > 10);
    Rule rule = Rule.of(DRIVER);
    sort(rig, filter(rule), rule, 0);
    drop(rig, rule);
    rig.checkpoint();
    assertEquals(periods, periods(rig));
    assertFalse(filesHave(rig, DRIVER));
    rig.verify();
  }

  @Example
  void aLargerNodesSegmentOfOneInstantIsDividedFirst() {
    var rig = new Rig(new StoreSettings(4, 256, 3, 256, 256, 1_000, 0, 0), Feed.Kind.TRAFFIC, 1);
    seal(rig, 1_000, 250);
    var small = new StoreSettings(4, 32, 3, 32, 32, 1_000, 0, 0);
    rig.stores = new NodeStores(rig.disk, rig.tasks::add, rig.counters, small);
    rig.store = rig.stores.open("tile", rig.damage::add);
    Rule rule = Rule.of(DRIVER);
    sort(rig, filter(rule), rule, 0);
    drop(rig, rule);
    rig.verify();
    assertTrue(
        ((Version) rig.store.current()).segments().stream().allMatch(one -> one.rows() <= 48));
  }

  /** The disk fills after so many steps, and the tile gets neither rows nor checkpoints later. */
  private static void sortPastAFullDisk(Rig rig, int steps) {
    Rule rule = Rule.of(DRIVER);
    ErasureFilter filter = filter(rule);
    var sorted = rig.store.sort(filter, true);
    rig.work(steps);
    rig.disk.roomBytes = 0;
    rig.settle();
    rig.disk.roomBytes = Long.MAX_VALUE;
    for (int tries = 0; tries < 1_000 && !sorted.resultNow(); tries++) {
      sorted = rig.store.sort(filter, true);
      rig.settle();
    }
    assertTrue(sorted.resultNow());
    drop(rig, rule);
    rig.verify();
  }

  @Example
  void anIdleTileGoesOnSortingOnceItsDiskHasRoom() {
    for (int steps = 0; steps < 8; steps++) {
      var rig = new Rig(new StoreSettings(4, 256, 3, 256, 256, 1_000, 0, 0), Feed.Kind.TRAFFIC, 1);
      seal(rig, 1_000, 250);
      var small = new StoreSettings(4, 32, 3, 32, 32, 1_000, 0, 0);
      rig.stores = new NodeStores(rig.disk, rig.tasks::add, rig.counters, small);
      rig.store = rig.stores.open("tile", rig.damage::add);
      rig.settle();
      sortPastAFullDisk(rig, steps);
      assertTrue(
          ((Version) rig.store.current()).segments().stream().allMatch(one -> one.rows() <= 48));
    }
  }

  @Example
  void anIdleTileMergesAgainOnceItsDiskHasRoom() {
    var rig = new Rig(new StoreSettings(4, 256, 3, 256, 256, 1_000, 0, 0), Feed.Kind.TRAFFIC, 1);
    seal(rig, 1_000, 1);
    rig.disk.roomBytes = 0;
    rig.store.retain(Box.ALL.during(1_200, Box.FOREVER));
    rig.settle();
    rig.disk.roomBytes = Long.MAX_VALUE;
    assertEquals(250, rig.store.size().sealedRows());
    rig.nowNanos += Duration.ofMinutes(2).toNanos();
    rig.stores.tick();
    rig.settle();
    assertEquals(50, rig.store.size().sealedRows());
  }
}
