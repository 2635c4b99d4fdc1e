package io.gridfold.cli.node;

import java.util.regex.Pattern;

/** The names of nodes and clusters, which go into logs, paths and certificates. */
public final class Names {
  private static final Pattern FORM = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,62}");

  private Names() {}

  public static String check(String name) {
    if (!FORM.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "a name has 1 to 63 letters, digits, '_', '.' and '-', but got '" + name + "'");
    }
    return name;
  }
}
