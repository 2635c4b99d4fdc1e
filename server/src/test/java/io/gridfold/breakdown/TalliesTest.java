package io.gridfold.breakdown;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.walk.Marks;
import io.gridfold.walk.ValueScale;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TalliesTest {
  @Property(tries = 300)
  void countsKeepTheirValuesWhileTheirRangeWidensAndTheirStepNarrows(@ForAll long seed) {
    var random = new Random(seed);
    long middle = random.nextBoolean() ? 0 : random.nextLong(-1L << 60, 1L << 60);
    long unit = random.nextBoolean() ? 1 : random.nextLong(1, 1L << 40);
    var counts = new ValueCounts();
    var expected = new HashMap<Long, Long>();
    for (int chunk = 0; chunk < 20; chunk++) {
      long base = middle + unit * 6 * random.nextInt(-50, 50) / (1 + random.nextInt(3));
      var scale = new ValueScale(base, unit * random.nextInt(1, 13), random.nextInt(8));
      int[] numbers = random.ints(200, 0, 1 << scale.bits()).toArray();
      long[] marks = Marks.create();
      marks[0] = -1;
      marks[2] = random.nextLong();
      if (counts.cover(scale, random.nextInt(4) == 0 && chunk > 0 ? 100 : 100_000)) {
        counts.add(scale, numbers, marks, numbers.length);
        for (int row = 0; row < numbers.length; row++) {
          if (Marks.has(marks, row)) {
            expected.merge(base + scale.stepE6() * numbers[row], 1L, Long::sum);
          }
        }
      }
    }
    var moved = new ValueTallies(ValueTallies.FEW_SLOTS);
    counts.moveTo(moved, 3);
    assertTrue(moved.size() > 0);
    assertEquals(expected.size(), moved.size());
    expected.forEach((value, count) -> assertEquals(count, moved.countOf(3, value)));
  }

  /** Sums pass 64 bits, and averages differ by less than a double shows. */
  @Property(tries = 300)
  void averagesOfManyHugeValuesAreOrderedExactly(@ForAll long seed) {
    var random = new Random(seed);
    long middle = random.nextBoolean() ? 0 : random.nextLong(-1L << 60, 1L << 60);
    var sums = new SensorSums(false);
    var exact = new ArrayList<Map.Entry<BigInteger, BigInteger>>();
    for (int sensor = random.nextInt(1, 40); sensor > 0; sensor--) {
      var own = new SensorSums(false);
      own.add(own.make(0, 0), middle);
      int doublings = random.nextInt(26, 28);
      for (int i = 0; i < doublings; i++) {
        own.merge(0, 0, own.words.clone(), 0);
      }
      long count = 1L << doublings;
      BigInteger sum = BigInteger.valueOf(middle).shiftLeft(doublings);
      for (int i = random.nextInt(4); i > 0; i--, count++) {
        long value = middle + random.nextInt(-1, 2);
        own.add(0, value);
        sum = sum.add(BigInteger.valueOf(value));
      }
      sums.merge(0, sensor, own.words, 0);
      exact.add(Map.entry(sum, BigInteger.valueOf(count)));
    }
    Comparator<Map.Entry<BigInteger, BigInteger>> byAverage =
        (a, b) -> a.getKey().multiply(b.getValue()).compareTo(b.getKey().multiply(a.getValue()));
    var sorted = exact.stream().sorted(byAverage).toList();
    for (int rank = 0; rank < exact.size(); rank++) {
      int found = new Averages(sums).at(rank);
      assertEquals(0, byAverage.compare(sorted.get(rank), exact.get(found)));
      assertEquals(exact.get(found).getKey(), SensorSums.sum(sums.words, sums.width * found));
    }
  }
}
