package io.gridfold.input.text;

/** How large the pieces of an input may be, and what a sender is told beyond that. */
public final class InputLimits {
  /** The longest line of CSV, in characters, or of NDJSON or line protocol, in bytes. */
  public static final int MAX_LINE_CHARS = 1 << 20;

  /**
   * As wide as a spreadsheet. Each cell that is split off takes some 50 bytes, so the rest of a
   * wider line stays one further cell.
   */
  public static final int MAX_COLUMNS = 16_384;

  /** The most heap of the rows that wait for the rest of their outer object: about a million. */
  public static final int MAX_WAITING_BYTES = 128 << 20;

  /** The longest of the cells that a time or a sensor is joined from. Many rows may share one. */
  public static final int MAX_PART_CHARS = 128;

  public static final int MAX_JSON_DEPTH = 64;

  /** Jackson keeps up to 6,000 names from one parser to the next, and each parser far more. */
  public static final int MAX_JSON_NAME_BYTES = 256;

  /** The most bad rows that one request may skip. A full body holds fewer rows of usual length. */
  public static final int MAX_SKIPPED_ROWS = 1_000_000;

  /** The most of those that may be broken JSON, each of which takes microseconds to refuse. */
  public static final int MAX_BROKEN_LINES = 100_000;

  public static final String LINE_TOO_LONG = "the line is longer than the limit of 1 MiB";

  public static final String LOST_LINE_ENDS =
      "If the line ends were lost, as with curl -d, send the file with --data-binary";

  public static final String LOST_DIGITS =
      " may have lost its last digits, as in a spreadsheet; save the column with all of them, or give"
          + " exponents=exact if none is lost";

  public static final String ALLOW_EARLY_TIMES = ". If that date is meant, give early_times=allow";

  /** The most lines above a CSV's first row. */
  public static final int MAX_TOP_LINES = 1000;

  private InputLimits() {}
}
