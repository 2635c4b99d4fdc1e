package io.gridfold.kernel;

import static io.gridfold.kernel.PackedKernels.COLUMN;
import static io.gridfold.kernel.PackedKernels.FIRST_FILTER;
import static io.gridfold.kernel.PackedKernels.FROM;
import static io.gridfold.kernel.PackedKernels.LEAST;
import static io.gridfold.kernel.PackedKernels.MORE;
import static io.gridfold.kernel.PackedKernels.MOST_ROWS;
import static io.gridfold.kernel.PackedKernels.NUMBERS;
import static io.gridfold.kernel.PackedKernels.SCAN_WORDS;
import static io.gridfold.kernel.PackedKernels.SECOND_FILTER;
import static io.gridfold.kernel.PackedKernels.TOTALS;
import static io.gridfold.kernel.PackedKernels.UNTIL;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.HashSet;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Packed columns give back their numbers, and both forms of each kernel give the same bits. */
class PackedKernelsTest {
  private static final int SEEDS = 600;
  private static final int ROWS = 320;

  private final Arena arena = Arena.ofConfined();
  private SplittableRandom random = new SplittableRandom(1);

  @AfterEach
  void free() {
    arena.close();
  }

  @Test
  void numbersOfEveryWidthComeBackHoweverTheyWereAppended() {
    for (int bits = 0; bits <= Long.SIZE; bits++) {
      long[] numbers = numbers(Packed.width(bits));
      long column = pack(numbers, Packed.width(bits));
      assertArrayEquals(
          numbers, LongStream.range(0, ROWS).map(row -> Packed.get(column, row)).toArray());
      assertEquals(numbers[27], Packed.get(Packed.from(column, 24), 3));
    }
  }

  @Test
  void theMostRowsOfTheGreatestNumbersDoNotOverflow() {
    long[] numbers = new long[MOST_ROWS];
    Arrays.fill(numbers, Integer.MAX_VALUE);
    long column = pack(numbers, Integer.SIZE);
    assertEquals(
        (long) MOST_ROWS * Integer.MAX_VALUE, new VectorPackedKernels().sum(column, 0, MOST_ROWS));
  }

  @Test
  void scansAgree() {
    agree(kernels -> {
      int bits = random.nextInt(Long.SIZE + 1);
      long[] scans = new long[4 * SCAN_WORDS];
      for (int at = 0; at < scans.length; at += SCAN_WORDS) {
        scans[at + NUMBERS] = values(bits);
        scans[at + FROM] = random.nextInt(ROWS);
        scans[at + UNTIL] = random.nextLong(scans[at + FROM], ROWS + 1);
        drawFilters(scans, at);
      }
      long[] totals = new long[TOTALS];
      kernels.scan(scans, random.nextInt(2), 4, 1 + random.nextInt(2), totals);
      return totals;
    });
  }

  @Test
  void siftedScansAgree() {
    agree(kernels -> {
      int bits = random.nextInt(random.nextBoolean() ? Short.SIZE : Integer.SIZE);
      long[] scans = new long[4 * SCAN_WORDS];
      for (int at = 0; at < scans.length; at += SCAN_WORDS) {
        scans[at + NUMBERS] = values(bits);
        scans[at + PackedKernels.TAGS] = values(random.nextInt(Character.SIZE + 1));
        scans[at + FROM] = random.nextInt(ROWS);
        scans[at + UNTIL] = random.nextLong(scans[at + FROM], ROWS + 1);
        drawFilters(scans, at);
      }
      var passing = new TagSet(edges(512), edges(random.nextBoolean() ? 4 : 128));
      int least = (int) random.nextLong(1L << bits) / 2;
      int most = (int) random.nextLong(least, 1L << bits);
      long[] totals = new long[TOTALS];
      kernels.sift(
          scans, random.nextInt(2), 4, random.nextInt(4) % 3, passing, least, most, totals);
      return totals;
    });
  }

  private int[] edges(int numbers) {
    return random.ints(random.nextInt(7), 0, numbers).sorted().distinct().toArray();
  }

  private void drawFilters(long[] scans, int at) {
    for (int filter : new int[] {at + FIRST_FILTER, at + SECOND_FILTER}) {
      int width = Packed.width(random.nextInt(Integer.SIZE + 1));
      scans[filter + COLUMN] = pack(numbers(width), width);
      scans[filter + LEAST] = random.nextLong(-2, 1L << width);
      scans[filter + MORE] = random.nextLong(1L << width);
    }
  }

  @Test
  void scansForARangeOfTheNumbersThemselvesAgree() {
    agree(kernels -> {
      int bits = random.nextInt(20);
      long[] scans = new long[2 * SCAN_WORDS];
      for (int at = 0; at < scans.length; at += SCAN_WORDS) {
        scans[at + NUMBERS] = values(bits);
        scans[at + FROM] = random.nextInt(ROWS);
        scans[at + UNTIL] = random.nextLong(scans[at + FROM], ROWS + 1);
        scans[at + FIRST_FILTER + COLUMN] = scans[at + NUMBERS];
        scans[at + FIRST_FILTER + LEAST] = random.nextLong(1L << bits);
        scans[at + FIRST_FILTER + MORE] =
            random.nextLong((1L << bits) - scans[at + FIRST_FILTER + LEAST]);
      }
      long[] totals = new long[TOTALS];
      kernels.scan(scans, 0, 2, 0, totals);
      return totals;
    });
  }

  @Test
  void totalsOfShortsAgree() {
    agree(kernels -> {
      int width = random.nextInt(PackedKernels.SHORT_WIDTH + 1);
      int rows = random.nextInt(Long.SIZE, ROWS + 1);
      short[] numbers = new short[ROWS];
      long[] totals = new long[TOTALS];
      kernels.unpack(values(width), rows, numbers);
      kernels.addMarked(
          numbers, width, random.nextInt(2), Math.ceilDiv(rows, Long.SIZE), marks(0, rows), totals);
      return totals;
    });
  }

  @Test
  void sumsAgree() {
    agree(kernels -> {
      long column = values(random.nextInt(Integer.SIZE));
      int rows = random.nextInt(Long.SIZE, ROWS);
      return new long[] {
        kernels.sum(column, random.nextInt(rows + 1), rows),
        kernels.sumMarked(column, rows - Long.SIZE, marks(0, rows), 1)
      };
    });
  }

  @Test
  void totalsOfMarkedRowsAgree() {
    agree(kernels -> {
      int from = Long.SIZE * random.nextInt(3);
      int until = random.nextInt(from, ROWS + 1);
      long[] totals = new long[TOTALS];
      kernels.addMarked(
          values(random.nextInt(Long.SIZE + 1)), from, until, marks(from, until), totals);
      return totals;
    });
  }

  @Test
  void marksAgree() {
    agree(kernels -> {
      int width = Packed.width(random.nextInt(Long.SIZE + 1));
      long[] numbers = numbers(width);
      long[] marks = marks(0, ROWS);
      kernels.markBelow(pack(numbers, width), random.nextInt(ROWS + 1), numbers[3], marks);
      return marks;
    });
  }

  @Test
  void keptTagsAgree() {
    agree(kernels -> {
      int rows = random.nextInt(ROWS + 1);
      short[] tags = new short[ROWS];
      long[] marks = marks(0, rows);
      kernels.unpack(values(random.nextInt(Character.SIZE + 1)), rows, tags);
      kernels.keepTagged(tags, rows, new TagSet(edges(512), edges(128)), marks);
      return marks;
    });
  }

  @Test
  void unpackedRowsAgree() {
    agree(kernels -> {
      int width = Packed.width(random.nextInt(Integer.SIZE + 1));
      int rows = random.nextInt(ROWS + 1);
      int[] into = new int[ROWS];
      kernels.unpack(pack(numbers(width), width), rows, random.nextInt(), into);
      return Arrays.stream(into, 0, rows).asLongStream().toArray();
    });
  }

  @Test
  void comparisonsOfBoundsAgree() {
    agree(kernels -> {
      int[] ends = random.ints(200, -2, 3).map(end -> end * (Integer.MAX_VALUE / 2)).toArray();
      int ranges = 16 * random.nextInt(1, 5);
      return new long[] {
        kernels.reaching(ends, 7, ranges, ends[0], ends[1]),
        kernels.within(ends, 7, ranges, ends[0], ends[1])
      };
    });
  }

  @Test
  void scansOfPartsAgree() {
    agree(kernels -> {
      int[] parts = {
        0, 0, 0, 3, random.nextInt(3, 99), random.nextInt(8), 100, 300, random.nextInt(8)
      };
      long[] totals = new long[TOTALS];
      kernels.scanParts(
          random.ints(ROWS, -5, 5).toArray(),
          random.ints(ROWS, -5, 5).toArray(),
          random.longs(ROWS, 0, 9).toArray(),
          numbers(Long.SIZE),
          parts,
          1,
          3,
          new long[] {-3, 2, -4, 1, 2, random.nextInt(9)},
          totals);
      return totals;
    });
  }

  private void agree(Function<PackedKernels, long[]> run) {
    var results = new HashSet<Integer>();
    for (int seed = 0; seed < SEEDS; seed++) {
      random = new SplittableRandom(seed);
      long[] expected = run.apply(new ScalarPackedKernels());
      random = new SplittableRandom(seed);
      assertArrayEquals(expected, run.apply(new VectorPackedKernels()), "seed " + seed);
      results.add(Arrays.hashCode(expected));
    }
    assertTrue(results.size() > SEEDS / 2, "the inputs gave only " + results.size() + " results");
  }

  private long[] numbers(int bits) {
    return random.longs(ROWS).map(number -> number & Packed.mask(bits)).toArray();
  }

  /** A column that may be added up. */
  private long values(int bits) {
    return pack(numbers(bits == Integer.SIZE ? bits - 1 : bits), Packed.width(bits));
  }

  private long[] marks(int from, int until) {
    long[] marks = new long[ROWS / Long.SIZE];
    for (int row = from; row < until; row++) {
      marks[row >>> 6] |= random.nextLong(2) << row;
    }
    return marks;
  }

  /** The memory around the numbers is not zero. */
  private long pack(long[] numbers, int width) {
    long bytes = Packed.bytes(numbers.length, width) + Kernels.VECTOR_BYTES;
    long column = Packed.column(arena.allocate(bytes).fill((byte) -1).address(), width);
    for (int from = 0, until; from < numbers.length; from = until) {
      until = Math.min(numbers.length, from + random.nextInt(40));
      Packed.append(column, from, numbers, from, until, 0);
    }
    return column;
  }
}
