package io.gridfold.chaos.check;

import static io.gridfold.chaos.history.Mechanism.HOT_TILES;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.chaos.check.Coverage.Rise;
import io.gridfold.chaos.history.Event;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CoverageTest {
  @Test
  void countsBeginWithTheRunAndGoOnThroughRestarts() {
    List<Event> events =
        List.of(
            sample(1, "a", 100, 7),
            new Event.Counters(1_000_000, "b", 100, Map.of()),
            sample(2, "a", 100, 9),
            sample(3, "a", 100, 9),
            sample(4, "b", 100, 1),
            sample(5, "a", 200, 9));
    assertEquals(
        Map.of(HOT_TILES, List.of(new Rise(2, 2), new Rise(4, 1), new Rise(5, 9))),
        Coverage.rises(events));
  }

  private static Event sample(long second, String node, long startedMs, long count) {
    return new Event.Counters(second * 1_000_000, node, startedMs, Map.of(HOT_TILES, count));
  }
}
