package io.gridfold.env;

/**
 * A mean in which old samples fade: each counts 1/e as much once a span has passed. The span is a
 * time, if samples are added with how long they held, or else a number of samples. It begins at 0.
 * Any thread may call, and a race costs one sample.
 */
public final class FadingMean {
  private final double span;
  private volatile double mean;

  public FadingMean(double span) {
    if (!(span > 0)) {
      throw new IllegalArgumentException("the span must be above 0, not " + span);
    }
    this.span = span;
  }

  /** Adds one sample of the span's number. */
  public void add(double sample) {
    add(sample, 1);
  }

  /** Adds a sample that held for a length, in the span's unit. */
  public void add(double sample, double length) {
    set(sample + (mean - sample) * StrictMath.exp(-length / span));
  }

  public double get() {
    return mean;
  }

  /** Forgets the samples so far, as if they had all been this. */
  public void set(double value) {
    mean = value;
  }
}
