package io.gridfold.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridfold.bench.run.Phase;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PhaseConverterTest {
  private static List<List<Integer>> victims(String events) {
    var phases =
        Stream.of(events.split(" ", -1)).map(one -> new PhaseConverter().convert("1s:" + one));
    return Phase.victims(phases.toList(), 3);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "kill burst start; [[2], [], [2]]",
        "100:2:stop-0 pause-1 resume start-0; [[0], [1], [1], [0]]",
        "pause kill start; [[2], [2], [2]]",
        "kill-1 power-off start; [[1], [0, 2], [0, 1, 2]]"
      })
  void anEventStrikesItsNodeOrTheLastAndBringsBackAll(String events, String nodes) {
    assertEquals(nodes, victims(events).toString());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"start", "kill kill", "kill-3", "pause stop", "kill resume", "kill start-0"})
  void anEventThatCannotHappenIsRefused(String events) {
    assertThrows(IllegalArgumentException.class, () -> victims(events));
  }
}
