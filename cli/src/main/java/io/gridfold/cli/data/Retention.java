package io.gridfold.cli.data;

import io.gridfold.client.Gridfold;
import io.gridfold.client.Query;
import io.gridfold.input.text.Times;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * How long a dataset keeps its readings.
 *
 * @param millis 0 keeps everything
 */
public record Retention(long millis) {
  public static final Retention FOREVER = new Retention(0);

  private static final Pattern AGE = Pattern.compile("([0-9]{1,11})([a-z]+)");
  private static final List<Map.Entry<String, String>> UNIT_NAMES =
      List.of(
          Map.entry("d", "day"),
          Map.entry("h", "hour"),
          Map.entry("m", "minute"),
          Map.entry("s", "second"));

  /** Letter case counts, since a capital M would mean months. */
  public static Retention parse(String age) {
    if (age.toLowerCase(Locale.ROOT).equals("forever")) {
      return FOREVER;
    }
    var parts = AGE.matcher(age);
    Long unit = parts.matches() ? Times.UNIT_MILLIS.get(parts.group(2)) : null;
    if (unit == null
        || Long.parseLong(parts.group(1)) == 0
        || Long.parseLong(parts.group(1)) > Long.MAX_VALUE / unit) {
      throw new IllegalArgumentException(
          "an age is 'forever', or a number above 0 with w (weeks), d (days), h, m (minutes), s or ms, such as"
              + " 180d, but got '"
              + age
              + "'");
    }
    return new Retention(Long.parseLong(parts.group(1)) * unit);
  }

  /** Every dataset of the cluster, by name. */
  public static Map<String, Retention> ofAll(Gridfold client) {
    return Listing.of(client).retentions();
  }

  /** The request that gives the dataset this retention. See {@link Gridfold#prepare}. */
  public Supplier<JsonNode> prepareFor(Gridfold client, String dataset) {
    String body = "{\"retention\": " + (isForever() ? "null" : "\"" + millis + "ms\"") + "}";
    return client.prepare("PUT", Query.of(dataset).path("retention"), body);
  }

  public boolean isForever() {
    return millis == 0;
  }

  /** In words, to follow "for": "6 minutes", or "ever". */
  @Override
  public String toString() {
    if (isForever()) {
      return "ever";
    }
    for (var name : UNIT_NAMES) {
      long unit = Objects.requireNonNull(Times.UNIT_MILLIS.get(name.getKey()));
      if (millis % unit == 0) {
        return Progress.count(millis / unit, name.getValue());
      }
    }
    return Progress.count(millis, "millisecond");
  }
}
