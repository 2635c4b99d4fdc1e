package io.gridfold.kernel;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.HashSet;
import java.util.SplittableRandom;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;

/** Each kernel's scalar and vector forms give the same bits for the same random input. */
class FormsAgreeTest {
  private static final int SEEDS = 300;

  /** Enough for 20 strips and any padding. */
  private static final int ROOM = 1_400;

  private static <K> void agree(K scalar, K vector, BiFunction<K, SplittableRandom, Object[]> run) {
    var results = new HashSet<Integer>();
    for (int seed = 0; seed < SEEDS; seed++) {
      Object[] expected = run.apply(vector, new SplittableRandom(seed));
      assertArrayEquals(expected, run.apply(scalar, new SplittableRandom(seed)), "seed " + seed);
      results.add(Arrays.deepHashCode(expected));
    }
    assertTrue(results.size() > SEEDS / 4, "the inputs gave only " + results.size() + " results");
  }

  private static void planes(BiFunction<PlaneKernels, SplittableRandom, Object[]> run) {
    agree(new ScalarPlaneKernels(), new VectorPlaneKernels(), run);
  }

  private static void rows(BiFunction<RowKernels, SplittableRandom, Object[]> run) {
    agree(new ScalarRowKernels(), new VectorRowKernels(), run);
  }

  private static void regions(BiFunction<RegionKernels, SplittableRandom, Object[]> run) {
    agree(new ScalarRegionKernels(), new VectorRegionKernels(), run);
  }

  private static Object[] all(Object... results) {
    return results;
  }

  /** Any number, but often a small one or one at either end of the range. */
  private static long edgy(SplittableRandom random, long most) {
    return switch (random.nextInt(4)) {
      case 0 -> random.nextInt(-2, 3);
      case 1 -> most + random.nextInt(-1, 3);
      default -> random.nextLong();
    };
  }

  private static long[] longs(SplittableRandom random) {
    var numbers = new long[ROOM];
    Arrays.setAll(numbers, _ -> edgy(random, Long.MAX_VALUE));
    return numbers;
  }

  private static int[] ints(SplittableRandom random) {
    var numbers = new int[ROOM];
    Arrays.setAll(numbers, _ -> (int) edgy(random, Integer.MAX_VALUE));
    return numbers;
  }

  private static float[] floats(SplittableRandom random, int count, float size) {
    var numbers = new float[count];
    for (int i = 0; i < count; i++) {
      numbers[i] = random.nextFloat(-size, size);
    }
    return numbers;
  }

  /** Marks with none past the rows. */
  private static long[] cut(long[] marks, int rows) {
    var kept = new long[ROOM];
    for (int row = 0; row < rows; row++) {
      kept[row >>> 6] |= marks[row >>> 6] & 1L << row;
    }
    return kept;
  }

  @Test
  void transposing() {
    planes((form, random) -> {
      long[] planes = longs(random);
      form.transpose(planes, random.nextInt(1, 20), 16 << random.nextInt(3));
      return all(planes);
    });
  }

  @Test
  void unpacking() {
    planes((form, random) -> {
      int[] numbers = ints(random);
      form.unpack(longs(random), random.nextInt(1, 6), random.nextInt(33), numbers[0], numbers);
      return all(numbers);
    });
  }

  @Test
  void comparingPlanes() {
    planes((form, random) -> {
      int strips = random.nextInt(1, 20);
      int bits = random.nextInt(random.nextBoolean() ? 5 : 64);
      long number = random.nextLong() & ((1L << bits) - 1);
      long[] below = longs(random);
      long[] equal = longs(random);
      form.markBelow(longs(random), strips, bits, number, below);
      form.keepEqual(longs(random), strips, bits, number, equal);
      return all(cut(below, 64 * strips), cut(equal, 64 * strips));
    });
  }

  @Test
  void totallingPlanes() {
    planes((form, random) -> {
      int strips = random.nextInt(1, 20);
      int bits = random.nextInt(64);
      long[] planes = longs(random);
      long[] mask = cut(longs(random), 64 * strips);
      mask[random.nextInt(strips)] |= 1L << random.nextInt();
      return all(
          form.sum(planes, strips, Math.max(0, bits - random.nextInt(49)), bits, mask),
          form.extreme(planes, strips, bits, mask, true),
          form.extreme(planes, strips, bits, mask, false));
    });
  }

  @Test
  void weighing() {
    planes((form, random) -> all(form.weigh(longs(random), random.nextInt(200), longs(random))));
  }

  @Test
  void comparingRows() {
    rows((form, random) -> {
      int rows = random.nextInt(300);
      long[] ofInts = longs(random);
      long[] ofLongs = longs(random);
      form.markBelow(ints(random), random.nextInt(70), rows, ints(random)[0], ofInts);
      form.markBelow(longs(random), random.nextInt(70), rows, longs(random)[0], ofLongs);
      return all(cut(ofInts, rows), cut(ofLongs, rows));
    });
  }

  @Test
  void keepingARectangle() {
    rows((form, random) -> {
      int[] sides = ints(random);
      Arrays.sort(sides, 0, 4);
      long[] marks = longs(random);
      boolean any =
          form.keepWithin(
              ints(random),
              ints(random),
              random.nextInt(70),
              random.nextInt(6),
              sides[0],
              sides[1],
              sides[2],
              sides[3],
              marks);
      return all(any, marks);
    });
  }

  @Test
  void totallingRows() {
    rows((form, random) -> {
      int rows = random.nextInt(600);
      var totals = new long[4];
      form.total(longs(random), random.nextInt(70), rows, cut(longs(random), rows), totals);
      return all(totals);
    });
  }

  @Test
  void steppingPastLines() {
    rows((form, random) -> {
      int rows = random.nextInt(300);
      int[] offsets = ints(random);
      form.stepPast(
          ints(random), rows, ints(random), 4 * random.nextInt(4), random.nextInt(99), offsets);
      return all(Arrays.copyOf(offsets, rows));
    });
  }

  @Test
  void settingAside() {
    rows((form, random) -> {
      int left = 32 * random.nextInt(3);
      int right = left == 64 ? 0 : 32;
      long[] keys = Arrays.stream(longs(random)).map(key -> key >> 2).toArray();
      int[] rows = ints(random);
      long pivot = keys[0] << left >> right;
      var laterKeys = new long[ROOM];
      var laterRows = new int[ROOM];
      int middle = random.nextInt(100);
      int end = middle + random.nextInt(100);
      int later = form.setAside(keys, rows, 0, middle, left, right, pivot, laterKeys, laterRows, 0);
      later =
          form.setAside(keys, rows, middle, end, left, right, pivot, laterKeys, laterRows, later);
      return all(
          Arrays.copyOf(keys, end - later),
          Arrays.copyOf(rows, end - later),
          Arrays.copyOf(laterKeys, later),
          Arrays.copyOf(laterRows, later));
    });
  }

  private static int[] positions(SplittableRandom random) {
    return random.ints(ROOM, -100, 100).toArray();
  }

  @Test
  void keepingARing() {
    regions((form, random) -> {
      long[] mask = longs(random);
      long[] doubtful = longs(random);
      form.keepInRing(
          positions(random),
          positions(random),
          random.nextInt(9),
          3,
          -7,
          positions(random),
          floats(random, 24, 2),
          random.nextInt(9),
          random.nextBoolean(),
          mask,
          doubtful);
      return all(mask, doubtful);
    });
  }

  @Test
  void keepingACorridor() {
    regions((form, random) -> {
      long[] mask = longs(random);
      long[] doubtful = longs(random);
      int count = random.nextInt(9);
      float[] chords = floats(random, RegionKernels.CHORD_TERMS * count, 1.5f);
      float[] frame = {0.01f, 0.6f, 0.8f};
      form.keepNearChords(
          positions(random),
          positions(random),
          random.nextInt(9),
          3,
          -7,
          frame,
          chords,
          count,
          Float.floatToRawIntBits(1),
          Float.floatToRawIntBits(1.5f),
          mask,
          doubtful);
      return all(mask, doubtful);
    });
  }
}
