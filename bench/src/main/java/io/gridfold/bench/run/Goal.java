package io.gridfold.bench.run;

/**
 * The query latency that a rate has to keep.
 *
 * @param mergeLagMs the most that merging may be behind at a step's end. Without this limit a short
 *     step would count readings that only pile up
 */
public record Goal(double p99Ms, double p999Ms, double mergeLagMs) {
  private static final double ANY = Double.POSITIVE_INFINITY;

  public static final Goal KESTREL = new Goal(50, 200, ANY);
  public static final Goal FEED = new Goal(200, ANY, 1_000);
  static final Goal NONE = p99(ANY);

  public static Goal p99(double millis) {
    return new Goal(millis, ANY, ANY);
  }

  @Override
  public String toString() {
    return "p99 <= %s ms%s"
        .formatted(
            Lines.number(p99Ms),
            Double.isInfinite(p999Ms) ? "" : ", p99.9 <= " + Lines.number(p999Ms) + " ms");
  }
}
