package io.gridfold.http.query;

import static io.gridfold.http.TestNode.SPEED;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.http.TestNode;
import io.gridfold.http.text.Parameters;
import io.gridfold.http.text.QueryTimes;
import io.gridfold.http.text.SlidingWindow;
import io.gridfold.http.text.TimeRange;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class CalendarTest {
  private static final ZoneId BERLIN = ZoneId.of("Europe/Berlin");

  /** A reading every hour, over the three Berlin days around a change of the clocks. */
  private static TestNode hourly(String firstTime, int hours) {
    var node = new TestNode();
    node.write(
            IntStream.range(0, hours)
                .mapToObj(hour -> Instant.parse(firstTime).plus(Duration.ofHours(hour)))
                .map(time -> "a," + time + ",52.5,13.4,1\n")
                .collect(Collectors.joining()))
        .ok();
    return node;
  }

  private static List<Integer> counts(TestNode node, String query) {
    var windows = node.get(SPEED + "/aggregate?" + query).ok().get("windows");
    return windows.valueStream().map(window -> window.get("count").asInt()).toList();
  }

  @Test
  void aLocalDayHas23To25Hours() {
    try (var node = hourly("2025-10-24T22:15:00Z", 73)) {
      String range = "from=2025-10-25T00:00:00%2B02:00&to=2025-10-28T00:00:00%2B01:00";
      assertEquals(List.of(24, 24, 24, 1), counts(node, range + "&step=1d"));
      assertEquals(List.of(24, 25, 24), counts(node, range + "&step=1d&tz=Europe/Berlin"));
      assertEquals(List.of(24, 24, 24, 1), counts(node, range + "&step=24h&tz=Europe/Berlin"));
      assertEquals(List.of(49, 49), counts(node, range + "&window=2d&step=1d&tz=Europe/Berlin"));
      assertEquals(List.of(1, 1, 1), counts(node, range + "&window=1h&step=1d&tz=Europe/Berlin"));
      assertEquals(List.of(73), counts(node, range + "&step=1w&tz=Europe/Berlin"));

      String day = "from=2025-10-26&to=2025-10-27T00:00&tz=Europe/Berlin";
      assertEquals(List.of(25), counts(node, day));
      assertEquals(25, node.get(SPEED + "/grid?" + day).ok().at("/cells/0/count").asInt());
      assertEquals(1 + 25, node.get(SPEED + "/readings?" + day).text().lines().count());
    }
    try (var node = hourly("2025-03-28T23:15:00Z", 71)) {
      String days = "from=2025-03-29&to=2025-04-01&step=1d&tz=Europe/Berlin";
      assertEquals(List.of(24, 23, 24), counts(node, days));
    }
  }

  @Test
  void whatCouldMeanTwoTimesIsRefused() {
    try (var node = hourly("2025-10-24T22:15:00Z", 1)) {
      String path = SPEED + "/aggregate?";
      node.get(path + "tz=Berlin").refused(400, "not a time zone");
      node.get(path + "from=now/w").refused(400, "/s, /m, /h or /d");
      node.get(path + "from=2025-10-26").refused(400, "RFC 3339");
      node.get(path + "from=2025-02-30&tz=UTC").refused(400, "RFC 3339");
      node.get(path + "from=2025-10-26T02:30&tz=Europe/Berlin").refused(400, "Europe/Berlin");
      node.get(path + "from=now-1w-").refused(400, "with a unit");
      node.get(path + "from=now" + "-400000w".repeat(500)).refused(400, "years 0 to 9999");
      node.get(path + "from=0&to=now&step=1d&tz=UTC").refused(400, "10000 windows");
    }
  }

  private static String at(String now, String text, ZoneId zone) {
    long nowMillis = Instant.parse(now).toEpochMilli();
    return Instant.ofEpochMilli(QueryTimes.instant("from", text, nowMillis, zone)).toString();
  }

  @Test
  void theEndOfADayLiesAfterItsLastMillisecond() {
    String now = "2027-01-05T00:00:00Z";
    assertEquals("2026-01-06T00:00:00Z", at(now, "2026-01-05T23:59:59.999999Z", null));
    assertEquals("2026-01-05T23:00:00Z", at(now, "2026-01-05T23:59:59.999999999", BERLIN));
    assertEquals("2026-01-05T00:00:00Z", at(now, "2026-01-05T23:59:59.999999Z/d", null));
    assertEquals("2026-01-05T23:59:59.999Z", at(now, "2026-01-05T23:59:59.999Z", null));
    assertEquals("9999-12-31T23:59:59.999Z", at(now, "9999-12-31T23:59:59.999999Z", null));
  }

  @ParameterizedTest
  @CsvSource({
    "2026-01-05T08:00:00.1230001Z, 1",
    "2026-01-05T09:00:00.123456%2B01:00, 1",
    "1767600000123.5, 1",
    "2026-01-05T08:00:00.123000Z, 0",
    "1767600000123.000, 0",
    "2026-01-05T08:00:00.1229Z, 0"
  })
  void aFineBoundPartsTheStoredTimesExactly(String bound, int before) {
    try (var node = hourly("2026-01-05T08:00:00.123Z", 1)) {
      assertEquals(List.of(before), counts(node, "to=" + bound));
      assertEquals(List.of(1 - before), counts(node, "from=" + bound));
    }
  }

  @Test
  void relativeTimesCountTheZonesDays() {
    String lateOnTheLongDay = "2025-10-26T22:30:00Z";
    assertEquals("2025-10-19T22:20:00Z", at(lateOnTheLongDay, "now-1w-10m", null));
    assertEquals("2025-10-19T21:20:00Z", at(lateOnTheLongDay, "now-1w-10m", BERLIN));
    assertEquals("2025-10-25T22:00:00Z", at(lateOnTheLongDay, "now/d", BERLIN));
    assertEquals("2025-10-24T22:00:00Z", at(lateOnTheLongDay, "now-1d/d", BERLIN));
    assertEquals("2025-10-26T01:00:00Z", at("2025-10-26T01:30:00Z", "now/h", BERLIN));
    assertEquals(
        "2025-10-26T21:30:00Z", at("2025-10-26T22:10:00Z", "now/h", ZoneId.of("Asia/Kolkata")));

    var watch =
        SlidingWindow.parse(new Parameters("", Map.of("window", "1d", "tz", "Europe/Berlin")));
    TimeRange trailing = watch.trailing(Instant.parse(lateOnTheLongDay).toEpochMilli());
    assertEquals(Duration.ofHours(25).toMillis(), trailing.toMillis() - trailing.fromMillis());
  }

  /** Some zones skip or repeat midnight, and Samoa skipped a day in 2011. */
  @Test
  void dailyWindowsAreTheCalendarsDaysInEveryZone() {
    for (String id : ZoneId.getAvailableZoneIds()) {
      ZoneId zone = ZoneId.of(id);
      var change = zone.getRules().nextTransition(Instant.parse("2011-06-01T00:00:00Z"));
      LocalDate first =
          change == null ? LocalDate.of(2011, 6, 1) : change.getDateTimeAfter().toLocalDate();
      var query =
          Map.of("from", "" + first, "to", "" + first.plusDays(500), "step", "1d", "tz", id);
      List<TimeRange> days = Windows.parse(new Parameters("", query), 0).ranges();
      assertEquals(500, days.size(), id);
      for (int k = 0; k < days.size(); k++) {
        assertEquals(
            new TimeRange(
                1000 * first.plusDays(k).atStartOfDay(zone).toEpochSecond(),
                1000 * first.plusDays(k + 1).atStartOfDay(zone).toEpochSecond()),
            days.get(k),
            id);
      }
    }
  }

  /** Around a change of the clocks, a later local day may end before an earlier one. */
  @Test
  void aLocalDayIsTheSameWhereverItsSeriesBegan() {
    for (String day : List.of("2025-03-29", "2025-10-25")) {
      try (var node = hourly(day + "T00:10:00Z", 96)) {
        String path =
            SPEED
                + "/aggregate?window=1d&step=20m&tz=Europe/Berlin&to="
                + LocalDate.parse(day).plusDays(2)
                + "T06:00&from=";
        for (JsonNode window : node.get(path + day).ok().get("windows")) {
          String from = window.get("from").asString();
          String to = window.get("to").asString();
          assertEquals(
              Instant.parse(from)
                  .atZone(BERLIN)
                  .toLocalDateTime()
                  .plusDays(1)
                  .atZone(BERLIN)
                  .toInstant(),
              Instant.parse(to));
          assertEquals(
              node.get(SPEED + "/aggregate?from=" + from + "&to=" + to).ok().at("/windows/0"),
              window);
        }
      }
    }
  }

  @Test
  void aDayThatWasSkippedHasAnEmptyWindow() {
    try (var node = hourly("2011-12-29T00:10:00Z", 96)) {
      String query = "from=2011-12-29&to=2012-01-01&window=1h&step=1d&tz=Pacific/Apia";
      assertEquals(List.of(1, 0, 1), counts(node, query));
    }
  }

  @Test
  void aHeatMapsZoneIsCheckedBesideAWindowToo() {
    try (var node = hourly("2025-10-24T22:15:00Z", 1)) {
      node.get(SPEED + "/pieces?level=12&pieces=0_0&window=1h&tz=Berlin")
          .refused(400, "not a time zone");
    }
  }
}
