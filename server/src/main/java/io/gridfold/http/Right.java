package io.gridfold.http;

import java.util.Locale;

/** What a token may do. {@link #ADMIN} includes the others. */
enum Right {
  READ,
  WRITE,
  ADMIN;

  String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
