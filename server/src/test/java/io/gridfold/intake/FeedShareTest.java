package io.gridfold.intake;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.env.Tuning;
import io.gridfold.intake.Flow.Urgency;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedShareTest {
  @ParameterizedTest
  @CsvSource({
    "0.2, 0, true, false",
    "0.2, 0.1, true, true",
    "0.1, 0.9, true, false",
    "0.3, 0.7, false, false",
    "0.4, 0, false, true"
  })
  void buildsCountOnlyAgainstALargeFlowThatIsOverloaded(
      double rows, double builds, boolean overloaded, boolean slowed) {
    var budget = new WriteBudget(0, 100 * Tuning.MILLIS, WriteBudget.shareOf(rows, builds), false);
    assertEquals(slowed, budget.slows(Urgency.LIVE, overloaded, Tuning.standard(1L << 30)));
  }
}
