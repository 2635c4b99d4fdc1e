package io.gridfold.env;

/**
 * The folder shows that data is gone, and no peer can supply it. It stops the node, since going on
 * would pass the rest off as the whole.
 */
public final class DataLossException extends RuntimeException {
  public DataLossException(String evidence) {
    super(evidence);
  }
}
