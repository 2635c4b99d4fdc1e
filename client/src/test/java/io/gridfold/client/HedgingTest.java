package io.gridfold.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HedgingTest {
  @Test
  void followsTheLatencyWithinItsBounds() {
    var delay =
        new HedgeDelay(Duration.ofMillis(50), Duration.ofMillis(150), new RetryBudget(() -> 0));
    assertEquals(50, millisAfter(delay, 2));
    assertEquals(90, millisAfter(delay, 30));
    assertEquals(150, millisAfter(delay, 4000));
    assertEquals(50, millisAfter(delay, 2));
  }

  @Test
  void nodesTakeTurnsAndAnAvoidedOneGoesLast() {
    List<URI> urls = Stream.of("a", "b", "c").map(URI::create).toList();
    var nodes = new Nodes(urls);
    nodes.avoid(urls.get(0));
    assertEquals("[b, c, a][c, b, a]", nodes.order().toString() + nodes.order());
  }

  @Test
  void secondAttemptsAreATenthOfTheCallsAndTenASecond() {
    var nanos = new AtomicLong();
    var budget = new RetryBudget(nanos::get);
    assertEquals(200, spendAll(budget));
    for (int call = 0; call < 505; call++) {
      budget.onCall();
    }
    assertEquals(50, spendAll(budget));
    nanos.set(Duration.ofSeconds(2).toNanos());
    assertEquals(20, spendAll(budget));
  }

  private static long spendAll(RetryBudget budget) {
    return Stream.generate(budget::spend).takeWhile(paid -> paid).count();
  }

  private static long millisAfter(HedgeDelay delay, long latencyMillis) {
    for (int call = 0; call < 100; call++) {
      delay.observe(latencyMillis * 1_000_000);
    }
    return Math.round(delay.nanos() / 1e6);
  }
}
