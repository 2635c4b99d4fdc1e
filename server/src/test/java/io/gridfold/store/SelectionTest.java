package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.region.Region;
import io.gridfold.region.Stroke;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** A store answers for regions and ranges of values as brute force does, mostly from summaries. */
class SelectionTest {
  private static final StoreSettings MEDIUM =
      new StoreSettings(100, 150, 3, 1500, 4000, 1000, 1 << 20, 1 << 22);
  private static final int SIDE = 200;
  private static final Selection MOVING = new Selection(List.of(), 3, Long.MAX_VALUE);

  @Property(tries = 24, shrinking = ShrinkingMode.OFF)
  void tiny(@ForAll Feed.Kind kind, @ForAll long seed) {
    verify(new Rig(StoreSettings.tiny(), kind, seed), 12);
  }

  @Property(tries = 6, shrinking = ShrinkingMode.OFF)
  void medium(@ForAll Feed.Kind kind, @ForAll long seed) {
    verify(new Rig(MEDIUM, kind, seed), 150);
  }

  private static void verify(Rig rig, int mostRows) {
    rig.add(4 * mostRows);
    rig.grow(20, mostRows);
    BruteForce.verifySelections(rig.store.current(), rig.held, rig.random);
    // Tails that were scanned often have cells now.
    rig.settle();
    BruteForce.verifySelections(rig.store.current(), rig.held, rig.random);
    BruteForce.verifyRegions(
        rig.store.current(), List.copyOf(rig.held), Selection.MAX_REGIONS, rig.random);
  }

  @Example
  void aTailThatIsOftenFilteredGetsCellsEvenIfOnlyItsSensorsDiffer() {
    var rig =
        new Rig(
            new StoreSettings(100, 1 << 16, 2, 1 << 16, 1 << 20, 1000, 1 << 20, 0),
            Feed.Kind.TRAFFIC,
            1);
    rig.add(
        IntStream.range(0, 9_000)
            .mapToObj(i -> new Reading("car-" + i, 1000, 5, 5, i % 2 * 7L))
            .toList());
    assertEquals(9_000, ask(rig, Box.ALL, MOVING).rowsBuffered());
    for (int i = 0; i < 9; i++) {
      ask(rig, Box.ALL, MOVING);
      rig.settle();
    }
    Totals totals = ask(rig, Box.ALL, MOVING);
    assertEquals(4_500, totals.count(0));
    assertEquals(0, totals.rowsScanned());
  }

  @Example
  void aRegionScansOnlyItsEdgeAndThenNothing() {
    Rig rig = lattice();
    long far = 100 * SIDE;
    var triangle = new Stroke(Stroke.Kind.SHELL, 0, new long[] {-1, -1, far, -1, -1, far});
    Selection inside = Selection.ALL.in(List.of(Region.of(List.of(triangle))));
    Totals first = ask(rig, Box.ALL, inside);
    assertEquals(SIDE * (SIDE + 1) / 2, first.count(0));
    assertTrue(first.rowsScanned() < SIDE * SIDE / 4, () -> first.rowsScanned() + " rows");
    ask(rig, Box.ALL, inside);
    Totals third = ask(rig, Box.ALL, Selection.ALL.in(List.of(Region.of(List.of(triangle)))));
    assertEquals(first.count(0), third.count(0));
    assertEquals(0, third.rowsScanned());
  }

  @Example
  void aRepeatedFilterHasSummariesOfItsOwnForNewBoxes() {
    Rig rig = lattice();
    ask(rig, Box.ALL, MOVING);
    ask(rig, Box.ALL, MOVING);
    Totals totals = ask(rig, new Box(100, 1 << 20, 0, 1 << 20, 0, Box.FOREVER), MOVING);
    assertEquals((SIDE - 1) * SIDE * 7 / 10, totals.count(0));
    assertEquals(3, totals.minE6(0));
    assertTrue(totals.rowsScanned() < SIDE * SIDE / 4, () -> totals.rowsScanned() + " rows");
  }

  /** Every cell has values from 0 to 9. */
  private static Rig lattice() {
    var rig =
        new Rig(
            new StoreSettings(100, 1 << 16, 3, 1 << 16, 1 << 16, 1000, 1 << 24, 0),
            Feed.Kind.TRAFFIC,
            1);
    rig.add(
        IntStream.range(0, SIDE * SIDE)
            .mapToObj(i -> new Reading("car", 1000, i % SIDE * 100, i / SIDE * 100, i % 10))
            .toList());
    rig.checkpoint();
    return rig;
  }

  private static Totals ask(Rig rig, Box box, Selection selection) {
    var totals = new Totals(1);
    rig.store.current().aggregate(Box.ALL, Buckets.of(box).selecting(selection), totals);
    return totals;
  }
}
