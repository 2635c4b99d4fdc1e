package io.gridfold.input;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Measurements;
import io.gridfold.reading.Rows;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads every test input both whole and as a stream, and insists that the two agree. */
public final class Inputs {
  public static final long NOW = Instant.parse("2027-12-01T00:00:00Z").toEpochMilli();

  private Inputs() {}

  public static InputOptions options(String... pairs) {
    return InputOptions.of(
            Arrays.stream(pairs)
                .map(pair -> pair.split("=", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1])))
        .forDataset("speed", Measurements.ALL);
  }

  public static byte[] utf8(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  public static Parsed parse(InputFormat format, byte[] body, String... pairs) {
    Parsed whole = Input.parse(format, options(pairs), body, NOW);
    List<Parsed> batches = stream(format, body, pairs);
    assertEquals(
        show(whole.rows()),
        batches.stream().flatMap(batch -> show(batch.rows()).stream()).toList());
    assertEquals(whole.errors(), batches.stream().flatMap(b -> b.errors().stream()).toList());
    assertEquals(whole.rejected(), batches.stream().mapToLong(Parsed::rejected).sum());
    assertEquals(whole.passedOver(), batches.stream().mapToLong(Parsed::passedOver).sum());
    return whole;
  }

  public static List<String> read(InputFormat format, String body, String... pairs) {
    return show(parse(format, utf8(body), pairs).rows());
  }

  public static void assertRefused(
      long line, String cause, InputFormat format, String body, String... pairs) {
    var whole =
        assertThrows(
            BadInputException.class, () -> Input.parse(format, options(pairs), utf8(body), NOW));
    var streamed = assertThrows(BadInputException.class, () -> stream(format, utf8(body), pairs));
    assertEquals(whole.getMessage(), streamed.getMessage());
    assertEquals(line, whole.line(), whole.getMessage());
    assertTrue(whole.getMessage().contains(cause), whole.getMessage());
  }

  public static List<String> show(Rows rows) {
    return IntStream.range(0, rows.size())
        .mapToObj(row ->
            "%s %s %d %d %d"
                .formatted(
                    rows.sensor(row),
                    Instant.ofEpochMilli(rows.timeMillis()[row]),
                    rows.latE7()[row],
                    rows.lonE7()[row],
                    rows.valueE6()[row]))
        .toList();
  }

  private static List<Parsed> stream(InputFormat format, byte[] body, String... pairs) {
    var batches = new ArrayList<Parsed>();
    try {
      Input.stream(
          format, options(pairs), new ByteArrayInputStream(body), () -> NOW, 2, batches::add);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return batches;
  }

  /** The rows and faults of an input that is read whole, or so many bytes at a time. */
  static List<String> outcome(InputFormat format, String text, InputOptions options, int most)
      throws IOException {
    var batches = new ArrayList<Parsed>();
    try {
      if (most == 0) {
        batches.add(Input.parse(format, options, utf8(text), NOW));
      } else {
        Input.stream(format, options, trickle(text, most), () -> NOW, 1000, batches::add);
      }
    } catch (BadInputException e) {
      return List.of(e.getMessage());
    }
    var outcome = new ArrayList<>(show(batches.getFirst().rows()));
    batches.getFirst().errors().forEach(error -> outcome.add(error.toString()));
    return outcome;
  }

  static InputStream trickle(String text, int most) {
    return new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)) {
      @Override
      public synchronized int read(byte[] into, int offset, int length) {
        return super.read(into, offset, Math.min(length, most));
      }

      @Override
      public synchronized int available() {
        return 0;
      }
    };
  }
}
