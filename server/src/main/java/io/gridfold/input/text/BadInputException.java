package io.gridfold.input.text;

/** Input or an option that cannot be read. The message names the cause, for the sender to read. */
public final class BadInputException extends IllegalArgumentException {
  private static final int SHOWN_CHARS = 60;

  private final long line;
  private final String reason;

  public BadInputException(String reason) {
    super(reason);
    this.line = 0;
    this.reason = reason;
  }

  public BadInputException(String place, long line, String reason) {
    super(place + ": " + reason);
    this.line = line;
    this.reason = reason;
  }

  /** The line, or the element of a JSON array, from 1. It is 0 when no one row is at fault. */
  public long line() {
    return line;
  }

  /** The message without the line. */
  public String reason() {
    return reason;
  }

  /** A file may hold millions of bad rows, and the trace says nothing about any of them. */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }

  /** A sender's text made fit for a message: in quotes, short and printable. */
  public static String quote(String text) {
    return '"' + printable(text, SHOWN_CHARS) + '"';
  }

  public static String quote(char[] text, int from, int until) {
    return quote(new String(text, from, Math.min(until - from, 2 * SHOWN_CHARS + 1)));
  }

  public static String printable(String text, int maxChars) {
    var shown = new StringBuilder();
    text.codePoints()
        .limit(maxChars)
        .map(
            c -> Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE ? '?' : c)
        .forEach(shown::appendCodePoint);
    return shown.length() < text.length() ? shown + "..." : shown.toString();
  }
}
