package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.breakdown.SearchRoom;
import io.gridfold.env.HeapArrays;
import io.gridfold.env.Hold;
import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Scan;
import io.gridfold.reading.Totals;
import io.gridfold.store.LiveFeed.Habit;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A search of the hot index is paused or broken off where it gives way. */
class InterruptedSearchTest {
  /** It reaches back for 1,500 rows, and a pool of this size overwrites what is freed. */
  private static final StoreSettings SETTINGS =
      new StoreSettings(20, 64, 32, 2_048, 8_192, 1_500, 1 << 26, 1 << 26);

  private static final class BrokenOff extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Random random = new Random(1);
  private Rig rig;
  private LiveFeed feed;
  private int interruptions;

  @AfterEach
  void stopInterrupting() {
    Turn.follow(() -> {});
  }

  /** Meanwhile its leaves are copied, and the slabs that it reads are dropped. */
  @ParameterizedTest
  @EnumSource(names = {"NONE", "HUGE_VALUES", "BACKFILLS"})
  void aPausedSearchOutlastsAllThatItReads(Habit habit) {
    for (int seed = 0; seed < 16; seed++) {
      start(habit, seed);
      TileVersion version = rig.store.current();
      List<Reading> held = List.copyOf(rig.held);
      boolean regions = seed % 2 == 0;
      interruptWithin(
          regions ? 10 : 100, () -> CompletableFuture.runAsync(() -> add(2_500)).join());
      if (regions) {
        BruteForce.verifyRegions(version, held, 3, random);
      } else {
        BruteForce.verifyTotals(version, held, Box.ALL, random);
      }
      stopInterrupting();
    }
    assertTrue(interruptions > 8, interruptions + " searches were paused");
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "HUGE_VALUES", "BACKFILLS"})
  void oneThatIsBrokenOffLeavesNothingWrongBehind(Habit habit) {
    start(habit, 1);
    for (int round = 0; round < 16; round++) {
      add(200);
      TileVersion version = withFalseStarts(rig.store.current());
      BruteForce.verifyTotals(version, rig.held, Box.ALL, random);
      BruteForce.verifyRegions(version, List.copyOf(rig.held), 3, random);
    }
    assertTrue(interruptions > 100, interruptions + " searches were broken off");
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "HUGE_VALUES"})
  void norDoesAGridOrARangeOfValues(Habit habit) {
    start(habit, 2);
    for (int round = 0; round < 16; round++) {
      add(200);
      BruteForce.verifyGrids(withFalseStarts(rig.store.current()), List.copyOf(rig.held), random);
    }
    assertTrue(interruptions > 50, interruptions + " searches were broken off");
  }

  private TileVersion withFalseStarts(TileVersion version) {
    return new TileVersion() {
      @Override
      public HeapArrays heapArrays() {
        throw new UnsupportedOperationException();
      }

      @Override
      public Hold hold() {
        return Hold.NONE;
      }

      @Override
      public long[] packed(Box clip, Buckets buckets, SearchRoom forTallies) {
        throw new UnsupportedOperationException();
      }

      @Override
      public void aggregate(Box clip, Buckets buckets, Totals totals) {
        interruptWithin(
            6,
            () -> {
              throw new BrokenOff();
            });
        try {
          version.aggregate(clip, buckets, new Totals(buckets.count()));
        } catch (BrokenOff _) {
          // The same thread searches again.
        }
        stopInterrupting();
        version.aggregate(clip, buckets, totals);
      }

      @Override
      public Cursor scan(Box box, Scan scan) {
        return version.scan(box, scan);
      }

      @Override
      public long count(Box box, long sinceCut) {
        return version.count(box, sinceCut);
      }
    };
  }

  /** Runs it on this thread, at one of the next so many times that it gives way. */
  private void interruptWithin(int turns, Runnable interruption) {
    int[] left = {1 + random.nextInt(turns)};
    Turn.follow(() -> {
      if (--left[0] == 0) {
        interruptions++;
        interruption.run();
      }
    });
  }

  private void start(Habit habit, long seed) {
    rig = new Rig(SETTINGS, Feed.Kind.TRAFFIC, seed);
    feed = new LiveFeed(habit, 700, new Random(seed));
    add(1_400);
  }

  private void add(int rows) {
    for (int added = 0; added < rows; added += 50) {
      rig.add(feed.next(50));
      rig.store.foldTail();
      rig.settle();
    }
  }
}
