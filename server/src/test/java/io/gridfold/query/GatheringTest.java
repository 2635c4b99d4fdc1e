package io.gridfold.query;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GatheringTest {
  private static final int TEST_SECONDS = 20;

  private final Gathering gathering = new Gathering(0);

  @ParameterizedTest
  @CsvSource({"667, 300", "2667, 300", "13333, 1000"})
  void queriesThatKeepComingShareRounds(int rate, int mostRounds) {
    var random = new Random(1);
    int rounds = 0;
    for (long next = 0; next < TEST_SECONDS * SECONDS; rounds++) {
      long wait = gathering.waitNanos(next);
      assertTrue(wait <= Gathering.MOST_GAP_NANOS);
      long askedAt = next + wait;
      long last = next;
      int queries = 0;
      for (; next <= askedAt; queries++) {
        last = next;
        next += 1 + (long) (random.nextExponential() * SECONDS / rate);
      }
      if (wait > 0) {
        gathering.onWaited(queries, last);
      }
    }
    assertTrue(rounds / TEST_SECONDS <= mostRounds, rounds / TEST_SECONDS + " rounds a second");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 8})
  void clientsThatAwaitTheirAnswersAreHardlySlowed(int clients) {
    long waited = 0;
    for (long now = 0; now < TEST_SECONDS * SECONDS; now += 500_000) {
      long wait = gathering.waitNanos(now);
      if (wait > 0) {
        gathering.onWaited(clients, now + 100_000L * (clients - 1));
      }
      waited += wait;
      now += wait;
    }
    assertTrue(waited < TEST_SECONDS * SECONDS / 40, waited + " ns");
  }
}
