package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cell.Tail;
import io.gridfold.env.MemoryAccount;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a tile's rows take until they are in files, on a node of the default size. */
class TailMemoryTest {
  private static final Reading LATE = new Reading("late", 1, 2, 3, 4);

  private final Rig rig = new Rig(StoreSettings.standard(256 << 20, 0), Feed.Kind.TRAFFIC, 1);

  @Test
  void rowsThatAreSentAgainLeaveNothingBehind() {
    List<Reading> readings = rig.feed.next(30_000);
    rig.add(readings);
    rig.checkpoint();
    rig.add(readings);
    rig.add(List.of(LATE));
    assertTrue(rig.store.size().memoryBytes() < 1_000, rig.store.size()::toString);
  }

  @Test
  void aLateRowTakesLittleHoweverBusyItsTileOnceWas() {
    rig.add(30_000);
    rig.checkpoint();
    rig.add(List.of(LATE));
    assertTrue(rig.store.size().memoryBytes() < 1_000, rig.store.size()::toString);
  }

  /** The collector gives an array of half a region a whole one, which no account counts. */
  @ParameterizedTest
  @ValueSource(ints = {8, 40, 64})
  void aSmallNodesTailsTakeNoRegionsOfTheirOwn(int sensorBytes) {
    long cacheBytes = new MemoryAccount(512).memoryBytes() / 8;
    var small = new Rig(StoreSettings.standard(cacheBytes, 0), Feed.Kind.TRAFFIC, 1);
    String sensor = "x".repeat(sensorBytes);
    small.add(IntStream.range(0, 30_000).mapToObj(i -> new Reading(sensor, i, 2, 3, 4)).toList());
    List<Tail> tails = ((Version) small.store.current()).tails().arrivals();
    assertFalse(tails.isEmpty());
    for (Tail tail : tails) {
      assertTrue(tail.contents().sensorBytes().length + 16 <= 512 << 10);
    }
  }

  @Test
  void whatAnAddSetsAsideIsKnownBeforehand() {
    for (int add = 0; add < 60; add++) {
      int rows = add % 10 == 0 ? 5_000 : 1 + rig.random.nextInt(100);
      if (add % 25 == 1) {
        var _ = rig.store.checkpoint();
      }
      long mostBytes = rig.store.size().memoryBytes() + rig.store.spareBytes(rows) + 100L * rows;
      rig.add(rows);
      assertTrue(rig.store.size().memoryBytes() <= mostBytes * 5 / 4, "add " + add);
      rig.work(add % 25 == 5 ? 1_000 : 0);
    }
  }
}
