package io.gridfold.chaos.history;

import static java.util.stream.Collectors.joining;

import io.gridfold.chaos.fleet.Tags;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A filter on tags.
 *
 * @param arc null if any heading will do
 * @param kinds empty if any kind will do
 */
public record Where(@Nullable Arc arc, List<Integer> kinds) {
  /** It runs clockwise, and holds its start but not its end. */
  public record Arc(int from, int to) {
    boolean holds(int heading) {
      return heading != Tags.NULL
          && (from < to ? heading >= from && heading < to : heading >= from || heading < to);
    }
  }

  boolean keeps(Tags tags) {
    return (arc == null || arc.holds(tags.heading()))
        && (kinds.isEmpty() || kinds.contains(tags.kind()));
  }

  /** As the parameter {@code where} takes it. */
  public String text() {
    var terms = new ArrayList<String>();
    if (arc != null) {
      terms.add("heading:" + arc.from + ".." + arc.to);
    }
    if (!kinds.isEmpty()) {
      terms.add(
          kinds.stream()
              .map(kind -> kind == Tags.NULL ? "null" : Tags.KINDS.get(kind))
              .collect(joining("|", "kind:", "")));
    }
    return String.join(",", terms);
  }
}
