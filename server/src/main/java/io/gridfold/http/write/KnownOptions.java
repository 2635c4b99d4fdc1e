package io.gridfold.http.write;

import io.gridfold.input.row.Destination;
import io.gridfold.input.row.InputOptions;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The options of recent writes, since a feed's requests all have the same. Thread-safe. */
final class KnownOptions {
  private static final int SLOTS = 64;

  private record Known(
      Map<String, String> parameters, List<Destination> destinations, InputOptions options) {}

  private static final AtomicReferenceArray<@Nullable Known> KNOWN =
      new AtomicReferenceArray<>(SLOTS);

  private KnownOptions() {}

  /** As {@link InputOptions#ofRequest}. */
  static InputOptions of(Map<String, String> parameters, List<Destination> destinations) {
    int slot =
        Math.floorMod(destinations.getFirst().dataset().hashCode() + parameters.hashCode(), SLOTS);
    if (KNOWN.get(slot) instanceof Known known
        && known.parameters.equals(parameters)
        && known.destinations.equals(destinations)
        && haveSameTags(known.destinations, destinations)) {
      return known.options;
    }
    InputOptions options = InputOptions.ofRequest(parameters, destinations);
    KNOWN.set(slot, new Known(parameters, destinations, options));
    return options;
  }

  /** Equal tags of a later dataset with the same name are another object. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean haveSameTags(List<Destination> one, List<Destination> other) {
    for (int at = 0; at < one.size(); at++) {
      if (one.get(at).tags() != other.get(at).tags()) {
        return false;
      }
    }
    return true;
  }
}
