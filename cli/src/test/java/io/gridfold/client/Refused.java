package io.gridfold.client;

/** Lets a made-up cluster refuse a request as the client would report it. */
public final class Refused {
  private Refused() {}

  public static GridfoldException with(int status, String message) {
    return new GridfoldException(status, message, null);
  }
}
