package io.gridfold.http.text;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimeSpanTest {
  /** Nuuk's clocks skipped the last hour of 29 March 2025, and Berlin's 02:00 on the next day. */
  @ParameterizedTest
  @CsvSource({
    "America/Nuuk, 2025-03-31T00:30:00Z, now-1d/d, 2025-03-29T02:00:00Z",
    "America/Nuuk, 2025-03-30T23:30:00Z, now-1d/d, 2025-03-29T02:00:00Z",
    "America/Nuuk, 2025-04-06T00:30:00Z, now-1w/d, 2025-03-29T02:00:00Z",
    "America/Nuuk, 2025-03-31T00:30:00Z, now-1d, 2025-03-30T00:30:00Z",
    "Europe/Berlin, 2025-03-31T00:30:00Z, now-1d, 2025-03-30T01:30:00Z"
  })
  void aDayBackIsOnTheDayBeforeThoughItsHourWasSkipped(
      ZoneId zone, Instant now, String text, Instant expected) {
    assertEquals(
        expected, Instant.ofEpochMilli(QueryTimes.instant("from", text, now.toEpochMilli(), zone)));
  }
}
