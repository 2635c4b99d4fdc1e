package io.gridfold.cli.node;

import io.gridfold.input.text.Times;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Positive whole amounts, as an operator writes them. */
enum Units {
  COUNT("a number such as 5000"),
  BYTES("a size such as 4096, 64k, 512m or 4g"),
  MILLIS("a duration such as 300ms, 10s, 5m, 2h or 1d");

  private static final Pattern FORM = Pattern.compile("([1-9][\\d_]{0,17}) ?([a-z]*?)(?:i?b)?");

  private final String example;

  Units(String example) {
    this.example = example;
  }

  long parse(String text) {
    var parts = FORM.matcher(text.strip().toLowerCase(Locale.ROOT));
    Long factor = parts.matches() ? factors().get(parts.group(2)) : null;
    if (factor == null) {
      throw new IllegalArgumentException("takes " + example + ", but got '" + text + "'");
    }
    return Math.multiplyExact(Long.parseLong(parts.group(1).replace("_", "")), factor);
  }

  private Map<String, Long> factors() {
    return switch (this) {
      case COUNT -> Map.of("", 1L);
      case BYTES -> Map.of("", 1L, "k", 1L << 10, "m", 1L << 20, "g", 1L << 30, "t", 1L << 40);
      case MILLIS -> Times.UNIT_MILLIS;
    };
  }
}
