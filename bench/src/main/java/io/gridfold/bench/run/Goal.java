package io.gridfold.bench.run;

/**
 * What a rate has to keep: the queries' latency, and for some goals more.
 *
 * @param mergeLagMs the most that merging may be behind at a step's end. Without this limit a short
 *     step would count readings that only pile up
 * @param ackP99Ms the limit for the acknowledgements of live writes
 * @param refusals how many queries and live writes may fail
 */
public record Goal(
    double p99Ms, double p999Ms, double mergeLagMs, double ackP99Ms, double refusals) {
  private static final double ANY = Double.POSITIVE_INFINITY;

  /** What it means that a load is held. */
  public static final Goal HELD = new Goal(50, 200, ANY, 200, 0);

  /** The queries' part of that, by which other stores are compared. */
  public static final Goal KESTREL = new Goal(HELD.p99Ms, HELD.p999Ms, ANY, ANY, ANY);

  public static final Goal FEED = new Goal(200, ANY, 1_000, ANY, ANY);
  static final Goal NONE = p99(ANY);

  public static Goal p99(double millis) {
    return new Goal(millis, ANY, ANY, ANY, ANY);
  }

  @Override
  public String toString() {
    return "p99 <= %s ms%s%s%s"
        .formatted(
            Lines.number(p99Ms),
            Double.isInfinite(p999Ms) ? "" : ", p99.9 <= " + Lines.number(p999Ms) + " ms",
            Double.isInfinite(ackP99Ms) ? "" : ", ack p99 <= " + Lines.number(ackP99Ms) + " ms",
            refusals == 0 ? ", none refused" : "");
  }
}
