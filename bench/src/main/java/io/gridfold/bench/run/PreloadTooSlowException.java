package io.gridfold.bench.run;

/** The history cannot be loaded, because the load has stopped gaining on the clock. */
final class PreloadTooSlowException extends IllegalStateException {
  private static final long serialVersionUID = 1;

  PreloadTooSlowException(String lastFailure) {
    super(
        "the store takes readings more slowly than the feed makes them; lower --scale. Last failure: "
            + lastFailure);
  }
}
