package io.gridfold.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.Input;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Both ends of {@code export | import --on-error skip -}, broken at every point. */
class ExportPipeTest {
  private static final int ROWS = 400;
  private static final long VALUE_E6 = 987_654_321_000L;
  private static final String CSV =
      Samples.HEADER + rows("\"a,\n%d\",2021-06-01T10:00:00.000Z,1,2,987654.321", "\n") + "\n";
  private static final String OBJECT =
      "{\"sensor\":\"a%d\",\"time\":\"2021-06-01T10:00:00.000Z\",\"lat\":1,\"lon\":2,\"value\":987654.321}";
  private static final List<String> EXPORTS =
      List.of(CSV, rows(OBJECT, "\n") + "\n", "[" + rows(OBJECT, ",\n") + "]\n");

  @Test
  void anExportThatIsKilledAfterAnyWriteIsRefused() throws IOException {
    for (String export : EXPORTS) {
      var states = new ArrayList<byte[]>();
      var pipe =
          new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
              assertTrue(length <= 4096, "a pipe takes it whole");
              states.add(toByteArray());
              super.write(bytes, offset, length);
            }
          };
      var out = new UnfinishedOutput(pipe);
      out.write(export.getBytes(UTF_8));
      out.finish();
      assertEquals(export, pipe.toString(UTF_8));
      assertEquals(ROWS, load(pipe.toByteArray(), true));
      assertTrue(states.size() > 3);
      states.forEach(part -> assertRefused(part, true));
      states.stream().skip(1).forEach(part -> assertRefused(part, false));
    }
  }

  @Test
  void anExportWhoseNodeFailsAtAnyPointIsRefused() throws IOException {
    for (String export : EXPORTS) {
      byte[] whole = export.getBytes(UTF_8);
      for (int length = 0; length <= whole.length; length += 61) {
        var pipe = new ByteArrayOutputStream();
        var out = new UnfinishedOutput(pipe);
        out.write(whole, 0, length);
        out.breakOff();
        assertRefused(pipe.toByteArray(), true);
        assertRefused(pipe.toByteArray(), false);
      }
    }
  }

  @Test
  void aDownloadThatStopsInsideARowIsRefused() {
    byte[] whole = CSV.getBytes(UTF_8);
    for (int length = 5000; length < 5200; length++) {
      if (whole[length - 1] != '\n') {
        assertRefused(Arrays.copyOf(whole, length), true);
      }
    }
  }

  @Test
  void otherInputNeedsNoLastLineEnd() throws IOException {
    String typed = Samples.HEADER + "a,2021-06-01T10:00:00.000Z,1,2,987654.321";
    assertEquals(1, load(typed.getBytes(UTF_8), true));
    assertEquals(ROWS, load(CSV.strip().getBytes(UTF_8), false));
    assertEquals(ROWS, load(CSV.strip().replace(".000Z", "Z").getBytes(UTF_8), true));
    assertEquals(ROWS, load(rows(OBJECT, "\n").getBytes(UTF_8), true));
  }

  private static String rows(String form, String between) {
    return IntStream.range(0, ROWS).mapToObj(form::formatted).collect(Collectors.joining(between));
  }

  private static void assertRefused(byte[] part, boolean piped) {
    var refusal = assertThrows(Exception.class, () -> load(part, piped), part.length + " bytes");
    assertTrue(
        refusal instanceof IOException || refusal instanceof BadInputException, refusal.toString());
  }

  /** Reads as import does, and checks that no row with a shortened value is handed on. */
  private static int load(byte[] bytes, boolean piped) throws IOException {
    var in = new BufferedInputStream(new ByteArrayInputStream(bytes));
    var values = new ArrayList<Long>();
    Input.stream(
        InputFormat.ofContent(Sources.head(in), InputOptions.DEFAULTS),
        InputOptions.of(Map.of("on_error", "skip")),
        new WholeInput(in, Sources.head(in), piped, true),
        () -> Long.MAX_VALUE,
        1,
        batch -> {
          if (batch.rows().size() > 0) {
            assertEquals(VALUE_E6, batch.rows().valueE6()[0]);
            values.add(batch.rows().valueE6()[0]);
          }
        });
    return values.size();
  }
}
