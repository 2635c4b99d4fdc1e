package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cell.PeriodBuilder;
import io.gridfold.cell.Run;
import io.gridfold.cell.Workspace;
import io.gridfold.env.DamagedFileException;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;

/** A segment with slices and an overview answers as brute force does, whatever its rows. */
class PeriodTest {
  private static final String FOLDER = "old";

  static Rig rig(int leafRows, Feed.Kind kind, long seed) {
    return new Rig(
        new StoreSettings(leafRows, 1 << 16, 3, 1 << 16, 1 << 16, 1L << 50, 1 << 20, 0),
        kind,
        seed);
  }

  /** Replaces the rig's store by one with the same rows in one such segment. */
  static Run rewrite(Rig rig, Box period, int slices, int leafRows) {
    List<Run> runs = rig.checkpoint().files().stream().map(file -> (Run) file.body()).toList();
    var folder = new Folder(rig.disk, new Mappings(rig.disk, 1 << 20), FOLDER);
    folder.clear();
    Segment segment =
        folder.write(PeriodBuilder.merge(runs, Box.ALL, period, slices, leafRows, new Workspace()));
    folder.commit(new Manifest(rig.cut, List.of(segment.file())));
    rig.store = rig.stores.open(FOLDER, rig.damage::add);
    return segment.run();
  }

  private static void verify(Rig rig, int rows, int slices, int leafRows) {
    rig.add(rows);
    long[] times = rig.held.stream().mapToLong(Reading::time).sorted().toArray();
    int stray = rig.random.nextInt(times.length / 8);
    Box period = Box.ALL.during(times[stray], times[times.length - 1 - stray] + 1);
    assertTrue(rewrite(rig, period, slices, leafRows).hasPeriod());
    rig.verify();
    BruteForce.verifySelections(rig.store.current(), rig.held, rig.random);
    var saved = new ArrayList<Reading>();
    new StoredTile(rig.disk, FOLDER)
        .salvage(
            some ->
                IntStream.range(0, some.size()).forEach(row -> saved.add(Reading.of(some, row))),
            loss -> {});
    assertEquals(rig.held.size(), saved.size());
    assertEquals(rig.held, Set.copyOf(saved));
    // Repeats are found, and rows that differ from them in one field are not.
    rig.add(List.copyOf(rig.held));
    rig.add(rows / 4);
    rig.verify();
  }

  @Property(tries = 36, shrinking = ShrinkingMode.OFF)
  void tiny(
      @ForAll Feed.Kind kind, @ForAll @IntRange(min = 2, max = 64) int slices, @ForAll long seed) {
    verify(rig(4, kind, seed), 300, slices, 4);
  }

  @Example
  void withLeavesOfManyVectors() {
    for (Feed.Kind kind : Feed.Kind.values()) {
      verify(rig(700, kind, 1), 5_000, 3, 700);
    }
  }

  /** 50 cars on a road report in turn. */
  private static Rig convoy(int rows) {
    Rig rig = rig(64, Feed.Kind.TRAFFIC, 1);
    rig.add(
        IntStream.range(0, rows)
            .mapToObj(i -> new Reading("c" + i % 50, i, i % 50 * 99, i * 37 % 101, i % 7))
            .toList());
    return rig;
  }

  private static Totals ask(Rig rig, Box box) {
    var totals = new Totals(1);
    rig.store.current().aggregate(Box.ALL, Buckets.of(box), totals);
    return totals;
  }

  @Example
  void aRepeatedBoxRemembersEachSliceAndThePeriodApart() {
    Rig rig = convoy(4_096);
    rewrite(rig, Box.ALL, 16, 64);
    var place = new Box(30, 70, 30, 3_000, 0, Box.FOREVER);
    for (int round = 0; round < 3; round++) {
      for (Box box : List.of(place, place.during(0, 2_048), place.during(256, 4_096))) {
        BruteForce.verifyBuckets(
            rig.store.current(), List.copyOf(rig.held), Box.ALL, Buckets.of(box));
      }
    }
    assertEquals(0, ask(rig, place.during(512, 1_024)).rowsScanned());
  }

  @Example
  void noFlippedBitChangesAnAnswer() {
    Rig rig = convoy(200);
    rewrite(rig, Box.ALL, 2, 64);
    var place = new Box(30, 70, 30, 3_000, 0, Box.FOREVER);
    long expected = rig.held.stream().filter(reading -> reading.in(place)).count();
    Run run = (Run) rig.store.durable().files().getFirst().body();
    byte[] bytes = rig.disk.bytes(FOLDER + "/1.segment");
    int refused = 0;
    for (int bit = 0; bit < 8 * bytes.length; bit += 7) {
      bytes[bit / 8] ^= (byte) (1 << (bit % 8));
      try {
        assertEquals(expected, run.rowsIn(place));
        run.scan(Box.ALL)
            .forEachRemaining(rows ->
                assertTrue(
                    IntStream.range(0, rows.rows().size())
                        .allMatch(row -> rig.held.contains(Reading.of(rows.rows(), row)))));
      } catch (DamagedFileException _) {
        refused++;
      }
      bytes[bit / 8] ^= (byte) (1 << (bit % 8));
    }
    assertTrue(refused > bytes.length / 2, refused + " of " + bytes.length);
  }
}
