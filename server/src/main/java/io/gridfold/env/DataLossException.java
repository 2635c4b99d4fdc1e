package io.gridfold.env;

/**
 * The folder shows that data is gone, and no peer can supply it. It stops the node, since going on
 * would pass the rest off as the whole.
 */
public final class DataLossException extends RuntimeException {
  private final String advice;

  public DataLossException(String evidence) {
    this(
        evidence,
        "Put back what is missing, or restore a backup, or stop the cluster and save what is left with `gridfold recover`");
  }

  public DataLossException(String evidence, String advice) {
    super(evidence);
    this.advice = advice;
  }

  public String advice() {
    return advice;
  }
}
