package io.gridfold.bench.run;

import io.gridfold.bench.load.Queries;
import java.time.Duration;

/**
 * A timed stretch at one load.
 *
 * @param readingsPerSecond the plan's rate, or more, which more cars make up
 */
public record Step(String name, double queriesPerSecond, double readingsPerSecond, Event event) {
  /** What happens during a step, which lasts until it returns. */
  public interface Event {
    /** Gives a note for the report, or nothing. */
    String happen(Queries queries) throws Exception;

    static Event waiting(Duration duration) {
      return _ -> {
        Thread.sleep(duration);
        return "";
      };
    }
  }

  public Step at(double rate) {
    return new Step(name, rate, readingsPerSecond, event);
  }
}
