package io.gridfold.reading;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * One of a dataset's {@link Tags}. A row has a <b>choice</b> for it: 0 for null, and otherwise one
 * more than the whole degrees, or than the name's place in the list.
 *
 * @param names empty for an angle
 */
public record Tag(String key, List<String> names) {
  public static final int DEGREES = 360;
  public static final int NULL = 0;
  public static final int MOST_CHARS = 64;

  private static final Pattern KEY = Pattern.compile("[A-Za-z][A-Za-z0-9_.-]{0,63}");
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}");
  private static final List<String> RESERVED =
      List.of("sensor", "time", "lat", "lon", "value", "null");

  /** Throws {@link IllegalArgumentException} at a name that cannot be used. */
  public Tag {
    names = List.copyOf(names);
    check(key, KEY, "the names of tags");
    var seen = new HashSet<String>();
    for (String name : names) {
      check(name, NAME, "the names in a tag's list");
      if (!seen.add(name)) {
        throw new IllegalArgumentException("the tag " + key + " lists " + name + " twice");
      }
    }
  }

  private static void check(String name, Pattern rule, String what) {
    if (!rule.matcher(name).matches()) {
      throw new IllegalArgumentException(what + " must match " + rule);
    }
    if (RESERVED.contains(name.toLowerCase(Locale.ROOT))) {
      throw new IllegalArgumentException(
          "neither a tag nor a name in its list may be "
              + name
              + ", since these are reserved: "
              + String.join(", ", RESERVED));
    }
  }

  public static Tag angle(String key) {
    return new Tag(key, List.of());
  }

  public boolean isAngle() {
    return names.isEmpty();
  }

  /** How many choices it has, with null. */
  public int choices() {
    return 1 + (isAngle() ? DEGREES : names.size());
  }

  /** A choice as it is written, which for null is nothing. */
  public String text(int choice) {
    if (choice == NULL) {
      return "";
    }
    return isAngle() ? Integer.toString(choice - 1) : names.get(choice - 1);
  }
}
