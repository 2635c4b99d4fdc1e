package io.gridfold.reading;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigInteger;
import java.util.Collections;
import java.util.List;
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
}
