package io.gridfold.reading;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.NotEmpty;

class TotalsTest {
  @Property
  void partialsAddUpExactlyPastSixtyFourBits(@ForAll @NotEmpty List<Long> values) {
    var halves = List.of(new Totals(3), new Totals(3));
    for (int i = 0; i < values.size(); i++) {
      halves.get(i % 2).add(1, values.get(i));
    }
    var whole = new Totals(3);
    halves.forEach(half -> whole.addPacked(half.pack()));
    assertEquals(
        values.stream().map(BigInteger::valueOf).reduce(BigInteger.ZERO, BigInteger::add),
        whole.sumE6(1));
    assertEquals(
        List.of(0L, (long) values.size(), 0L),
        List.of(whole.count(0), whole.count(1), whole.count(2)));
    assertEquals(Collections.min(values), whole.minE6(1));
    assertEquals(Collections.max(values), whole.maxE6(1));
  }

  @Example
  void countsPassThirtyTwoBits() {
    var part = new Totals(1);
    part.add(0, Integer.MAX_VALUE, 0, Integer.MAX_VALUE, 1, 1);
    part.add(0, 1);
    assertEquals(1L << 31, part.count(0));

    var whole = new Totals(1);
    whole.addPacked(part.pack());
    whole.add(0, part, 0);
    whole.addPacked(whole.pack());
    assertEquals(1L << 33, whole.count(0));
    assertEquals(BigInteger.TWO.pow(33), whole.sumE6(0));
  }
}
