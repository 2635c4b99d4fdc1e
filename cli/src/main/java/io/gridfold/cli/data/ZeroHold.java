package io.gridfold.cli.data;

import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import java.util.ArrayList;
import java.util.List;

/**
 * Holds an import's rows back while {@code missing=zero} has supplied all of some dataset's values.
 * With a wrong name those would all be 0, and no later import could correct them. Thread-safe.
 */
final class ZeroHold implements ImportRun.Sink {
  private static final int MOST_READINGS = 1_000_000;

  private record Held(Parsed batch, boolean stored) {}

  private final ValueCounts values;
  private final ImportRun.Sink sink;
  private final List<Held> held = new ArrayList<>();
  private long heldReadings;

  /** The counts must include each batch before it comes here. */
  ZeroHold(ValueCounts values, ImportRun.Sink sink) {
    this.values = values;
    this.sink = sink;
  }

  @Override
  public void accept(Parsed batch, boolean stored) {
    for (Held one : release(new Held(batch, stored))) {
      sink.accept(one.batch, one.stored);
    }
  }

  private synchronized List<Held> release(Held next) {
    held.add(next);
    if (values.fault().isEmpty()) {
      List<Held> all = List.copyOf(held);
      held.clear();
      return all;
    }
    heldReadings += next.batch.readings();
    if (heldReadings > MOST_READINGS) {
      throw new BadInputException(
          "in the first " + Progress.count(MOST_READINGS, "reading") + ", " + values.fault());
    }
    return List.of();
  }
}
