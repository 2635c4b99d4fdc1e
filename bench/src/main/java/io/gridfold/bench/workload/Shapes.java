package io.gridfold.bench.workload;

import java.util.Locale;
import java.util.random.RandomGenerator;

/**
 * The form of the boxes.
 *
 * @param sideFactor multiplies the sides of every {@link Query.Size}
 * @param mostAspect a box is from 1 to this many times as wide as high, at the same area
 * @param tinyShare the share of street boxes that are under 100 m instead
 */
public record Shapes(double sideFactor, double mostAspect, double tinyShare) {
  public static final Shapes SQUARES = new Shapes(1, 1, 0);

  public Shapes {
    if (!(sideFactor > 0 && sideFactor <= 5 && mostAspect >= 1 && mostAspect <= 4)) {
      throw new IllegalArgumentException(
          "sides are up to 5 times the usual and 1 to 4 times as wide as high, not %s and %s"
              .formatted(sideFactor, mostAspect));
    }
  }

  Box around(Reading centre, Query.Size size, RandomGenerator random) {
    double aspect = logUniform(1, mostAspect, random);
    double width =
        size == Query.Size.STREET && random.nextDouble() < tinyShare
            ? logUniform(20, 100, random)
            : logUniform(size.leastMetres, size.mostMetres, random)
                * sideFactor
                * Math.sqrt(aspect);
    return Box.around(centre.latE7(), centre.lonE7(), width, width / aspect);
  }

  static double logUniform(double least, double most, RandomGenerator random) {
    return least * StrictMath.pow(most / least, random.nextDouble());
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "sides x%.1f, up to %.1f times as wide as high, %.0f%% of street boxes under 100 m",
        sideFactor,
        mostAspect,
        100 * tinyShare);
  }
}
