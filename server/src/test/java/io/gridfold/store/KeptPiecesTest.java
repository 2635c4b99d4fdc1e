package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Piece;
import io.gridfold.reading.PieceCells;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.store.LiveFeed.Habit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The pieces that a store keeps up, against a scan. */
class KeptPiecesTest {
  private static final long PANE_MILLIS = 200;
  private static final long SECOND = 1_000_000_000;
  private static final String BYTES = "gridfold_piece_bytes";
  private static final Piece TOWN = Piece.around(12, 0, 525_000_000);

  private Rig rig;
  private LiveFeed feed;

  private record Pin(TileVersion version, List<Reading> held) {}

  private void start(Habit habit, long cacheBytes, int seed) {
    var settings = new StoreSettings(16, 256, 64, 512, 2_048, 1L << 40, cacheBytes, 1 << 24);
    rig = new Rig(settings, Feed.Kind.TRAFFIC, seed);
    feed = new LiveFeed(habit, 700, rig.random);
  }

  private Buckets window(Piece piece, long endsAgoMillis) {
    long until = (feed.nowMillis() - endsAgoMillis) / PANE_MILLIS * PANE_MILLIS + PANE_MILLIS;
    return piece.during(until - 11 * PANE_MILLIS, until, 11);
  }

  @ParameterizedTest
  @EnumSource
  void piecesEqualAScanAtEveryPinnedVersion(Habit habit) {
    for (int seed = 0; seed < 4; seed++) {
      start(habit, seed == 0 ? 0 : 1 << 24, seed);
      Random random = rig.random;
      var pins = new ArrayList<Pin>();
      Box clip = Box.ALL;
      for (int step = 0; step < 60; step++) {
        pins.add(new Pin(rig.add(feed.next(random.nextInt(150))), List.copyOf(rig.held)));
        switch (random.nextInt(24)) {
          case 0, 1 -> rig.checkpoint();
          case 2 -> rig.nowNanos += 12 * SECOND;
          // A horizon moves, or the tile gives up some of its place.
          case 3 -> clip = clip.during(feed.nowMillis() - 1_500, Box.FOREVER).intersect(clip);
          case 4 ->
              clip =
                  clip.intersect(
                      new Box(-9_000_000 / (1 + step * step), 1 << 30, 0, 1 << 30, 0, Box.FOREVER));
          default -> rig.store.foldTail();
        }
        rig.work(random.nextInt(4));
        for (int ask = 0; ask < 4; ask++) {
          int back = random.nextInt(3) > 0 ? 0 : random.nextInt(Math.min(12, pins.size()));
          verify(pins.get(pins.size() - 1 - back), clip, question(random));
        }
      }
    }
  }

  private Buckets question(Random random) {
    Piece piece =
        List.of(TOWN, TOWN, Piece.around(9, -7, 525_000_007), new Piece(24, 0, 0))
            .get(random.nextInt(4));
    Buckets buckets =
        switch (random.nextInt(8)) {
          case 0 -> piece.during(0, Box.FOREVER, 1);
          case 1 -> piece.during(LiveFeed.START_MILLIS + 300, LiveFeed.START_MILLIS + 2_000, 1);
          case 2 -> window(piece, random.nextLong(-400, 400));
          default -> window(piece, 0);
        };
    return random.nextInt(3) > 0
        ? buckets
        : buckets.selecting(new Selection(List.of(), 3_000_000, 90_000_000));
  }

  /** Returns the work. */
  private static Totals verify(Pin pin, Box clip, Buckets buckets) {
    var work = new Totals(0);
    var totals = new Totals(buckets.count());
    PieceCells.unpack(pin.version.packed(clip, buckets), work).addTo(totals);
    BruteForce.verifyAnswer(totals, pin.held, clip, buckets);
    return work;
  }

  private Totals verifyNow(Buckets buckets) {
    return verify(new Pin(rig.store.current(), List.copyOf(rig.held)), Box.ALL, buckets);
  }

  private void addAndFold(int rows) {
    rig.add(feed.next(rows));
    rig.store.foldTail();
    rig.settle();
  }

  @Test
  void aPieceInUseIsNotSearchedAgainThoughRowsArriveAndAreSealed() {
    start(Habit.NONE, 1 << 24, 1);
    addAndFold(3_000);
    Buckets always = TOWN.during(0, Box.FOREVER, 1);
    assertTrue(verifyNow(always).rowsScanned() > 1_000);
    // This one has few cells, so its second request divides it into panes.
    var world = new Piece(24, 0, 0);
    verifyNow(window(world, 0));
    verifyNow(window(world, 0));
    assertTrue(verifyNow(window(TOWN, 0)).rowsScanned() > 1_000);
    for (int step = 0; step < 30; step++) {
      addAndFold(100);
      if (step % 7 == 0) {
        rig.checkpoint();
      }
      assertEquals(0, verifyNow(always).rowsScanned());
      assertTrue(verifyNow(window(world, 0)).rowsScanned() < 500, "only a new pane is searched");
      verifyNow(window(TOWN, 0));
      assertEquals(0, verifyNow(window(TOWN, 0)).rowsScanned());
    }
  }

  @Test
  void piecesStayWithinTheirMemoryAndGoWhenUnusedOrClosed() {
    start(Habit.NONE, 0, 1);
    addAndFold(3_000);
    for (int i = 0; i < 400; i++) {
      rig.store.current().packed(Box.ALL, window(new Piece(12, TOWN.x() + i, TOWN.y()), 0));
      rig.store.current().packed(Box.ALL, window(new Piece(12, TOWN.x() - i, TOWN.y()), 0));
    }
    long full = rig.counters.get(BYTES);
    assertTrue(full > 1 << 19 && full <= 1 << 20, "bytes: " + full);
    Buckets other = window(Piece.around(13, 0, 525_000_000), 0);
    verifyNow(other);
    assertTrue(verifyNow(other).rowsScanned() > 0);
    assertEquals(0, verifyNow(window(TOWN, 0)).rowsScanned());

    rig.nowNanos += 16 * SECOND;
    verifyNow(other);
    verifyNow(other);
    assertEquals(0, verifyNow(other).rowsScanned());
    assertTrue(rig.counters.get(BYTES) < full / 8);

    var _ = rig.store.close();
    rig.settle();
    assertEquals(0, rig.counters.get(BYTES));
  }

  @Test
  void onlyAFewRangesOfOnePieceAreKept() {
    start(Habit.NONE, 1 << 24, 1);
    addAndFold(3_000);
    for (int least = 0; least < 12; least++) {
      Buckets some = window(TOWN, 0).selecting(new Selection(List.of(), least, Long.MAX_VALUE));
      verifyNow(some);
      assertEquals(least < 8, verifyNow(some).rowsScanned() == 0);
    }
  }
}
