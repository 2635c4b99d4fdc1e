package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** In whatever order rows come, an instant lies in few segments, and a row is built few times. */
class SideRunsTest {
  private static final int CARS = 256;
  private static final int REPORTS = 128;
  private static final int SEGMENT_ROWS = 512;

  enum Order {
    IN_TIME(Reading::time),
    BACKWARDS(one -> -one.time()),
    CAR_BY_CAR(Reading::value),
    RANDOM(Reading::lat),
    A_THIRD_LATE(one -> one.time() + one.lat() % (CARS * REPORTS / 3)),
    SIXTEEN_BACKLOGS(one -> one.value() % 16 * CARS * REPORTS + one.time());

    @SuppressWarnings("ImmutableEnumChecker")
    final ToLongFunction<Reading> key;

    Order(ToLongFunction<Reading> key) {
      this.key = key;
    }
  }

  private final Rig rig =
      new Rig(
          new StoreSettings(8, 128, 3, 128, SEGMENT_ROWS, 1 << 20, 1 << 20, 0),
          Feed.Kind.TRAFFIC,
          1);

  private List<Reading> readings(Order order) {
    return IntStream.range(0, CARS * REPORTS)
        .mapToObj(i ->
            new Reading(
                "c" + i % CARS,
                i,
                rig.random.nextInt(1 << 24),
                rig.random.nextInt(1 << 24),
                i % CARS))
        .sorted(Comparator.comparingLong(order.key))
        .toList();
  }

  private long depth() {
    List<Segment> segments = ((Version) rig.store.current()).segments();
    return segments.stream()
        .mapToLong(segment -> segment.run().bounds().fromMillis())
        .map(time ->
            segments.stream()
                .filter(other -> other.run().bounds().overlaps(Box.ALL.during(time, time + 1)))
                .count())
        .max()
        .orElse(0);
  }

  /** The rows fill 64 segments in 256 checkpoints, which is four steps of four. */
  @ParameterizedTest
  @EnumSource
  void anInstantLiesInFewSegments(Order order) {
    List<Reading> all = readings(order);
    long deepest = 0;
    for (int from = 0; from < all.size(); from += REPORTS) {
      rig.add(all.subList(from, from + REPORTS));
      rig.add(List.of(all.get(rig.random.nextInt(from + 1))));
      rig.checkpoint();
      deepest = Math.max(deepest, depth());
    }
    double builds = (double) rig.counters.get("gridfold_store_built_rows_total") / all.size();
    assertTrue(deepest <= 4 * 4, deepest + " deep");
    assertTrue(
        builds <= (order == Order.IN_TIME || order == Order.BACKWARDS ? 1 : 6),
        "built " + builds + " times");
    rig.verify();
  }

  @Test
  void aRestartAtAnyStepLeavesEachReadingOnce() {
    List<Reading> all = readings(Order.CAR_BY_CAR);
    for (int steps = 0; steps < 64; steps++) {
      rig.add(all.subList(steps * 500, (steps + 1) * 500));
      for (var sealed = rig.store.checkpoint(); !sealed.isDone(); ) {
        rig.work(1);
      }
      rig.work(steps);
      rig.restart();
      rig.store = rig.stores.open("tile", rig.damage::add);
      assertEquals(rig.held.size(), rig.store.size().rows());
      assertEquals(1 + rig.store.durable().files().size(), rig.disk.list("tile").size());
    }
    assertTrue(rig.counters.get("gridfold_compactions_total") > 0);
    rig.verify();
  }

  @Test
  void mergesThatFollowEachOtherKeepNoCheckpointWaiting() {
    var room = new RoomQueue(5);
    var done = new ArrayList<String>();
    var seal = new Job(rig.tasks::add, () -> false);
    var merge =
        new Job(
            rig.tasks::add, () -> room.within(4, seal, () -> done.add("merge")) && done.isEmpty());
    room.within(4, merge, () -> assertFalse(room.withinFirst(2, seal, () -> done.add("early"))));
    assertFalse(room.within(4, merge, () -> done.add("passing")));
    room.withinFirst(2, seal, () -> done.add("seal"));
    rig.settle();
    assertEquals(List.of("seal", "merge"), done);
  }
}
