package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.region.Region;
import io.gridfold.region.Stroke;
import io.gridfold.store.LiveFeed.Habit;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Searches of each kind at the beginning of a hot index, while that drops its oldest bins. */
class DroppedBinsTest {
  /** A pool of this size overwrites what is freed. */
  private static final long POOL_BYTES = 1 << 26;

  private static final long SPAN_MILLIS = 4_000;
  private static final int[] LONS = {-150_000, -30_000, 40_000, 170_000};
  private static final int[] LATS = {524_850_000, 525_000_007, 525_160_000};
  private static final Selection VALUES = new Selection(List.of(), 3_000_000, 90_000_000);
  private static final long[] CORNERS = {
    -900_000, 524_000_000, 900_000, 524_000_000, 900_000, 526_000_000
  };
  private static final List<Region> HALF =
      List.of(Region.of(List.of(new Stroke(Stroke.Kind.SHELL, 0, CORNERS))));

  private record Pin(Version version, List<Reading> held) {}

  @ParameterizedTest
  @EnumSource(names = {"NONE", "ALL_LATE", "HUGE_VALUES", "BACKFILLS"})
  void noSearchReadsABinThatWasFreed(Habit habit) {
    var settings = new StoreSettings(32, 256, 128, 8_192, 32_768, SPAN_MILLIS, 1 << 26, POOL_BYTES);
    var rig = new Rig(settings, Feed.Kind.TRAFFIC, 1);
    var feed = new LiveFeed(habit, 3_000, rig.random);
    var pins = new ArrayDeque<Pin>();
    var beginnings = new HashSet<Long>();
    for (int step = 0; step < 24; step++) {
      for (int add = 0; add < 12; add++) {
        rig.add(feed.next(50));
        rig.store.foldTail();
        rig.settle();
      }
      rig.checkpoint();
      var version = (Version) rig.store.current();
      long fromMillis = Math.max(LiveFeed.START_MILLIS, version.hot().memoryFromMillis());
      beginnings.add(fromMillis);
      pins.add(
          new Pin(version, rig.held.stream().filter(row -> row.time() >= fromMillis - 1).toList()));
      // The oldest version has few bins that are left, or none.
      Pin old = pins.size() > 8 ? pins.remove() : pins.element();
      for (Pin pin : List.of(pins.getLast(), old)) {
        verify(pin, fromMillis + rig.random.nextInt(-1, 2), feed.nowMillis());
        verify(pin, fromMillis + rig.random.nextInt(130), feed.nowMillis());
      }
    }
    // Whole slabs would have gone once or twice.
    assertTrue(beginnings.size() > 4, beginnings.size() + " beginnings");
  }

  /** The same places come again and again, so their saved totals serve too. */
  private static void verify(Pin pin, long fromMillis, long untilMillis) {
    long[] window = {fromMillis, untilMillis};
    long[] series = {fromMillis, fromMillis + 1, fromMillis + 200, fromMillis + 2_000};
    for (long[] times : List.of(window, series)) {
      var box = new Buckets(new int[] {LONS[0], LONS[3]}, new int[] {LATS[0], LATS[2]}, times);
      var world = Buckets.of(Box.ALL);
      var everywhere = new Buckets(world.lonEdgesE7(), world.latEdgesE7(), times);
      for (Buckets buckets : List.of(box, everywhere, new Buckets(LONS, LATS, times))) {
        BruteForce.verifyBuckets(pin.version, pin.held, Box.ALL, buckets);
        BruteForce.verifyBuckets(pin.version, pin.held, Box.ALL, buckets.selecting(VALUES));
      }
      for (Selection selection : List.of(Selection.ALL.in(HALF), VALUES.in(HALF))) {
        BruteForce.verifyBuckets(pin.version, pin.held, Box.ALL, everywhere.selecting(selection));
      }
    }
  }
}
