package io.gridfold.http.client;

import java.util.Locale;

/** What a token may do. {@link #ADMIN} includes the others. */
public enum Right {
  /** Totals, the status and the metrics, but never a sensor's id. */
  READ,
  WRITE,
  /** The readings themselves, with their sensors' ids. */
  EXPORT,
  ADMIN;

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
