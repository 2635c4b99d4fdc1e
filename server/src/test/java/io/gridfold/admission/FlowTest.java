package io.gridfold.admission;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.admission.Flow.Urgency;
import io.gridfold.reading.RowsBuilder;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class FlowTest {
  private static final long NOW = 1_800_000_000_000L;

  private static Urgency of(int count, IntToLongFunction secondsOld) {
    var rows = new RowsBuilder(count);
    for (int row = 0; row < count; row++) {
      rows.add("car", NOW - 1_000 * secondsOld.applyAsLong(row), 0, 0, 0);
    }
    return Urgency.ofAge(NOW - Flow.medianMillis(rows.build()));
  }

  @Test
  void stragglersLeaveAFeedLive() {
    assertEquals(Urgency.LIVE, of(1_000, row -> row % 4 == 0 ? 7_200 : 0));
    assertEquals(Urgency.LIVE, of(2, row -> 7_200L * row));
    assertEquals(Urgency.LIVE, of(1, _ -> 0));
  }

  @Test
  void aBacklogThatReachesThePresentIsNotLive() {
    assertEquals(Urgency.LATE, of(960, row -> row % 240 * 5L));
    assertEquals(Urgency.HISTORY, of(17_280, row -> 5L * row));
  }
}
