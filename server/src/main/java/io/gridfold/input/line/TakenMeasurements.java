package io.gridfold.input.line;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.input.row.Batches;
import io.gridfold.input.row.InputOptions;
import io.gridfold.reading.Measurements;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds one input's lines to its dataset's {@link Measurements}, and notes those that it has had as
 * the batches' quantity. An input for a new dataset may have only one. One thread uses it.
 */
final class TakenMeasurements {
  private final InputOptions options;
  private final Batches batches;
  private final int share;
  private final List<String> names = new ArrayList<>();

  /** The latest that was taken, which the next line mostly has too. */
  private String latest = "";

  /** How plain lines have spelt those names. */
  private final List<byte[]> spellings = new ArrayList<>();

  TakenMeasurements(InputOptions options, Batches batches, int share) {
    this.share = share;
    this.options = options;
    this.batches = batches;
  }

  /** What is wrong with that of a line which is otherwise good, if anything. */
  @Nullable String fault(String measurement) {
    if (measurement.equals(latest)) {
      return null;
    }
    String name = Measurements.nameOf(measurement);
    if (tookTooManyToList() || names.contains(name)) {
      return null;
    }
    Measurements known = options.measurements;
    if (known == null && !names.isEmpty()) {
      known = Measurements.declaring(names);
    }
    if (known == null || known.take(name) || (known.mayBeOffered() && names.isEmpty())) {
      return null;
    }
    return known.fault(options.dataset, name);
  }

  /** Takes one that has no fault. */
  void take(String measurement) {
    if (measurement.equals(latest)) {
      return;
    }
    latest = measurement;
    String name = Measurements.nameOf(measurement);
    if (!tookTooManyToList() && !names.contains(name)) {
      names.add(name);
      batches.setQuantity(share, tookTooManyToList() ? Measurements.ANY : String.join(",", names));
    }
  }

  /** Without a declaration, nothing says which of two measurements is the stray one. */
  boolean areDeclared() {
    return options.measurements != null && options.measurements.areDeclared();
  }

  /** Whether {@link #take} has taken the measurement that a plain line has here. */
  boolean has(byte[] text, int from, int until) {
    for (byte[] spelling : spellings) {
      if (Arrays.equals(spelling, 0, spelling.length, text, from, until)) {
        return true;
      }
    }
    // Each backslash in a plain name is an escape.
    String name = new String(text, from, until - from, UTF_8).replace("\\", "");
    if (name.indexOf('\ufffd') >= 0
        || !(tookTooManyToList() || names.contains(Measurements.nameOf(name)))) {
      return false;
    }
    if (spellings.size() < Measurements.MOST) {
      spellings.add(Arrays.copyOfRange(text, from, until));
    }
    return true;
  }

  /** Only a dataset that takes any gets so far. */
  private boolean tookTooManyToList() {
    return names.size() > Measurements.MOST;
  }
}
