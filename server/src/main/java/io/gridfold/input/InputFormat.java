package io.gridfold.input;

import java.util.Locale;
import java.util.Optional;

/** The forms in which readings arrive. */
public enum InputFormat {
  CSV,
  /** One object on each line. */
  NDJSON,
  /** One array of objects. */
  JSON;

  /** The format that a {@code Content-Type} header names, if any. */
  public static Optional<InputFormat> ofContentType(String header) {
    int end = header.indexOf(';');
    return switch ((end < 0 ? header : header.substring(0, end)).strip().toLowerCase(Locale.ROOT)) {
      case "text/csv", "text/tab-separated-values" -> Optional.of(CSV);
      case "application/x-ndjson", "application/jsonl" -> Optional.of(NDJSON);
      case "application/json" -> Optional.of(JSON);
      default -> Optional.empty();
    };
  }

  /** Where a row is, in words. */
  public String place(long line) {
    return (this == JSON ? "element " : "line ") + line;
  }
}
