package io.gridfold.input.export;

import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import de.siegmar.fastcsv.writer.QuoteStrategies;
import io.gridfold.input.text.AsciiBuffer;
import io.gridfold.input.text.Decimals;
import io.gridfold.input.text.NullMarks;
import io.gridfold.input.text.SensorText;
import io.gridfold.input.text.Times;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tag;
import io.gridfold.reading.Tags;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Readings as UTF-8 CSV that {@code Input} reads back unchanged: the header, then any pages. */
public final class CsvExport {
  private static final int MAX_ROW_BYTES =
      2 * Rows.MAX_SENSOR_BYTES
          + Times.MAX_CHARS
          + 3 * Decimals.MAX_CHARS
          + 10
          + Tags.MOST * (1 + Tag.MOST_CHARS);

  private static final byte BYTE_ORDER_MARK_START = (byte) 0xef;

  public static final String HEADER = "sensor,time,lat,lon,value";

  /** The last line of a failed export. Its open quote stops any strict reader of CSV or JSON. */
  public static final String BROKEN_OFF = "\"THIS EXPORT BROKE OFF AND IS NOT WHOLE";

  public static final String BROKEN_OFF_FAULT = "this is an export that broke off; export again";

  private CsvExport() {}

  /** What follows the last whole row of a failed export, in place of its line end. */
  public static byte[] brokenEnd() {
    return ("\n" + BROKEN_OFF).getBytes(StandardCharsets.UTF_8);
  }

  public static byte[] header(Tags tags) {
    return tags.list().stream()
        .map(tag -> "," + tag.key())
        .collect(Collectors.joining("", HEADER, "\n"))
        .getBytes(StandardCharsets.UTF_8);
  }

  public static byte[] page(Rows rows, Tags tags) {
    byte[][][] tagCells = cellsOf(tags);
    var out = new AsciiBuffer(2 * rows.heapBytes() + MAX_ROW_BYTES);
    for (int row = 0; row < rows.size(); row++) {
      out.reserve(MAX_ROW_BYTES);
      int offset = rows.sensorOffsets()[row];
      boolean doubtful =
          SensorText.mayBeRounded(rows.sensorBytes(), offset, rows.sensorLength(row))
              || NullMarks.is(rows.sensorBytes(), offset, offset + rows.sensorLength(row));
      if (!doubtful && isPlain(rows.sensorBytes(), offset, rows.sensorLength(row))) {
        out.put(rows.sensorBytes(), offset, rows.sensorLength(row));
      } else {
        String sensor = rows.sensor(row);
        doubtful |= sensor.contains(",") && (sensor.contains("\n") || sensor.contains("\r"));
        byte[] cell = cell(sensor, doubtful).getBytes(StandardCharsets.UTF_8);
        out.put(cell, 0, cell.length);
      }
      if (doubtful) {
        // Quotes around the time too show a reader that the sensor is meant as it stands.
        Times.write(out.put(',').put('"'), rows.timeMillis()[row]);
        out.put('"');
      } else {
        Times.write(out.put(','), rows.timeMillis()[row]);
      }
      Decimals.write(out.put(','), rows.latE7()[row], Decimals.DEGREE_SCALE);
      Decimals.write(out.put(','), rows.lonE7()[row], Decimals.DEGREE_SCALE);
      Decimals.write(out.put(','), rows.valueE6()[row], Decimals.VALUE_SCALE);
      for (int tag = 0; tag < tagCells.length; tag++) {
        byte[] cell = tagCells[tag][tags.choice(rows.tag(row), tag)];
        out.put(',').put(cell, 0, cell.length);
      }
      out.put('\n');
    }
    return out.toBytes();
  }

  /** The text of each tag's every choice. */
  private static byte[][][] cellsOf(Tags tags) {
    return tags.list().stream()
        .map(tag ->
            IntStream.range(0, tag.choices())
                .mapToObj(choice -> tag.text(choice).getBytes(StandardCharsets.UTF_8))
                .toArray(byte[][]::new))
        .toArray(byte[][][]::new);
  }

  /** Whether a name starts with a letter or a digit and holds nothing that could need quotes. */
  private static boolean isPlain(byte[] name, int offset, int length) {
    boolean plain =
        length > 0
            && name[offset] != BYTE_ORDER_MARK_START
            && (name[offset] < 0 || Character.isLetterOrDigit(name[offset]));
    for (int at = offset; at < offset + length; at++) {
      if (name[at] <= ',') {
        plain &= name[at] != ',' && name[at] != '"' && name[at] != '\r' && name[at] != '\n';
      }
    }
    return plain;
  }

  /** Text as a cell that no spreadsheet runs as a formula. */
  public static String cell(String text) {
    return cell(text, false);
  }

  private static String cell(String text, boolean quoted) {
    boolean oddStart = !text.isEmpty() && (text.charAt(0) == '\ufeff' || isFiller(text.charAt(0)));
    var line = new StringWriter();
    CsvWriter.builder()
        .lineDelimiter(LineDelimiter.LF)
        .bufferSize(0)
        .quoteStrategy(quoted || oddStart ? QuoteStrategies.ALWAYS : QuoteStrategies.REQUIRED)
        .build(line)
        .writeRecord(SensorText.needsGuard(text) ? "'" + text : text);
    return line.getBuffer().substring(0, line.getBuffer().length() - 1);
  }

  /** NUL and Ctrl-Z are what a logger's file may be padded with after a loss of power. */
  public static boolean isFiller(char c) {
    return c == 0 || c == 0x1a;
  }
}
