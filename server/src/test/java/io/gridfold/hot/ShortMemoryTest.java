package io.gridfold.hot;

import static io.gridfold.hot.ReplicaRank.KEEPER;
import static io.gridfold.hot.ReplicaRank.SECOND;
import static io.gridfold.hot.ReplicaRank.THIRD;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.hot.slab.HotShape;
import io.gridfold.reading.Box;
import io.gridfold.store.Counters;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three equal tiles of different ranks share a node's pool. */
class ShortMemoryTest {
  private static final int WINDOW_MILLIS = 200_000;

  private final Random random = new Random(1);
  private HotMemory memory;
  private List<IndexRig> tiles;
  private int lateMillis;

  @Test
  void withRoomToSpareAllAreInMemory() {
    feed(4);
    assertEquals(List.of(true, true, true), warm(WINDOW_MILLIS));
    assertEquals(0, memory.coldRanks());
  }

  @Test
  void theThirdGivesWayFirst() {
    feed(3);
    assertEquals(List.of(true, true, false), warm(WINDOW_MILLIS));
    assertEquals(THIRD.bit(), memory.coldRanks());
  }

  @Test
  void theThirdKeepsTheBinsInWhichLateRowsAreSought() {
    lateMillis = 70_000;
    feed(2.5);
    assertEquals(List.of(true, false, false), warm(WINDOW_MILLIS));
    assertEquals(List.of(true, true, false), warm(WINDOW_MILLIS / 2));
    assertEquals(List.of(true, true, true), warm(WINDOW_MILLIS / 4));
  }

  @Test
  void theSecondThenKeepsOnlyItsNewerBinsAndAPromotedThirdLoadsItsOwn() {
    feed(2);
    assertEquals(List.of(true, false, false), warm(WINDOW_MILLIS));
    assertEquals(List.of(true, true, false), warm(WINDOW_MILLIS / 4));

    tiles.get(0).index.setRank(THIRD);
    tiles.get(2).index.setRank(KEEPER);
    run(8_000, tiles);
    assertEquals(List.of(false, false, true), warm(WINDOW_MILLIS));
    assertEquals(THIRD.bit() | SECOND.bit(), memory.coldRanks());
  }

  @Test
  void aKeeperThatNobodyAsksGivesWayToAThirdThatIsAsked() {
    feed(2);
    run(70_000, tiles.subList(2, 3));
    assertTrue(warm(WINDOW_MILLIS).getLast());
  }

  @Test
  void aWindowWithAFixedStartStillReachesItsFirstBinOnceTheFeedHasMovedOn() {
    var demand = new Demand(HotShape.of(1_024, 0, WINDOW_MILLIS), () -> {});
    demand.advanceTo(20_000);
    demand.want(10_000);
    demand.advanceTo(24_000);
    assertTrue(demand.reaches(12_000));
    assertFalse(demand.reaches(10_000));

    demand.advanceTo(28_000);
    assertFalse(demand.reaches(12_000));
  }

  /** With a pool of the size of so many windows, of which holes and spare room take a part. */
  private void feed(double windows) {
    long bytes =
        new IndexRig(WINDOW_MILLIS, WINDOW_MILLIS, random).counters.get("gridfold_hot_bytes");
    memory = new HotMemory(Runnable::run, (long) (windows * bytes), 1 << 30, new Counters());
    tiles = Stream.of(KEEPER, SECOND, THIRD).map(this::tile).toList();
    run(WINDOW_MILLIS * 3 / 2, tiles);
  }

  private IndexRig tile(ReplicaRank rank) {
    var tile = new IndexRig(10 * WINDOW_MILLIS, memory);
    tile.index.setRank(rank);
    return tile;
  }

  private void run(int millis, List<IndexRig> asked) {
    for (int end = tiles.getFirst().held.size() + millis; tiles.getFirst().held.size() < end; ) {
      asked.forEach(tile -> tile.ask(window(WINDOW_MILLIS)));
      tiles.forEach(tile -> tile.seek(Math.max(0, tile.held.size() - lateMillis)));
      tiles.forEach(tile -> tile.add(random));
      for (int tick = 0; tick < 5; tick++) {
        memory.tick();
      }
    }
  }

  private List<Boolean> warm(int millis) {
    return tiles.stream()
        .map(tile -> tile.index.version().memoryFromMillis() <= window(millis).fromMillis())
        .toList();
  }

  private Box window(int millis) {
    return Box.ALL.during(Math.max(0, tiles.getFirst().held.size() - millis), Box.FOREVER);
  }
}
