package io.gridfold.chaos.fleet;

/** A box with its edges, in 1e-7 degrees. It crosses the antimeridian if west exceeds east. */
public record Box(int westE7, int southE7, int eastE7, int northE7) {
  public static final int DEGREE = 10_000_000;
  public static final Box WORLD = new Box(-180 * DEGREE, -90 * DEGREE, 180 * DEGREE, 90 * DEGREE);

  public boolean crosses() {
    return westE7 > eastE7;
  }

  public boolean contains(int lonE7, int latE7) {
    return latE7 >= southE7
        && latE7 <= northE7
        && (crosses() ? lonE7 >= westE7 || lonE7 <= eastE7 : lonE7 >= westE7 && lonE7 <= eastE7);
  }

  /** Whether all of {@code other}, which must not cross, is surely inside. */
  public boolean covers(Box other) {
    return other.southE7 >= southE7
        && other.northE7 <= northE7
        && (crosses()
            ? other.westE7 >= westE7 || other.eastE7 <= eastE7
            : other.westE7 >= westE7 && other.eastE7 <= eastE7);
  }

  /** Whether any of {@code other}, which must not cross, is inside. */
  public boolean meets(Box other) {
    return other.northE7 >= southE7
        && other.southE7 <= northE7
        && (crosses()
            ? other.eastE7 >= westE7 || other.westE7 <= eastE7
            : other.eastE7 >= westE7 && other.westE7 <= eastE7);
  }
}
