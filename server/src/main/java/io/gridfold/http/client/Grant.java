package io.gridfold.http.client;

import io.gridfold.api.Service;
import io.gridfold.http.text.Area;
import io.gridfold.http.text.HttpError;
import io.gridfold.region.Extent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a token's line says beside its right: whose it is, and how far and how often it reaches.
 *
 * @param datasets null for all
 * @param area null for everywhere
 * @param rate requests a second on each node, or 0 for any number
 */
public record Grant(
    @Nullable String name, @Nullable Set<String> datasets, @Nullable Area area, int rate) {
  public static final Grant UNLIMITED = new Grant(null, null, null, 0);

  private static final List<String> OPTIONS = List.of("name", "datasets", "area", "rate");
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");
  private static final Pattern RATE = Pattern.compile("([1-9][0-9]{0,5}|1000000)/s");

  /** Reads words such as {@code rate=200/s}. An error never repeats one, which may be a token. */
  static Grant parse(List<String> words) {
    var options = new HashMap<String, String>();
    for (String word : words) {
      String[] parts = word.split("=", 2);
      require(
          parts.length == 2 && OPTIONS.contains(parts[0]),
          "only name=, datasets=, area= and rate= may follow the token, with no space inside each");
      require(options.put(parts[0], parts[1]) == null, parts[0] + "= is given twice");
    }
    return new Grant(name(options), datasets(options), area(options), rate(options));
  }

  private static @Nullable String name(Map<String, String> options) {
    String name = options.get("name");
    require(
        name == null || NAME.matcher(name).matches(),
        "name= takes 1 to 64 letters, digits, '_', '.' and '-'");
    return name;
  }

  private static @Nullable Set<String> datasets(Map<String, String> options) {
    if (!(options.get("datasets") instanceof String list)) {
      return null;
    }
    var names = new TreeSet<>(List.of(list.split(",", -1)));
    require(
        names.stream().allMatch(Service.DATASET_NAME.asMatchPredicate()),
        "datasets= takes the names of datasets, with commas between them");
    return Collections.unmodifiableSet(names);
  }

  /** Stricter than a query's box, where a slip such as swapped corners gives most of the world. */
  private static @Nullable Area area(Map<String, String> options) {
    if (!(options.get("area") instanceof String text)) {
      return null;
    }
    String form =
        "area= takes west,south,east,north in degrees. It may go past 180 only if it is at most"
            + " 180 degrees wide";
    Area area;
    try {
      area = Area.parse(text);
    } catch (HttpError _) {
      throw new IllegalArgumentException(form);
    }
    String[] edges = text.split(",", -1);
    double west = Double.parseDouble(edges[0]);
    double east = Double.parseDouble(edges[2]);
    require(
        (-180 <= west && west <= east && east <= 180)
            || (area.crosses()
                && area.eastE7() - area.westE7() <= Extent.HALF_TURN
                && Math.max(Math.abs(west), Math.abs(east)) < 360),
        form);
    return area;
  }

  private static int rate(Map<String, String> options) {
    if (!(options.get("rate") instanceof String text)) {
      return 0;
    }
    var parts = RATE.matcher(text);
    require(parts.matches(), "rate= takes a whole number from 1 to 1000000 and /s, as in 200/s");
    return Integer.parseInt(parts.group(1));
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }

  boolean hasScope() {
    return datasets != null || area != null;
  }

  public boolean covers(String dataset) {
    return datasets == null || datasets.contains(dataset);
  }

  /** The options, in one spelling. */
  @Override
  public String toString() {
    var words = new ArrayList<String>();
    if (name != null) {
      words.add("name=" + name);
    }
    if (datasets != null) {
      words.add("datasets=" + String.join(",", datasets));
    }
    if (area != null) {
      words.add("area=" + String.join(",", area.edges()));
    }
    if (rate > 0) {
      words.add("rate=" + rate + "/s");
    }
    return String.join(" ", words);
  }
}
