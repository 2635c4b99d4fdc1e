package io.gridfold.peer;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private final RetryBudget budget = new RetryBudget(0);

  @Test
  void afterABurstRetriesAreATenthOfTheFirstTries() {
    budget.onFirstTries(1_000_000, 0);
    assertEquals(RetryBudget.MOST, takeAll(0));
    budget.onFirstTries(1_000, 0);
    assertEquals(100, takeAll(0));
  }

  @Test
  void timeAloneAllowsAFew() {
    takeAll(0);
    assertEquals(20, takeAll(SECONDS));
    assertEquals(RetryBudget.MOST, takeAll(1_000 * SECONDS));
  }

  private int takeAll(long nowNanos) {
    int taken = 0;
    while (budget.take(nowNanos)) {
      taken++;
    }
    return taken;
  }
}
