package io.gridfold.cli.binary;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Tag;
import io.gridfold.reading.Tags;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;

/** The records that fastavro and protoc wrote, as make.py has them. */
public final class Records {
  static final long NOW_MILLIS = 1_767_600_000_000L;
  static final Tags KINDS = Tags.of(List.of(new Tag("kind", List.of("CAR", "TRUCK"))));
  static final String BUSES =
      "rows=entity sensor=vehicle.vehicle.id time=vehicle.timestamp time_unit=s"
          + " lat=vehicle.position.latitude lon=vehicle.position.longitude"
          + " value=vehicle.position.speed";

  private Records() {}

  public static Path file(String name) {
    return Path.of("src/test/resources/binary", name).toAbsolutePath();
  }

  public static byte[] named(String name) {
    try (var in = Files.newInputStream(file("records.properties"))) {
      var all = new Properties();
      all.load(in);
      return hex(all.getProperty(name));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static byte[] hex(String digits) {
    return HexFormat.of().parseHex(digits);
  }

  public static byte[] joined(byte[]... parts) {
    var all = ByteBuffer.allocate(Stream.of(parts).mapToInt(part -> part.length).sum());
    Stream.of(parts).forEach(all::put);
    return all.array();
  }

  /** With the prefix of a schema registry. */
  public static byte[] withId(int id, byte[] record) {
    return ByteBuffer.allocate(5 + record.length).put((byte) 0).putInt(id).put(record).array();
  }

  /** Takes parameters with blanks between them. */
  static InputOptions options(String parameters, Tags tags) {
    var all = new HashMap<String, String>();
    for (String one : (parameters + " on_error=skip").strip().split(" +", -1)) {
      all.put(one.substring(0, one.indexOf('=')), one.substring(one.indexOf('=') + 1));
    }
    return InputOptions.of(all, tags);
  }

  /** Its readings as an export has them, and then "bad: " and each cause. */
  static String read(BinaryFormat format, String parameters, Tags tags, byte[] record) {
    return read(format, parameters, tags, record, Origin.NONE);
  }

  static String read(
      BinaryFormat format, String parameters, Tags tags, byte[] record, Origin origin) {
    InputOptions options = options(parameters, tags);
    format.check(options);
    try {
      Parsed parsed = format.input(options).parse(record, origin, NOW_MILLIS);
      var text = new StringBuilder(new String(CsvExport.page(parsed.rows(), tags), UTF_8));
      parsed.errors().forEach(error -> text.append("bad: ").append(error.message()).append('\n'));
      return text.toString().strip();
    } catch (BadInputException e) {
      return "bad: " + e.reason();
    } catch (SoundRecordException e) {
      return "stop: " + e.reason();
    }
  }

  static String read(BinaryFormat format, String parameters, byte[] record) {
    return read(format, parameters, Tags.NONE, record);
  }

  static void assertStops(String words, String read) {
    assertTrue(read.startsWith("stop: ") && read.contains(words), read);
  }

  static void assertBad(String words, String read) {
    assertTrue(read.startsWith("bad: ") && read.contains(words), read);
    assertEquals(1, read.lines().count(), read);
  }
}
