package io.gridfold.cli.data;

import io.gridfold.input.Input;
import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Decimals;
import io.gridfold.input.text.StoredReadings;
import io.gridfold.input.text.Times;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Prints stored readings in each {@link ExportFormat}, and knows such text again. */
final class ExportText {
  private static final int PAGE_ROWS = 4096;

  private static final List<String> FIELDS = List.of("sensor", "time", "lat", "lon", "value");

  private interface PageSink {
    void take(Rows rows) throws IOException;
  }

  private record Source(InputFormat format, Tags tags, InputStream in, Consumer<Rows> listener) {
    void forEachPage(PageSink sink) throws IOException {
      Input.stream(
          format,
          InputOptions.of(Map.of(), tags).forStoredReadings(),
          in,
          () -> StoredReadings.CLOCK_MILLIS,
          PAGE_ROWS,
          page -> {
            listener.accept(page.rows());
            try {
              sink.take(page.rows());
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    }
  }

  private ExportText() {}

  /** The tags of a node's export, which stays to be read. */
  static List<String> tagsInHeader(BufferedInputStream csv) throws IOException {
    String header = new String(Sources.head(csv), StandardCharsets.UTF_8).split("\n", 2)[0];
    return Stream.of(header.split(",", -1)).skip(FIELDS.size()).toList();
  }

  /** Converts a node's export. */
  static void write(ExportFormat format, Tags tags, InputStream csv, OutputStream out)
      throws IOException {
    if (format == ExportFormat.CSV) {
      copyWithoutEmptyLines(csv, out);
    } else {
      print(format, new Source(InputFormat.CSV, tags, csv, _ -> {}), out);
    }
  }

  /** A node sends those only to keep the connection alive. */
  private static void copyWithoutEmptyLines(InputStream csv, OutputStream out) throws IOException {
    byte[] bytes = new byte[1 << 16];
    boolean quoted = false;
    byte last = 0;
    for (int length = csv.read(bytes); length >= 0; length = csv.read(bytes)) {
      String text = new String(bytes, 0, length, StandardCharsets.ISO_8859_1);
      boolean asItIs = !text.contains("\"") && !text.contains("\n\n") && !text.startsWith("\n");
      int kept = asItIs ? length : 0;
      last = kept > 0 ? bytes[kept - 1] : last;
      for (int at = kept; at < length; at++) {
        quoted ^= bytes[at] == '"';
        if (bytes[at] != '\n' || last != '\n' || quoted) {
          last = bytes[at];
          bytes[kept++] = last;
        }
      }
      out.write(bytes, 0, kept);
    }
  }

  /** Whether a file is just what an export of its readings would be, and so holds nothing else. */
  static boolean isExport(Path file) throws IOException {
    return isExport(file, Tags.NONE, _ -> {});
  }

  /** The same for one with these tags, and tells of its readings. */
  static boolean isExport(Path file, Tags tags, Consumer<Rows> listener) throws IOException {
    var sources = new Sources(List.of(file));
    try (BufferedInputStream in = sources.open(file);
        BufferedInputStream again = sources.open(file)) {
      byte[] head = Sources.head(in);
      var same = new Comparison(again);
      if (TableExport.starts(head)) {
        print(
            ExportFormat.TABLE,
            new Source(InputFormat.NDJSON, tags, new TableExport(in), listener),
            same);
      } else {
        switch (head.length == 0 ? 0 : head[0]) {
          case '[' ->
              print(ExportFormat.JSON, new Source(InputFormat.JSON, tags, in, listener), same);
          case '{', '\n' ->
              print(ExportFormat.NDJSON, new Source(InputFormat.NDJSON, tags, in, listener), same);
          default -> print(ExportFormat.CSV, new Source(InputFormat.CSV, tags, in, listener), same);
        }
      }
      return again.read() < 0;
    } catch (BadInputException | IOException | UncheckedIOException | JacksonException _) {
      return false;
    }
  }

  private static void print(ExportFormat format, Source source, OutputStream out)
      throws IOException {
    switch (format) {
      case CSV -> {
        out.write(CsvExport.header(source.tags));
        source.forEachPage(rows -> out.write(CsvExport.page(rows, source.tags)));
      }
      case PARQUET -> throw new IllegalArgumentException("Parquet is no text");
      case TABLE -> table(source, out);
      case JSON, NDJSON -> json(source, out, format == ExportFormat.JSON);
    }
  }

  private static void table(Source source, OutputStream out) throws IOException {
    var header = new ArrayList<>(FIELDS);
    source.tags.list().forEach(tag -> header.add(tag.key()));
    var table = new Table(header, 2);
    source.forEachPage(rows -> {
      for (int row = 0; row < rows.size(); row++) {
        var cells = new ArrayList<>(cells(TableExport.cell(rows.sensor(row)), rows, row));
        for (int tag = 0; tag < source.tags.list().size(); tag++) {
          String text = source.tags.textOf(rows.tag(row), tag);
          cells.add(text.isEmpty() ? "null" : text);
        }
        table.add(cells);
      }
      table.print(out);
    });
  }

  /** After a failure the array stays open, so that a part is not valid JSON. */
  private static void json(Source source, OutputStream out, boolean array) throws IOException {
    JsonFactory factory = JsonFactory.builder().rootValueSeparator(array ? ",\n" : "\n").build();
    JsonGenerator json = factory.createGenerator(ObjectWriteContext.empty(), out);
    json.writeRaw(array ? "[" : "");
    source.forEachPage(rows -> {
      for (int row = 0; row < rows.size(); row++) {
        List<String> cells = cells(rows.sensor(row), rows, row);
        json.writeStartObject()
            .writeStringProperty("sensor", cells.get(0))
            .writeStringProperty("time", cells.get(1));
        json.writeName("lat").writeNumber(cells.get(2));
        json.writeName("lon").writeNumber(cells.get(3));
        json.writeName("value").writeNumber(cells.get(4));
        writeTags(json, source.tags, rows.tag(row));
        json.writeEndObject();
      }
    });
    json.writeRaw(array ? "]\n" : "\n").flush();
  }

  private static void writeTags(JsonGenerator json, Tags tags, int code) {
    for (int tag = 0; tag < tags.list().size(); tag++) {
      String text = tags.textOf(code, tag);
      json.writeName(tags.list().get(tag).key());
      if (text.isEmpty()) {
        json.writeNull();
      } else if (tags.list().get(tag).isAngle()) {
        json.writeNumber(text);
      } else {
        json.writeString(text);
      }
    }
  }

  private static List<String> cells(String sensor, Rows rows, int row) {
    return List.of(
        sensor,
        Times.format(rows.timeMillis()[row]),
        Decimals.degrees(rows.latE7()[row]),
        Decimals.degrees(rows.lonE7()[row]),
        Decimals.value(rows.valueE6()[row]));
  }

  /** Fails as soon as it is given other bytes than a stream has. */
  private static final class Comparison extends OutputStream {
    private final InputStream expected;

    Comparison(InputStream expected) {
      this.expected = expected;
    }

    @Override
    public void write(int one) throws IOException {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      byte[] held = expected.readNBytes(length);
      if (!Arrays.equals(held, 0, held.length, bytes, offset, offset + length)) {
        throw new IOException("the file differs");
      }
    }
  }
}
