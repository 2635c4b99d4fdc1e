package io.gridfold.bench.run;

/** The query latency that a rate has to keep. */
public record Goal(double p99Ms, double p999Ms) {
  public static final Goal KESTREL = new Goal(50, 200);

  @Override
  public String toString() {
    return "p99 <= %s ms%s"
        .formatted(
            Lines.number(p99Ms),
            Double.isInfinite(p999Ms) ? "" : ", p99.9 <= " + Lines.number(p999Ms) + " ms");
  }
}
