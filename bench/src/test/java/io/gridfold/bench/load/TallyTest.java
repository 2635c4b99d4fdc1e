package io.gridfold.bench.load;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class TallyTest {
  /** Some of these sizes fill a hash table, which then grows at the next look-up. */
  @Test
  void everyLatencySurvivesMergingHoweverManyThereAre() {
    var part = new Tally();
    for (int names = 1; names <= 50; names++) {
      part.time(names * 1_000_000L, "name " + names);
      var all = new Tally();
      all.absorb(part.encode());
      assertEquals(names, all.spreads().size());
      all.absorb(part.encode());
      assertEquals(2, all.spread("name " + names).count());
      assertEquals(names, all.spread("name " + names).maxMs(), names * 0.01);
    }
  }
}
