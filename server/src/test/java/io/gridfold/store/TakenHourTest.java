package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Disk;
import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.ErasureRule;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Scan;
import io.gridfold.reading.StoredRows;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * A store takes an old hour that another has rewritten, if that has just its rows. The two get the
 * same cuts, and fold and checkpoint at times of their own. An hour is a second here.
 */
class TakenHourTest {
  private static final int HOUR = 1_000;
  private static final Box FIRST = Box.ALL.during(HOUR, 2 * HOUR);
  private static final String TAKEN = "gridfold_old_hours_taken_total";
  private static final String REFUSED = "gridfold_old_hours_refused_total";
  private static final String REWRITTEN = "gridfold_old_rows_rewritten_total";

  private record Row(Reading reading, int tag) {}

  private record Label(long cut, int tag) {}

  /** How a peer's rows can differ from a store's own. */
  enum Fault {
    A_ROW_LESS,
    ANOTHER_ROW,
    OTHER_TAGS,
    SENSORS_SWAPPED,
    VALUES_SWAPPED,
    ANOTHER_TIME
  }

  private static final class Replica {
    final Rig rig;
    final Map<Reading, Label> labels = new HashMap<>();
    DueHour due;

    Replica(boolean slabs, long seed) {
      long memory = slabs ? 1 << 26 : 0;
      var settings = new StoreSettings(8, 64, 4, 200, 512, HOUR, memory, memory);
      rig = new Rig(settings, Feed.Kind.TRAFFIC, seed);
      rig.store.shareOldHours(hour -> due = hour);
    }

    void add(List<Row> rows) {
      var built = new RowsBuilder(0);
      rig.cut++;
      for (Row row : rows) {
        Reading one = row.reading;
        built.add(one.sensor(), one.time(), one.lat(), one.lon(), one.value()).tagLast(row.tag);
        labels.putIfAbsent(one, new Label(rig.cut, row.tag));
        rig.held.add(one);
      }
      rig.store.add(rig.cut, List.of(built.build()));
      if (rig.random.nextInt(3) > 0) {
        rig.store.foldTail();
        rig.settle();
      }
      if (rig.random.nextInt(6) == 0) {
        rig.checkpoint();
      }
    }

    void age() {
      ((NodeStores) rig.stores).noteRows(1 << 20, 9 * HOUR);
      for (int i = 0; i < 3; i++) {
        rig.checkpoint();
      }
      assertEquals(FIRST, due.times);
    }

    long count(String name) {
      return rig.counters.get(name);
    }

    /** Each row is there once, with its tags, and no earlier cut than it came in. */
    void verify() {
      rig.verify();
      var cursor = rig.store.current().scan(Box.ALL, Scan.ALL);
      while (cursor.nextStored(100) instanceof StoredRows page) {
        for (int row = 0; row < page.rows().size(); row++) {
          Label label = labels.get(Reading.of(page.rows(), row));
          assertEquals(label.tag, page.rows().tag(row));
          assertTrue(page.cuts().ofRow(row) >= label.cut);
        }
      }
      assertNoStrayFiles();
    }

    void assertNoStrayFiles() {
      assertEquals(1 + rig.store.durable().files().size(), rig.disk.list("tile").size());
      assertEquals(List.of(), rig.damage);
    }
  }

  /** The writer's hour, whose files come one at a time when the test says so. */
  private final class Shipment implements DueHour.Offer {
    final Checkpoint hour = writer.rig.store.durable().regroupedIn(FIRST);
    final ArrayDeque<Runnable> steps = new ArrayDeque<>();
    UnaryOperator<byte[]> link = bytes -> bytes;
    boolean whole = true;

    @Override
    public byte[] manifest() {
      return hour.manifest();
    }

    @Override
    public void fetch(String folder, List<String> names, Consumer<Boolean> ended) {
      for (int i = 0; i < names.size(); i++) {
        Checkpoint.File file = hour.files().get(i);
        byte[] bytes = link.apply(file.contents(0, file.bytes()).toArray(ValueLayout.JAVA_BYTE));
        String path = folder + "/" + names.get(i);
        steps.add(() -> {
          try (Disk.Output out = taker.rig.disk.create(path)) {
            out.append(ByteBuffer.wrap(bytes));
            out.sync();
          }
        });
      }
      steps.add(() -> ended.accept(whole));
    }

    Shipment begin() {
      taker.due.proceed(List.of(this), false);
      taker.rig.settle();
      assertFalse(steps.isEmpty());
      return this;
    }

    void finish() {
      while (!steps.isEmpty()) {
        steps.remove().run();
      }
      taker.rig.settle();
    }

    /** Takes one step of the fetch or of the store, and says whether there was one. */
    boolean step() {
      if (!steps.isEmpty() && (taker.rig.tasks.isEmpty() || random.nextBoolean())) {
        steps.remove().run();
        return true;
      }
      boolean any = !taker.rig.tasks.isEmpty();
      taker.rig.work(1);
      return any;
    }
  }

  private Random random;
  private Replica writer;
  private Replica taker;

  private Row row(long time) {
    return new Row(
        new Reading(
            "c" + random.nextInt(40),
            time,
            random.nextInt(1 << 20),
            random.nextInt(1 << 20),
            random.nextInt(1_000)),
        random.nextInt(1 << 11));
  }

  /** An hour and a quarter. One row in twenty is a little late. The writer rewrites the hour. */
  private Shipment feed(long seed, UnaryOperator<List<Row>> forWriter) {
    random = new Random(seed);
    writer = new Replica(random.nextInt(4) > 0, seed + 1);
    taker = new Replica(random.nextInt(4) > 0, seed + 2);
    for (int now = HOUR + 1; now < 2 * HOUR + HOUR / 4; now += 5) {
      var rows = new ArrayList<Row>();
      for (int i = 0; i < 20; i++) {
        rows.add(row(i == 0 ? Math.max(HOUR, now - random.nextInt(100)) : now));
      }
      taker.add(rows);
      writer.add(now == HOUR + 501 ? forWriter.apply(rows) : rows);
    }
    writer.age();
    taker.age();
    assertEquals(0, writer.count(REWRITTEN));
    writer.due.proceed(List.of(), true);
    writer.rig.settle();
    assertTrue(writer.due.isOver());
    return new Shipment();
  }

  private Shipment feed(long seed) {
    return feed(seed, rows -> rows);
  }

  private void assertTaken() {
    assertEquals(List.of(1L, 0L), List.of(taker.count(TAKEN), taker.count(REWRITTEN)));
    assertTrue(taker.due.isOver());
  }

  private void assertRefusedAndThenRewritten(Shipment shipment) {
    assertEquals(List.of(0L, 1L), List.of(taker.count(TAKEN), taker.count(REFUSED)));
    taker.verify();
    taker.due.proceed(List.of(shipment), false);
    taker.rig.settle();
    assertTrue(taker.count(REWRITTEN) > 0);
    taker.verify();
  }

  @Property(tries = 20, shrinking = ShrinkingMode.OFF)
  void itEndsWithThePeersSegmentsAndItsOwnRows(@ForAll long seed) {
    Shipment shipment = feed(seed);
    shipment.begin().finish();
    assertTaken();
    taker.verify();
    writer.verify();
    assertEquals(
        shipment.hour.files().stream().map(Checkpoint.File::bytes).toList(),
        taker.rig.store.durable().regroupedIn(FIRST).files().stream()
            .map(Checkpoint.File::bytes)
            .toList());
    taker.rig.add(List.copyOf(taker.rig.held));
    taker.rig.verify();
  }

  @Property(tries = 20, shrinking = ShrinkingMode.OFF)
  void rowsThatCameTooLateForThePeerStay(@ForAll long seed) {
    Shipment shipment = feed(seed);
    for (int cut = 0; cut < 8; cut++) {
      taker.add(List.of(row(HOUR + random.nextInt(HOUR)), row(2 * HOUR + 300)));
      taker.rig.checkpoint();
    }
    shipment.begin().finish();
    assertTaken();
    taker.verify();
  }

  @Property(tries = 18, shrinking = ShrinkingMode.OFF)
  void anyDifferenceInTheRowsIsRefused(@ForAll long seed, @ForAll Fault fault) {
    Shipment shipment = feed(seed, rows -> spoil(rows, fault));
    shipment.begin().finish();
    assertRefusedAndThenRewritten(shipment);
  }

  @Example
  void anOfferWithTooManyRowsIsNotEvenFetched() {
    Shipment shipment =
        feed(1, rows -> Stream.concat(rows.stream(), Stream.of(row(HOUR + 500))).toList());
    taker.due.proceed(List.of(shipment), false);
    taker.rig.settle();
    assertTrue(shipment.steps.isEmpty());
    assertEquals(0, taker.count(REWRITTEN));
    taker.due.proceed(List.of(shipment), true);
    taker.rig.settle();
    assertTrue(taker.count(REWRITTEN) > 0);
    taker.verify();
  }

  @Example
  void anHourThatIsStillBeingLoadedIsAnnouncedAnew() {
    feed(1);
    DueHour first = taker.due;
    taker.add(Stream.generate(() -> row(HOUR + random.nextInt(HOUR))).limit(300).toList());
    taker.rig.checkpoint();
    first.proceed(List.of(), true);
    taker.rig.settle();
    assertTrue(first.isOver());
    assertFalse(taker.due.isOver());
    assertEquals(0, taker.count(REWRITTEN));
  }

  /** The swaps keep the count and every total. */
  private List<Row> spoil(List<Row> rows, Fault fault) {
    var spoilt = new ArrayList<>(rows);
    Row first = spoilt.remove(1);
    Reading a = first.reading;
    Row second =
        spoilt.stream()
            .filter(row -> !row.reading.sensor().equals(a.sensor()))
            .filter(row -> row.reading.value() != a.value())
            .findFirst()
            .orElseThrow();
    spoilt.remove(second);
    Reading b = second.reading;
    spoilt.addAll(
        switch (fault) {
          case A_ROW_LESS -> List.of(second);
          case ANOTHER_ROW -> List.of(second, row(a.time()));
          case OTHER_TAGS -> List.of(new Row(a, first.tag ^ 1), second);
          case SENSORS_SWAPPED ->
              List.of(
                  with(first, b.sensor(), 0, a.value()), with(second, a.sensor(), 0, b.value()));
          case VALUES_SWAPPED ->
              List.of(
                  with(first, a.sensor(), 0, b.value()), with(second, b.sensor(), 0, a.value()));
          case ANOTHER_TIME -> List.of(with(first, a.sensor(), 1, a.value()), second);
        });
    return spoilt;
  }

  private static Row with(Row row, String sensor, long laterMillis, long value) {
    Reading one = row.reading;
    return new Row(
        new Reading(sensor, one.time() + laterMillis, one.lat(), one.lon(), value), row.tag);
  }

  @Property(tries = 6, shrinking = ShrinkingMode.OFF)
  void aDamagedFileIsRefusedAndCountsAsNoDamageHere(@ForAll long seed) {
    Shipment shipment = feed(seed);
    shipment.link =
        bytes -> {
          bytes[random.nextInt(bytes.length)] ^= 1;
          return bytes;
        };
    shipment.begin().finish();
    assertRefusedAndThenRewritten(shipment);
  }

  @Property(tries = 6, shrinking = ShrinkingMode.OFF)
  void bothDropTheHoursOldAndNewFilesFromThePageCache(@ForAll long seed) {
    feed(seed).begin().finish();
    for (Replica replica : List.of(writer, taker)) {
      List<String> left = replica.rig.disk.list("tile").stream().map("tile/"::concat).toList();
      assertFalse(left.containsAll(replica.rig.disk.evicted), "no source was dropped");
      for (Checkpoint.File file : replica.rig.store.durable().regroupedIn(FIRST).files()) {
        assertTrue(replica.rig.disk.evicted.contains("tile/" + file.name()), file.name());
      }
    }
  }

  @Example
  void aFetchThatBreaksOffLeavesNothingAndIsTriedAgain() {
    Shipment shipment = feed(1);
    shipment.whole = false;
    shipment.begin().finish();
    taker.verify();
    new Shipment().begin().finish();
    assertTaken();
  }

  @Example
  void aStoreClosesOnlyOnceNoFileIsOnItsWay() {
    Shipment shipment = feed(1).begin();
    shipment.steps.remove().run();
    var closed = taker.rig.store.close();
    taker.rig.settle();
    assertTrue(taker.due.isOver());
    assertFalse(closed.isDone());
    shipment.finish();
    assertTrue(closed.isDone());
    assertFalse(taker.rig.stores.isRegrouping());
    taker.assertNoStrayFiles();
  }

  @Property(tries = 20, shrinking = ShrinkingMode.OFF)
  void lateRowsCheckpointsAndRetentionMayComeAtAnyStep(@ForAll long seed) {
    Shipment shipment = feed(seed);
    Box kept = Box.ALL.during(HOUR + random.nextInt(100), Box.FOREVER);
    taker.rig.store.retain(kept);
    shipment.begin();
    while (shipment.step()) {
      if (!taker.due.isOver() && random.nextInt(8) == 0) {
        taker.rig.add(List.of(row(HOUR + random.nextInt(HOUR)).reading));
        for (var saved = taker.rig.store.checkpoint(); !saved.isDone(); ) {
          taker.rig.work(1);
        }
        kept = kept.during(kept.fromMillis() + random.nextInt(30), Box.FOREVER);
        taker.rig.store.retain(kept);
      }
    }
    assertTaken();
    BruteForce.verify(taker.rig.store.current(), taker.rig.held, kept, random);
    taker.assertNoStrayFiles();
  }

  @Property(tries = 20, shrinking = ShrinkingMode.OFF)
  void aLossOfPowerAtAnyStepLeavesEachReadingOnce(@ForAll long seed) {
    Shipment shipment = feed(seed).begin();
    Rig rig = taker.rig;
    rig.disk.callsUntilPowerLoss = random.nextInt(5 * shipment.steps.size() + 20);
    try {
      shipment.finish();
    } catch (MemoryDisk.PowerLost _) {
      // The same follows.
    }
    rig.disk.powerUp(random);
    rig.restart();
    rig.store = rig.stores.open("tile", rig.damage::add);
    taker.verify();
  }

  @Example
  void anErasureWaitsForTheHourAndThenSortsItsSegments() {
    Shipment shipment = feed(1).begin();
    Rig rig = taker.rig;
    var filter =
        new ErasureFilter(
            List.of(
                ErasureRule.of(List.of(Box.ALL), Long.MIN_VALUE, Long.MAX_VALUE, Set.of("c7"))));
    var early = rig.store.sort(filter, true);
    rig.settle();
    assertFalse(early.resultNow());
    shipment.finish();
    assertTaken();
    boolean sorted = false;
    for (int tries = 0; !sorted && tries < 100; tries++) {
      var again = rig.store.sort(filter, true);
      rig.checkpoint();
      sorted = again.resultNow();
    }
    rig.store.dropSorted();
    rig.held.removeIf(reading -> reading.sensor().equals("c7"));
    rig.store.add(++rig.cut, List.of());
    assertNotNull(rig.checkpoint());
    taker.verify();
  }
}
