package io.gridfold.bench.run;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SearchTest {
  private static double highest(double capacity) {
    var search = new Search(2_000, 125);
    double best = 0;
    while (!search.done()) {
      double rate = search.rate();
      best = rate <= capacity ? rate : best;
      search.record(rate, rate <= capacity);
    }
    return best;
  }

  @ParameterizedTest
  @ValueSource(doubles = {300, 2_000, 13_579, 100_000})
  void endsWithinATwentiethOfTheCapacity(double capacity) {
    double best = highest(capacity);
    assertTrue(best <= capacity && best * 1.05 >= capacity, "found " + best);
  }

  @Test
  void givesUpWhenNothingPasses() {
    assertEquals(0, highest(0));
  }
}
