package io.gridfold.env;

/** A version was replaced a while ago, and since nothing held it, some of its files are gone. */
public final class OutdatedException extends RuntimeException {
  public OutdatedException() {
    super("the version's files are gone");
  }
}
