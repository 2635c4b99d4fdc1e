package io.gridfold.input.text;

import java.time.Instant;
import java.util.regex.Pattern;

/**
 * Readings that a cluster has acknowledged before, in a backup or an export. No clock judges them
 * again, since the one that took them, or the one that reads them now, may be wrong.
 */
public final class StoredReadings {
  /** The clock to read them by, which lets in every time with a year of four digits. */
  public static final long CLOCK_MILLIS = Instant.parse("9999-12-30T23:59:59.999Z").toEpochMilli();

  /** The {@code Content-Type} of a write of them. */
  public static final String CSV_TYPE = "text/csv; readings=stored";

  private static final Pattern PARAMETER = Pattern.compile("(?i); *+readings=stored *+(;|$)");

  private StoredReadings() {}

  /** Whether a {@code Content-Type} says that the body holds them. */
  public static boolean areIn(String contentType) {
    return contentType.indexOf(';') >= 0 && PARAMETER.matcher(contentType).find();
  }

  /**
   * The {@code Content-Type} of a restore's write. If its dataset has been deleted, the write must
   * neither make that anew, without its retention and its other readings, nor go into a later one.
   */
  public static String restoredInto(String datasetId) {
    return new WrittenFor(datasetId, null).addTo(CSV_TYPE);
  }
}
