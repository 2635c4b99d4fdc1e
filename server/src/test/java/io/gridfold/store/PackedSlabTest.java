package io.gridfold.store;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.management.ThreadMXBean;
import io.gridfold.kernel.VectorTrial;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.reading.Totals;
import io.gridfold.walk.Walk;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Slabs whose values and places take each kind of packing, through the store that they serve. */
class PackedSlabTest {
  private final Random random = new Random(1);
  private Rig rig;

  @ParameterizedTest
  @CsvSource({
    "0, 1",
    "1, 1000000",
    "12, 10",
    "13, 100000",
    "16, 1",
    "17, 1000",
    "26, 1",
    "27, 100",
    "31, 1",
    "32, 1000000",
    "41, 1000",
    "56, 10",
    "57, 1",
    "60, 1"
  })
  void valuesOfEveryWidthEqualAScan(int bits, long stepE6) {
    long range = Math.max(1, (1L << bits) / 8 * 7);
    fill(
        256,
        6_000,
        1,
        1 << 20,
        _ -> (random.nextLong(range + Math.min(1, bits)) - range / 3) * stepE6);
    BruteForce.verifyTotals(rig.store.current(), rig.held, Box.ALL, random);
    BruteForce.verifyGrids(rig.store.current(), List.copyOf(rig.held), random);
    BruteForce.verifyRegions(rig.store.current(), List.copyOf(rig.held), 2, random);
  }

  /** Such a box takes the total of all the cells at each end, less the cells outside it. */
  @ParameterizedTest
  @ValueSource(longs = {1_000, 1L << 59})
  void aBoxAroundMostOfACrowdEqualsAScan(long range) {
    fill(16_384, 60_000, 30, 40_000, _ -> random.nextLong(-range, range));
    List<Reading> held = List.copyOf(rig.held);
    for (int i = 0; i < 20; i++) {
      int[] lons = {random.nextInt(-4_000, 2_000), random.nextInt(38_000, 44_000)};
      int[] lats = {random.nextInt(-4_000, 2_000), random.nextInt(38_000, 44_000)};
      long[] times =
          random
              .longs(4, LiveFeed.START_MILLIS, LiveFeed.START_MILLIS + 2_000)
              .sorted()
              .distinct()
              .toArray();
      BruteForce.verifyBuckets(rig.store.current(), held, Box.ALL, new Buckets(lons, lats, times));
    }
  }

  @Test
  void valuesThatKeepRisingMakeFewSlabs() {
    fill(256, 100_000, 1, 1 << 20, row -> row);
    // Three slabs of 63 splits would be full.
    long splits = rig.counters.get("gridfold_cell_splits_total");
    assertTrue(splits <= 9 * 63, splits + " splits");
    BruteForce.verifyTotals(rig.store.current(), rig.held, Box.ALL, random);
  }

  /**
   * It runs the scalar kernels, with which a walk's own objects take about two kilobytes, compiled
   * or not. {@code VectorRulesTest} keeps the vector ones in a shape that compiles well.
   */
  @ParameterizedTest
  @ValueSource(ints = {10, 20})
  void aSearchAllocatesNothingForItsRows(int bits) {
    var trial = VectorTrial.begin();
    try {
      // The first rounds also load classes, and size the thread's scratch space.
      assertFewBytesWithin(20, bits);
    } finally {
      assertFalse(trial.goOn(() -> 0), "the vector kernels are in use again");
    }
  }

  /**
   * Vectors lie on the heap until their loop has been compiled, and stay there if the compiler
   * cannot follow them. This finds that, but is off because the outcome depends on the processor
   * and on what the JVM ran before. Turn it on after a change to a kernel or the JDK: see
   * journal/vectors-on-the-heap.md.
   */
  @ParameterizedTest
  @ValueSource(ints = {10, 20})
  @EnabledIfSystemProperty(named = "gridfold.compiled", matches = "true")
  void norDoTheVectorKernelsOnceTheyAreCompiled(int bits) {
    // The compiler takes up a loop after some thousands of calls, and a round calls each one.
    assertFewBytesWithin(20_000, bits);
  }

  private void assertFewBytesWithin(int rounds, int bits) {
    fill(8_192, 200_000, 1, 1 << 24, _ -> random.nextLong(7L << (bits - 3)));
    long bytes = Long.MAX_VALUE;
    for (int round = 0; round < rounds && bytes > 4_000; round++) {
      bytes =
          Math.max(
              bytesOfASearch(1, Selection.ALL),
              bytesOfASearch(1, new Selection(List.of(), 99, 1 << 19)));
      bytes =
          Math.max(
              bytes,
              Math.max(bytesOfASearch(6, Selection.ALL), bytesOfASearch(150, Selection.ALL)));
    }
    assertTrue(bytes <= 4_000, "a search allocates " + bytes + " bytes");
  }

  /**
   * It asks for a new box, with so many squares along each side, and leaves out what their lines
   * take.
   */
  private long bytesOfASearch(int side, Selection selection) {
    int from = (1 << 20) + random.nextInt(1 << 20);
    int[] lines = IntStream.rangeClosed(0, side).map(i -> from + i * (14_000_000 / side)).toArray();
    long[] times = {
      LiveFeed.START_MILLIS + 10_001,
      LiveFeed.START_MILLIS + 100_003,
      LiveFeed.START_MILLIS + 199_001
    };
    Buckets buckets = new Buckets(lines, lines, times).selecting(selection);
    var totals = new Totals(buckets.count());
    Walk walk = Walk.of(Box.ALL, buckets, totals);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    ((Version) rig.store.current()).hot().offer(walk);
    long bytes = threads.getCurrentThreadAllocatedBytes() - before;
    assertTrue(totals.rowsScanned() > 10_000, "scanned " + totals.rowsScanned());
    return bytes;
  }

  private void fill(int binRows, int rows, int rowsAMilli, int sideE7, LongUnaryOperator valueE6) {
    // With more heap, the bins would be fuller.
    long cacheBytes = 128L * binRows;
    var settings =
        new StoreSettings(1_024, 1 << 17, binRows, 1 << 20, 1 << 20, 1L << 40, cacheBytes, 1 << 26);
    rig = new Rig(settings, Feed.Kind.TRAFFIC, 1);
    for (int first = 0; first < rows; first += 100) {
      rig.add(
          LongStream.range(first, first + 100L)
              .mapToObj(row ->
                  new Reading(
                      "car" + row % 500,
                      LiveFeed.START_MILLIS + row / rowsAMilli,
                      random.nextInt(sideE7),
                      random.nextInt(sideE7),
                      valueE6.applyAsLong(row)))
              .toList());
      rig.store.foldTail();
      rig.settle();
    }
    assertTrue(rig.counters.get("gridfold_hot_bytes") > 2L * rows, "the rows are in slabs");
  }
}
