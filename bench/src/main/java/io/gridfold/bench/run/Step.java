package io.gridfold.bench.run;

import io.gridfold.bench.load.Queries;
import io.gridfold.bench.workload.Focus;
import io.gridfold.bench.workload.Query;
import java.time.Duration;
import java.util.function.UnaryOperator;

/**
 * A timed stretch at one load.
 *
 * @param readingsPerSecond the plan's rate, or more, which more cars make up
 * @param change what becomes of each query of the mix
 */
public record Step(
    String name,
    double queriesPerSecond,
    double readingsPerSecond,
    Event event,
    Kind kind,
    UnaryOperator<Query> change) {
  /** What a step is for. */
  public enum Kind {
    USUAL,
    /** No query is for a saved box. */
    NEW_BOXES,
    /** The queries turn to the storm's cities, and are timed from that moment. */
    STORM,
    /**
     * It only steers a search, so it gets one line, and of its answers only the cuts are checked.
     */
    ROUGH
  }

  public Step(String name, double queriesPerSecond, double readingsPerSecond, Event event) {
    this(name, queriesPerSecond, readingsPerSecond, event, Kind.USUAL, query -> query);
  }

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
    return new Step(name, rate, readingsPerSecond, event, kind, change);
  }

  Step fed(double rate) {
    return new Step(name, queriesPerSecond, rate, event, kind, change);
  }

  Step as(String otherName, Kind otherKind) {
    return new Step(otherName, queriesPerSecond, readingsPerSecond, event, otherKind, change);
  }

  Step during(Event other) {
    return new Step(name, queriesPerSecond, readingsPerSecond, other, kind, change);
  }

  Step focused(Focus focus) {
    return new Step(name, queriesPerSecond, readingsPerSecond, event, kind, focus::of);
  }
}
