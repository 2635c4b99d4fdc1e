package io.gridfold.input;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.gridfold.reading.Rows;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;

/** Readings as UTF-8 CSV that {@link Input} reads back unchanged: the header, then any pages. */
public final class CsvExport {
  private CsvExport() {}

  public static byte[] header() {
    return "sensor,time,lat,lon,value\n".getBytes(StandardCharsets.UTF_8);
  }

  public static byte[] page(Rows rows) {
    var out = new ByteArrayOutputStream(2 * rows.heapBytes());
    try (CsvWriter csv = CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(out)) {
      for (int row = 0; row < rows.size(); row++) {
        String sensor = rows.sensor(row);
        csv.writeRecord(
            SensorText.needsGuard(sensor) ? "'" + sensor : sensor,
            Times.format(rows.timeMillis()[row]),
            Decimals.format(rows.latE7()[row], Decimals.DEGREE_SCALE),
            Decimals.format(rows.lonE7()[row], Decimals.DEGREE_SCALE),
            Decimals.format(rows.valueE6()[row], Decimals.VALUE_SCALE));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toByteArray();
  }
}
