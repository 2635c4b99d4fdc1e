package io.gridfold.bench.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.bench.load.Tally;
import io.gridfold.bench.run.Timeline.Moment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SecondsTest {
  /**
   * Second n has 100 n queries. With q 2% of them are late, r refuses a write, and b has a backlog.
   */
  private static Seconds after(int fromSecond, String story) {
    var none = new Tally.Spread(0, 0, 0, 0, 0);
    List<Moment> moments =
        IntStream.rangeClosed(1, story.length())
            .mapToObj(n -> {
              char kind = story.charAt(n - 1);
              var queries = new Tally.Spread(100L * n, 1, 1, 1, 1);
              long good = (kind == 'q' ? 98L : 100L) * n;
              long refused = kind == 'r' ? 1 : 0;
              double oldest = kind == 'b' ? 2 : 0;
              return new Moment(
                  n, 1, 0, queries, none, none, good, 0, none, none, refused, oldest, Map.of());
            })
            .toList();
    return Seconds.between(
        moments, Duration.ofSeconds(fromSecond), Duration.ofSeconds(story.length()));
  }

  @ParameterizedTest
  @CsvSource({
    "0, ....., ''",
    "0, q.q.., level after 3 s",
    "2, qq..., ''",
    "1, bbbr., backlog gone after 2 s; level after 3 s",
    "0, ....q, NOT level",
    "0, ...bb, a backlog is left; NOT level"
  })
  void aPhaseIsLevelAfterItsLastBadSecond(int from, String story, String note) {
    assertEquals(note, after(from, story).note());
  }

  @ParameterizedTest
  @CsvSource({"....q...q, 250", ".....b...., 850", "...q...r, 0"})
  void aRampHoldsWhatFourLevelSecondsInARowHad(String story, int rate) {
    assertEquals("level at " + rate + " q/s for 4 s", after(0, story).mostHeld(1));
  }
}
