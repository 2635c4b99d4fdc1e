package io.gridfold.intake.gateway;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.admission.Flow.Urgency;
import io.gridfold.reading.RowsBuilder;
import org.junit.jupiter.api.Test;

class FeedFrontsTest {
  private static final long START_MILLIS = 1_800_000_000_000L;

  private final FeedFronts fronts = new FeedFronts();
  private long seconds;

  @Test
  void aFeedThatIsBehindAsAWholeIsLiveAndWhatItSendsAgainIsNot() {
    for (; seconds < 20; seconds++) {
      assertEquals(Urgency.LIVE, write("d", 60));
      assertEquals(Urgency.LIVE, write("d", 63));
      assertEquals(Urgency.DELAYED, write("d", 70));
      assertEquals(Urgency.LIVE, write("other", 70));
    }
  }

  @Test
  void aFrontThatNoWriteReachesIsForgotten() {
    assertEquals(Urgency.LIVE, write("d", 0));
    seconds += 4;
    assertEquals(Urgency.DELAYED, write("d", 60));
    seconds += 2;
    assertEquals(Urgency.LIVE, write("d", 60));
  }

  @Test
  void aSenderWhoseClockIsAheadDelaysNoOther() {
    assertEquals(Urgency.LIVE, write("d", -3_600));
    assertEquals(Urgency.LIVE, write("d", 1));
  }

  private Urgency write(String dataset, long secondsOld) {
    long nowMillis = START_MILLIS + 1_000 * seconds;
    var rows = new RowsBuilder(1);
    rows.add("car", nowMillis - 1_000 * secondsOld, 0, 0, 0);
    return fronts.flowOf(dataset, rows.build(), nowMillis, seconds * SECONDS).urgency();
  }
}
