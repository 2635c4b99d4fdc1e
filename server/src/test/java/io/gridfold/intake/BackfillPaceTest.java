package io.gridfold.intake;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.Tuning;
import io.gridfold.intake.BackfillPace.Queries;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.time.Instant;
import java.time.InstantSource;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class BackfillPaceTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final Rows OLD = rows(NOW_MILLIS - 86_400_000, NOW_MILLIS - 86_400_000);

  private long nanos;
  private Queries queries = Queries.EASY;
  private final BackfillPace pace =
      new BackfillPace(
          () -> nanos, InstantSource.fixed(Instant.ofEpochMilli(NOW_MILLIS)), () -> queries);

  private static Rows rows(long firstMillis, long otherMillis) {
    var rows = new RowsBuilder(1_000).add("car", firstMillis, 0, 0, 0);
    while (rows.size() < 1_000) {
      rows.add("car", otherMillis, 0, 0, rows.size());
    }
    return rows.build();
  }

  /** Sends one request after another, and returns the rows that the last second let through. */
  private long rateAfter(int seconds) {
    long endNanos = nanos + seconds * Tuning.SECONDS;
    long rows = 0;
    while (nanos < endNanos) {
      nanos += pace.turnNanos(OLD).orElseThrow();
      rows += endNanos - nanos < Tuning.SECONDS ? OLD.size() : 0;
    }
    return rows;
  }

  @Test
  void thePaceFollowsTheQueriesAndNeverStops() {
    assertTrue(rateAfter(10) > 1_000_000);
    queries = Queries.CROWDED;
    assertEquals(30_000.0, (double) rateAfter(10), 2_000.0);
  }

  @Test
  void onlyOldRowsBesideQueriesWait() {
    OptionalLong turn = OptionalLong.of(0);
    for (int i = 0; i < 1_000; i++) {
      turn = pace.turnNanos(OLD);
    }
    assertEquals(OptionalLong.empty(), turn);
    assertEquals(OptionalLong.of(0), pace.turnNanos(rows(0, NOW_MILLIS)));
    queries = Queries.NONE;
    assertEquals(OptionalLong.of(0), pace.turnNanos(OLD));
  }
}
