package io.gridfold.http.query;

import static io.gridfold.http.TestNode.SPEED;
import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.http.TestNode;
import io.gridfold.reading.Hours;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.node.ObjectNode;

/** A large node reads many hours in pieces, and must answer as a small one does. */
class LongWindowTest {
  private static final long MIDNIGHT = Instant.parse("2026-01-05T00:00:00Z").toEpochMilli();
  private static final String DAY = "&from=2026-01-05T00:10:00Z&to=2026-01-05T23:50:00Z";

  @AutoClose private final TestNode small = new TestNode();
  @AutoClose private final TestNode large = new TestNode(TestNode.LIMITS, 1 << 30);

  /** A reading on each whole hour, and one in the millisecond before it. */
  @BeforeEach
  void write() {
    String rows =
        IntStream.range(0, 50)
            .mapToObj(at ->
                "car-%d,%d,52,13,%d\n"
                    .formatted(
                        at % 3, MIDNIGHT + at / 2 * Hours.HOUR_MILLIS - at % 2, at * at % 31))
            .collect(joining());
    Stream.of(small, large).forEach(node -> node.write(rows).ok());
  }

  private List<Long> hoursAtWhichPartsEnd() {
    return large.service.lastParts.stream()
        .map(part -> Hours.hourOf(part.bounds().untilMillis() - MIDNIGHT))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "aggregate?percentiles=50,85",
        "aggregate?with=sensors&window=7h&step=100m",
        "sensors?order=avg"
      })
  void piecesOfWholeHoursGiveTheSameAnswer(String question) {
    String path = SPEED + "/" + question + DAY;
    assertEquals(
        ((ObjectNode) small.get(path).ok()).without("stats"),
        ((ObjectNode) large.get(path).ok()).without("stats"));
    assertEquals(1, small.service.lastParts.size());
    assertEquals(List.of(5L, 11L, 17L, 23L), hoursAtWhichPartsEnd());
  }

  @Test
  void aWindowWhoseRowsAreAllInOnePieceStaysWhole() {
    large
        .get(SPEED + "/aggregate?percentiles=50&from=2026-01-01T00:00:00Z&to=2026-01-06T00:00:00Z")
        .ok();
    assertEquals(List.of(24L), hoursAtWhichPartsEnd());
  }

  @Test
  void aSensorsDayHasEachOfItsReadingsOnce() {
    String path = SPEED + "/readings?bbox=12,51,14,53" + DAY;
    assertEquals(
        large.get(path).text().lines().sorted().toList(),
        large
            .get(path + "&sensor=car-0&sensor=car-1&sensor=car-2")
            .text()
            .lines()
            .sorted()
            .toList());
    assertEquals(1 + 46, large.get(path).text().lines().count());
  }
}
