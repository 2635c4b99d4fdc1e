package io.gridfold.input.row;

/**
 * How far some keys have come along a path such as {@code vehicle.position.0}. A step takes as long
 * as its key, however long the path is.
 *
 * @param at where the next key starts
 * @param exact whether the letter case has agreed so far
 */
public record KeyPath(String path, int at, boolean exact) {
  public KeyPath(String path) {
    this(path, 0, true);
  }

  /** Whether the path ends in this key. A key may itself hold dots. */
  public boolean endsWith(String key) {
    return at + key.length() == path.length() && goesOnWith(key, true);
  }

  /** Whether the path goes on inside this key. */
  public boolean leadsInto(String key) {
    return path.startsWith(".", at + key.length()) && goesOnWith(key, true);
  }

  public KeyPath after(String key) {
    return new KeyPath(path, at + key.length() + 1, exact && goesOnWith(key, false));
  }

  private boolean goesOnWith(String key, boolean inAnyCase) {
    return path.regionMatches(inAnyCase, at, key, 0, key.length());
  }
}
