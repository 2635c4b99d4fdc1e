package io.gridfold.input.row;

import static io.gridfold.input.text.BadInputException.quote;

import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Tags;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A dataset that an input goes to, as its reader knows it.
 *
 * @param measurements null if the input would create it, or has no lines
 */
public record Destination(String dataset, Tags tags, @Nullable Measurements measurements) {
  public static final int MOST = 16;

  /** The datasets of a list such as {@code speed,soc}, or throws {@link BadInputException}. */
  public static List<String> namesIn(String list) {
    if (list.indexOf(',') < 0) {
      return List.of(list);
    }
    List<String> names = List.of(list.split(",", -1));
    if (names.size() > MOST) {
      throw new BadInputException(
          "a write may name " + MOST + " datasets at most, but this names " + names.size());
    }
    if (names.contains("") || Set.copyOf(names).size() < names.size()) {
      throw new BadInputException("the list " + quote(list) + " has an empty or a repeated name");
    }
    return names;
  }

  /** A dataset of which nothing is known but its name. */
  public static Destination named(String dataset) {
    return new Destination(dataset, Tags.NONE, null);
  }

  /** The parameters of a write to one of a list alone that would give it the same readings. */
  static Map<String, String> parametersOf(
      int at, List<Destination> all, Map<String, String> given) {
    if (given.containsKey("constant")) {
      throw new BadInputException("constant= takes one dataset, and not a list");
    }
    List<String> values =
        given.get("value") instanceof String list
            ? List.of(list.split(",", -1))
            : all.stream().map(Destination::dataset).toList();
    if (values.size() != all.size()) {
      throw new BadInputException(
          "value= must list a name for each of the %d datasets, but lists %d"
              .formatted(all.size(), values.size()));
    }
    var own = new HashMap<>(given);
    own.put("value", values.get(at));
    own.putIfAbsent("missing", "skip");
    // A tag that no dataset has stays, and is refused.
    own.keySet()
        .removeIf(name ->
            !all.get(at).hasTagOf(name) && all.stream().anyMatch(one -> one.hasTagOf(name)));
    return own;
  }

  private boolean hasTagOf(String parameter) {
    return parameter.startsWith(InputOptions.TAG_PREFIX)
        && tags.indexOf(parameter.substring(InputOptions.TAG_PREFIX.length())) >= 0;
  }
}
