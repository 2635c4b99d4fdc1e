package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.gridfold.cell.RunSource;
import io.gridfold.env.AtomicFile;
import io.gridfold.hot.SlabSource;
import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Scan;
import io.gridfold.reading.StoredRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/** A reading keeps its tags, and nearly the cut that first brought it, however it is rewritten. */
class CutsAndTagsTest {
  private static final int HOUR = 1_000;
  private static final StoreSettings SETTINGS =
      new StoreSettings(16, 256, 3, 400, 1_024, HOUR, 0, 0);
  private static final StoreSettings WITH_SLABS =
      new StoreSettings(16, 64, 16, 400, 1_024, HOUR, 1 << 26, 1 << 26);

  private record Label(long cut, int tag) {}

  private final Map<Reading, Label> first = new HashMap<>();
  private final List<Reading> sent = new ArrayList<>();
  private StoreSettings settings = SETTINGS;
  private boolean foldsAtEachCut = true;
  private Rig rig;
  private int tagBits;

  /** Rows count as new until their bin has closed. */
  private long mostHeadRows;

  /** Two hours in 400 cuts. One row in ten is of any earlier time, and one is sent again. */
  private void feed(long seed, int bits) {
    rig = new Rig(settings, Feed.Kind.TRAFFIC, seed);
    tagBits = bits;
    mostHeadRows = 0;
    first.clear();
    sent.clear();
    for (int now = HOUR + 5; now <= 3 * HOUR; now += 5) {
      var readings = new ArrayList<Reading>();
      for (int row = 0; row < 30; row++) {
        readings.add(anywhere(row % 10 == 0 ? rig.random.nextInt(HOUR, now) : now - 1));
        if (row % 10 == 0 && !sent.isEmpty()) {
          readings.add(sent.get(rig.random.nextInt(sent.size())));
        }
      }
      add(readings);
      if (foldsAtEachCut) {
        rig.store.foldTail();
        rig.settle();
        mostHeadRows = Math.max(mostHeadRows, ((Version) rig.store.current()).hot().headRows());
      }
      if (rig.random.nextInt(6) == 0) {
        rig.checkpoint();
      }
    }
  }

  private Reading anywhere(long time) {
    var random = rig.random;
    return new Reading(
        "c" + random.nextInt(40), time, random.nextInt(1 << 20), random.nextInt(1 << 20), 7);
  }

  private void add(List<Reading> readings) {
    var rows = new RowsBuilder(0);
    rig.cut++;
    for (Reading one : readings) {
      int tag = rig.random.nextInt(1 << 16) >>> (16 - tagBits);
      rows.add(one.sensor(), one.time(), one.lat(), one.lon(), one.value()).tagLast(tag);
      first.putIfAbsent(one, new Label(rig.cut, tag));
    }
    sent.addAll(readings);
    rig.held.addAll(readings);
    rig.store.add(rig.cut, List.of(rows.build()));
  }

  private static Map<Reading, Label> since(TileStore store, long cut) {
    var found = new HashMap<Reading, Label>();
    var cursor = store.current().scan(Box.ALL, Scan.ALL.since(cut));
    while (cursor.nextStored(100) instanceof StoredRows page) {
      for (int row = 0; row < page.rows().size(); row++) {
        found.put(
            Reading.of(page.rows(), row), new Label(page.cuts().ofRow(row), page.rows().tag(row)));
      }
    }
    return found;
  }

  /** Four cuts add 1%. */
  private void assertEveryIncrementIsWholeAndSmall(TileStore store) {
    for (int cuts : new int[] {0, 1, 4, 5, 17, 40, 133, (int) rig.cut}) {
      long cut = rig.cut - cuts;
      Map<Reading, Label> found = since(store, cut);
      int added = 0;
      for (var one : first.entrySet()) {
        if (one.getValue().cut > cut) {
          Label label = found.get(one.getKey());
          assertTrue(label != null && label.cut >= one.getValue().cut, one + " is " + label);
          assertEquals(one.getValue().tag, label.tag);
          added++;
        }
      }
      assertTrue(
          found.size() < 3L * Math.max(added, first.size() / 200) + 3 * mostHeadRows / 2,
          found.size() + " for " + added);
    }
  }

  /** It ends once a checkpoint finds it idle. */
  private void endFront() {
    rig.checkpoint();
    rig.checkpoint();
  }

  private void regroup() {
    endFront();
    for (int cut = 0; cut < 4; cut++) {
      add(rig.random.longs(30, 9 * HOUR, 10 * HOUR).mapToObj(this::anywhere).toList());
    }
    ((NodeStores) rig.stores).noteRows(first.size(), 9 * HOUR);
    endFront();
    assertTrue(rig.counters.get("gridfold_regroupings_total") > 0);
  }

  private TileStore handOver(TileStore from, String path) {
    TileStore to = rig.stores.create(path, rig.damage::add);
    var cursor = from.current().scan(Box.ALL);
    while (cursor.nextStored(300) instanceof StoredRows page) {
      to.takeOver(page);
      var _ = to.checkpoint();
      rig.settle();
    }
    to.add(rig.cut, List.of());
    var _ = to.checkpoint();
    rig.settle();
    rig.restart();
    return rig.stores.open(path, rig.damage::add);
  }

  @Property(tries = 8)
  void theyOutlastMergesRegroupingAndHandOvers(
      @ForAll long seed, @ForAll @IntRange(max = 16) int bits) {
    feed(seed, bits);
    assertEveryIncrementIsWholeAndSmall(rig.store);
    rig.checkpoint();
    assertTrue(rig.counters.get("gridfold_compactions_total") > 0);
    assertEveryIncrementIsWholeAndSmall(rig.store);
    regroup();
    assertEveryIncrementIsWholeAndSmall(rig.store);
    rig.verify();
    assertEveryIncrementIsWholeAndSmall(handOver(handOver(rig.store, "second"), "third"));
  }

  @Example
  void alsoIfTheTailsPileUp() {
    foldsAtEachCut = false;
    for (int seed = 0; seed <= 4; seed++) {
      theyOutlastMergesRegroupingAndHandOvers(seed, 4 * seed);
    }
  }

  @Property(tries = 8)
  void theyOutlastSlabsWhichGoStraightToTheirOldHours(
      @ForAll long seed, @ForAll @IntRange(max = 16) int bits) {
    settings = WITH_SLABS;
    feed(seed, bits);
    assertTrue(((Version) rig.store.current()).hot().rows() > first.size() / 3);
    assertEveryIncrementIsWholeAndSmall(rig.store);
    rig.checkpoint();
    rig.restart();
    rig.store = rig.stores.open("tile", rig.damage::add);
    assertEveryIncrementIsWholeAndSmall(rig.store);
    long builtBefore = rig.counters.get("gridfold_store_built_rows_total");
    // The files that cross the end of the first hour leave their later rows in plain segments.
    var version = (Version) rig.store.current();
    long cutOff =
        Stream.<RunSource>concat(
                version.hot().slabs().stream().map(SlabSource::new),
                version.segments().stream().map(Segment::run))
            .filter(file -> file.rowsIn(Box.ALL.during(0, 2 * HOUR)) > 0)
            .mapToLong(file -> file.rowsIn(Box.ALL.during(2 * HOUR, Box.FOREVER)))
            .sum();
    assertTrue(cutOff < first.size() / 4, cutOff + " rows are cut off");
    regroup();
    assertEveryIncrementIsWholeAndSmall(rig.store);
    long compacted = rig.counters.get("gridfold_store_built_rows_total") - builtBefore - cutOff;
    assertTrue(compacted < first.size() / 10, compacted + " rows were compacted first");
    assertTrue(((Version) rig.store.current()).hot().rows() < first.size() / 50);
    rig.verify();
  }

  /** Expected to fail, so it counts as skipped. It fails once the limit holds. */
  @Example
  void anIncrementIsAsSmallWithSlabs() {
    settings = WITH_SLABS;
    feed(1, 0);
    mostHeadRows = 0;
    String miss =
        assertThrows(
                AssertionError.class,
                () -> assertEveryIncrementIsWholeAndSmall(rig.store),
                "the known issue is gone")
            .getMessage();
    assertTrue(miss.matches("\\d+ for \\d+ .*"), miss);
    abort("A known issue: it finds " + miss);
  }

  @Example
  void lateRowsThatAreRegroupedWithTheirHoursAreFoundAlone() {
    feed(1, 0);
    long backedUp = rig.cut;
    add(rig.random.longs(120, HOUR, 3 * HOUR).mapToObj(this::anywhere).toList());
    rig.checkpoint();
    regroup();
    long old =
        since(rig.store, backedUp).keySet().stream().filter(one -> one.time() < 3 * HOUR).count();
    assertTrue(120 <= old && old < 360, old + " rows");
  }

  @Example
  void tagsTakeOnlyTheBitsThatTheyHave() {
    feed(1, 0);
    rig.checkpoint();
    long plain = rig.store.size().sealedBytes();
    feed(1, 1);
    rig.checkpoint();
    long one = rig.store.size().sealedBytes() - plain;
    feed(1, 16);
    rig.checkpoint();
    // Such a small leaf has a word for each bit, and one to check them.
    assertTrue(one > 0);
    assertEquals(17 * one / 2, rig.store.size().sealedBytes() - plain);
  }

  @Example
  void filesThatRecordNoCutTakeTheirManifests() {
    rig = new Rig(SETTINGS, Feed.Kind.TRAFFIC, 1);
    add(List.of(anywhere(5)));
    Manifest.Entry file = Manifest.decode("", rig.checkpoint().manifest()).segments().getFirst();
    var old =
        new Manifest.Entry(
            file.number(),
            file.bytes(),
            file.crc32c(),
            null,
            false,
            0,
            null,
            Manifest.Kind.SEGMENT);
    AtomicFile.write(rig.disk, "tile/manifest", new Manifest(9, List.of(old)).encode());
    rig.restart();
    TileStore opened = rig.stores.open("tile", rig.damage::add);
    assertEquals(List.of(new Label(9, 0)), List.copyOf(since(opened, Cuts.EVER).values()));
    assertEquals(Map.of(), since(opened, 9));
  }
}
