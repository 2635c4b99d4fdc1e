package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.HeapArrays;
import io.gridfold.env.Loss;
import io.gridfold.env.OutdatedException;
import io.gridfold.hot.HotVersion;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Scan;
import io.gridfold.reading.Selection;
import io.gridfold.reading.SensorSet;
import io.gridfold.reading.StoredRows;
import io.gridfold.store.LiveFeed.Habit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A busy tile's rows are held once, in a head and then a slab, and none is lost on the way. */
class SlabWayTest {
  /** A pool of this size still overwrites what is freed. */
  private static final long PLENTY = 1 << 26;

  private static final long FOR_EVER = 1L << 40;

  private Rig rig;
  private LiveFeed feed;

  /** A slab lasts 8 s. */
  private static StoreSettings settings(long hotBytes, long recentMillis, long cacheBytes) {
    return new StoreSettings(24, 128, 64, 4_096, 4_096, recentMillis, cacheBytes, hotBytes);
  }

  private void start(Habit habit, long hotBytes, long recentMillis, long seed) {
    rig = new Rig(settings(hotBytes, recentMillis, 1 << 26), Feed.Kind.TRAFFIC, seed);
    feed = new LiveFeed(habit, 800, rig.random);
  }

  private void add(int rows) {
    for (int added = 0; added < rows; added += 50) {
      rig.add(feed.next(50));
      rig.store.foldTail();
      rig.settle();
    }
  }

  private void addAndSave(int checkpoints) {
    for (int i = 0; i < checkpoints; i++) {
      add(1_000);
      rig.checkpoint();
    }
  }

  private long count(String name) {
    return rig.counters.get("gridfold_" + name);
  }

  private List<String> files(String kind) {
    return rig.disk.list("tile").stream().filter(name -> name.endsWith(kind)).toList();
  }

  private HotVersion hot() {
    return ((Version) rig.store.current()).hot();
  }

  private void letTimePass() {
    for (int tick = 0; tick <= Mappings.LINGER_TICKS + 1; tick++) {
      rig.stores.tick();
    }
    rig.settle();
  }

  private void reopen() {
    rig.restart();
    rig.store = rig.stores.open("tile", rig.damage::add);
  }

  @Test
  void aTileThatClosesAmidALoadLetsOthersLoad() {
    start(Habit.NONE, PLENTY, FOR_EVER, 1);
    addAndSave(12);
    rig.checkpoint();
    reopen();
    rig.settle();
    rig.verify();
    var _ = rig.store.close();
    letTimePass();

    rig.store = rig.stores.open("tile", rig.damage::add);
    rig.verify();
    letTimePass();
    assertTrue(count("hot_bytes") > 0, "no tile of the node loads any more");
  }

  @Test
  void onlyLateRowsAreBuiltIntoSegmentsAndAnEndedSlabIsOneFile() {
    start(Habit.NONE, PLENTY, FOR_EVER, 1);
    addAndSave(26);
    assertTrue(hot().rows() > rig.held.size() * 0.97, hot().rows() + " in slabs");
    assertEquals(rig.held.size() - hot().rows(), count("side_rows_total"));
    assertEquals(rig.held.size(), rig.store.size().sealedRows());
    assertEquals(3, count("slab_joins_total"));
    assertTrue(files("slab").size() <= 6, files("slab").toString());
    assertEquals(1, files("head").size());
    rig.verify();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTileThatGoesQuietEndsWithNoHeadAfterTwoCheckpoints(boolean restarts) {
    start(Habit.ALL_LATE, PLENTY, FOR_EVER, 1);
    addAndSave(3);
    if (restarts) {
      reopen();
    }
    assertTrue(rig.store.hasLooseRows());
    rig.checkpoint();
    rig.checkpoint();
    assertFalse(rig.store.hasLooseRows());
    assertEquals(List.of(), files("head"));
    reopen();
    assertFalse(rig.store.hasLooseRows());
    rig.verify();
  }

  /** The copy that came first keeps its tags, and every row is found by a scan since its cut. */
  @ParameterizedTest
  @EnumSource
  void aRepeatIsFoundWhereverItsReadingIs(Habit habit) {
    record Label(long cut, int tag) {}
    start(habit, 400_000, 9_000, 1);
    var first = new HashMap<Reading, Label>();
    var sent = new ArrayList<Reading>();
    for (int i = 1; i <= 240; i++) {
      var readings = new ArrayList<>(feed.next(100));
      sent.addAll(readings);
      for (int again = 0; again < 30; again++) {
        readings.add(sent.get(sent.size() - (int) Math.pow(sent.size(), rig.random.nextDouble())));
      }
      var rows = new RowsBuilder(0);
      for (Reading one : readings) {
        int tag = i / 7 % 2 * rig.random.nextInt(1 << 16);
        rows.add(one.sensor(), one.time(), one.lat(), one.lon(), one.value()).tagLast(tag);
        first.putIfAbsent(one, new Label(i, tag));
      }
      rig.store.add(i, List.of(rows.build()));
      rig.work(rig.random.nextInt(4));
      if (i % 12 == 0) {
        rig.checkpoint();
      }
      if (i % 96 == 0) {
        reopen();
      }
      assertEquals(first.size(), rig.store.size().rows());
    }
    var cursor = rig.store.current().scan(Box.ALL);
    while (cursor.nextStored(100) instanceof StoredRows page) {
      for (int row = 0; row < page.rows().size(); row++) {
        Label label = first.remove(Reading.of(page.rows(), row));
        assertEquals(label.tag, page.rows().tag(row));
        assertTrue(label.cut <= page.cuts().ofRow(row));
      }
    }
    assertEquals(Map.of(), first);
  }

  @Test
  void aScanSinceACutHasAllTheLaterRowsAndSkipsTheOlderSlabs() {
    start(Habit.ALL_LATE, PLENTY, FOR_EVER, 1);
    addAndSave(20);
    long cut = rig.cut++;
    var later = new HashSet<>(feed.next(2_000));
    later.removeAll(rig.held);
    rig.add(later.stream().sorted(Comparator.comparingLong(Reading::time)).toList());
    rig.checkpoint();
    reopen();
    int found = 0;
    var cursor = rig.store.current().scan(Box.ALL, Scan.ALL.since(cut));
    while (cursor.next(100) instanceof Rows page) {
      found += page.size();
      IntStream.range(0, page.size()).forEach(row -> later.remove(Reading.of(page, row)));
    }
    assertEquals(Set.of(), later);
    assertTrue(found < 8_000, found + " rows");
  }

  @Test
  void powerLossAtAnyCallLeavesTheLastOrTheNextCheckpoint() {
    var seen = new Counters();
    for (int calls = 0; calls < 900; calls += 7) {
      rig = new Rig(new StoreSettings(8, 16, 8, 64, 96, 200, 4_096, 1 << 20), Feed.Kind.LIVE, 1);
      var asked = new HashMap<Long, List<Reading>>(Map.of(0L, List.of()));
      long finished = rig.checkpoint().cut();
      rig.disk.callsUntilPowerLoss = calls;
      try {
        while (true) {
          rig.cut++;
          rig.add(50);
          asked.put(rig.cut++, List.copyOf(rig.held));
          var checkpoint = rig.store.checkpoint();
          while (!checkpoint.isDone()) {
            rig.add(3);
            rig.work(1);
          }
          finished = checkpoint.resultNow().cut();
          rig.work(8);
        }
      } catch (MemoryDisk.PowerLost expected) {
        rig.disk.powerUp(new Random(calls));
      }
      seen = rig.counters;
      reopen();
      Checkpoint found = rig.store.durable();
      assertTrue(found.cut() >= finished);
      assertEquals(found.files().size() + 1, rig.disk.list("tile").size());
      BruteForce.verify(rig.store.current(), asked.get(found.cut()), Box.ALL, rig.random);
      rig.add(List.copyOf(rig.held));
      rig.checkpoint();
      rig.verify();
    }
    assertTrue(seen.get("gridfold_slab_joins_total") > 1);
  }

  @Test
  void aFullDiskFailsTheCheckpointAndKeepsItsRows() {
    start(Habit.NONE, PLENTY, FOR_EVER, 1);
    addAndSave(2);
    List<String> before = rig.disk.list("tile");
    add(9_000);
    int failures = 0;
    for (boolean failed = true; failed; failures++) {
      assertEquals(before, rig.disk.list("tile"));
      add(50);
      rig.disk.roomBytes = 9_000L * failures;
      var checkpoint = rig.store.checkpoint();
      rig.settle();
      failed = checkpoint.isCompletedExceptionally();
    }
    assertTrue(failures > 5);
    rig.verify();
    reopen();
    rig.verify();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 20_000, 100_000})
  void aPoolThatIsFullOfUnsavedBinsSendsRowsToTheSideRuns(int poolBytes) {
    start(Habit.NONE, poolBytes, FOR_EVER, 1);
    add(30_000);
    assertTrue(hot().rows() < 20_000);
    assertEquals(hot().rows() > hot().headRows(), rig.stores.needsCheckpoint());
    rig.add(List.copyOf(rig.held));
    rig.verify();
    rig.checkpoint();
    assertFalse(rig.stores.needsCheckpoint());
    reopen();
    rig.verify();
  }

  /** The heap's share is 1 MiB, and their text is 4. There is no checkpoint. */
  @Test
  void idsThatNeverRepeatStayWithinTheHeap() {
    startWithLittleHeap(PLENTY);
    for (int from = 0; from < 64_000; from += 500) {
      addAtTimes(from, 500, "%064d"::formatted);
      var reachable = new HeapArrays();
      hot().addTo(reachable);
      assertTrue(reachable.bytesBeyond(new HeapArrays()) <= 1 << 20);
      assertTrue(((NodeStores) rig.stores).hotMemory.heapBytes() <= 1 << 20);
    }
    assertTrue(hot().rows() > 63_000, "the front has ended");
    rig.verify();
  }

  /** The smaller pool is often full as a bin closes. */
  @ParameterizedTest
  @ValueSource(longs = {PLENTY, 300_000})
  void moreSensorsThanTheHeapCanRememberKeepTheirIds(long hotBytes) {
    startWithLittleHeap(hotBytes);
    for (int from = 0; from < 90_000; from += 500) {
      addAtTimes(from, 500, time -> time % 30_011 + "é".repeat(time % 30_011 % 30));
      if (from % 7_000 == 6_500) {
        rig.checkpoint();
      }
    }
    Set<Reading> ofOne =
        Set.copyOf(rig.held.stream().filter(one -> one.sensor().equals("30000")).toList());
    var cursor =
        rig.store.current().scan(Box.ALL, Selection.ALL.ofSensors(SensorSet.of(List.of("30000"))));
    var found = new HashSet<Reading>();
    while (cursor.next(100) instanceof Rows page) {
      IntStream.range(0, page.size()).forEach(row -> found.add(Reading.of(page, row)));
    }
    assertEquals(ofOne, found);
    rig.add(List.copyOf(rig.held));
    rig.verify();
    rig.checkpoint();
    reopen();
    rig.verify();
  }

  private void startWithLittleHeap(long hotBytes) {
    var settings = new StoreSettings(256, 1_024, 1_024, 1 << 16, 1 << 16, FOR_EVER, 0, hotBytes);
    rig = new Rig(settings, Feed.Kind.TRAFFIC, 1);
  }

  private void addAtTimes(int from, int count, IntFunction<String> sensor) {
    rig.add(
        IntStream.range(from, from + count)
            .mapToObj(i -> new Reading(sensor.apply(i), i, i % 997, i % 991, 1))
            .toList());
    rig.settle();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeldVersionOutlivesItsMemoryItsFilesAndItsStore(boolean expires) {
    start(Habit.NONE, 400_000, FOR_EVER, 1);
    addAndSave(10);
    add(900);
    TileVersion version = rig.store.current();
    List<Reading> held = List.copyOf(rig.held);
    try (var _ = version.hold()) {
      if (expires) {
        addAndSave(30);
        assertTrue(count("slab_drops_total") > 8);
        rig.store.retain(Box.ALL.during(feed.nowMillis(), Box.FOREVER));
        letTimePass();
      }
      var _ = rig.store.close();
      letTimePass();
      letTimePass();
      BruteForce.verify(version, held, Box.ALL, rig.random);
    }
    assertEquals(0, count("hot_bytes"));
    assertThrows(OutdatedException.class, version::hold);
  }

  @Test
  void aNodeWithNoPoolServesACopyAndGoesOn() {
    start(Habit.ALL_LATE, PLENTY, FOR_EVER, 1);
    addAndSave(12);
    Checkpoint checkpoint = rig.store.durable();
    var cold = new Rig(settings(0, FOR_EVER, 1 << 20), Feed.Kind.TRAFFIC, 2);
    cold.held.addAll(rig.held);
    cold.cut = rig.cut;
    addAndSave(6);
    checkpoint.files().forEach(file -> file.writeTo(cold.disk, "in"));
    cold.store = cold.stores.install("in", "tile", checkpoint.manifest(), cold.damage::add);
    cold.verify();
    BruteForce.verifySelections(cold.store.current(), cold.held, cold.random);
    cold.add(List.copyOf(rig.held));
    cold.checkpoint();
    cold.verify();
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 20_000})
  void aRetentionLeavesLittleOfASlabBehind(int keptMillis) {
    start(Habit.NONE, PLENTY, FOR_EVER, 1);
    Box kept = Box.ALL;
    for (int i = 0; i < 45; i++) {
      addAndSave(1);
      kept = Box.ALL.during(feed.nowMillis() - keptMillis, Box.FOREVER);
      rig.store.retain(kept);
      rig.settle();
      assertTrue(rig.store.size().sealedRows() < keptMillis + 2_200, rig.store.size().toString());
    }
    BruteForce.verify(rig.store.current(), rig.held, kept, rig.random);
    reopen();
    BruteForce.verify(rig.store.current(), rig.held, kept, rig.random);
    rig.store.retain(Box.ALL.during(feed.nowMillis() + 60_000, Box.FOREVER));
    rig.settle();
    assertEquals(List.of("manifest"), rig.disk.list("tile"));
  }

  @Test
  void aBoxThatShrinksInPlaceTakesItsSlabsRowsWithIt() {
    start(Habit.NONE, PLENTY, FOR_EVER, 1);
    addAndSave(12);
    var east = new Box(0, 1 << 30, 0, 1 << 30, 0, Box.FOREVER);
    rig.store.retain(east);
    rig.checkpoint();
    assertEquals(rig.held.stream().filter(row -> row.in(east)).count(), rig.store.size().rows());
    BruteForce.verify(rig.store.current(), rig.held, east, rig.random);
  }

  @Test
  void oldSlabsBecomeSegments() {
    start(Habit.NONE, PLENTY, 5_000, 1);
    addAndSave(40);
    assertTrue(hot().slabs().getFirst().rows().fromMillis() > LiveFeed.START_MILLIS + 16_000);
    assertTrue(hot().rows() > 5_000);
    rig.add(List.copyOf(rig.held));
    rig.verify();
  }

  @ParameterizedTest
  @ValueSource(strings = {"slab", "head"})
  void aFlippedBitIsFoundAndASalvageAccountsForEveryRow(String kind) {
    start(Habit.NONE, PLENTY, FOR_EVER, 1);
    addAndSave(3);
    for (int turn = 0; turn < 40; turn++) {
      byte[] bytes =
          rig.disk.bytes("tile/" + files(kind).get(rig.random.nextInt(files(kind).size())));
      int at = rig.random.nextInt(bytes.length);
      bytes[at] ^= (byte) (turn == 0 ? 0 : 1 << turn % 8);
      var saved = new HashSet<Reading>();
      var losses = new ArrayList<Loss>();
      new StoredTile(rig.disk, "tile")
          .salvage(
              rows ->
                  IntStream.range(0, rows.size()).forEach(row -> saved.add(Reading.of(rows, row))),
              losses::add);
      assertTrue(rig.held.containsAll(saved));
      assertEquals(rig.held.size(), saved.size() + losses.stream().mapToLong(Loss::rows).sum());
      rig.scrub(new Scrub(), Long.MAX_VALUE);
      assertEquals(turn, rig.damage.size());
      try {
        BruteForce.verify(
            rig.stores.open("tile", _ -> {}).current(), rig.held, Box.ALL, rig.random);
      } catch (DamagedFileException refused) {
        assertTrue(turn > 0 && refused.getMessage().contains(kind));
      }
      rig.tasks.clear();
      bytes[at] ^= (byte) (turn == 0 ? 0 : 1 << turn % 8);
    }
  }

  @Test
  void aSpilledSlabThatExpiresLeavesNoFile() {
    start(Habit.NONE, PLENTY, FOR_EVER, 1);
    addAndSave(1);
    for (int i = 0; i < 200; i++) {
      rig.store.addSome(rig.cut + 1, List.of(Reading.rows(feed.next(50))));
    }
    rig.checkpoint();
    rig.store.retain(Box.ALL.during(feed.nowMillis(), Box.FOREVER));
    rig.settle();
    rig.store.add(++rig.cut, List.of());
    rig.checkpoint();
    assertEquals(rig.store.durable().files().size() + 1, rig.disk.list("tile").size());
  }
}
