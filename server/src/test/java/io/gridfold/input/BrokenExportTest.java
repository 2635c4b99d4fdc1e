package io.gridfold.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class BrokenExportTest {
  private static final String HEAD = "sensor,time,lat,lon,value\n";
  private static final String ROW = "ferry,2027-02-03T04:05:06.000Z,48.2,16,98765.4321\n";
  private static final String OBJECT =
      "{\"sensor\":\"ferry\",\"time\":1801627506000,\"lat\":48.2,\"lon\":16,\"value\":98765.4321}";

  private final List<Long> valuesE6 = new ArrayList<>();

  private void load(InputFormat format, InputStream in) throws IOException {
    Input.stream(
        format,
        Inputs.options("on_error=skip"),
        in,
        () -> Inputs.NOW,
        1,
        batch -> {
          if (batch.rows().size() > 0) {
            valuesE6.add(batch.rows().valueE6()[0]);
          }
        });
  }

  @ParameterizedTest
  @EnumSource
  void whereverItBreaksNoImportTakesItOrStoresAShortNumber(InputFormat format) throws IOException {
    String whole =
        switch (format) {
          case CSV -> HEAD + ROW + ROW.replace("ferry", "\"two\nlines\"") + ROW;
          case NDJSON -> (OBJECT + "\n").repeat(3);
          case JSON -> "[" + OBJECT + ",\n" + OBJECT + "]\n";
        };
    for (int length = 0; length <= whole.length(); length++) {
      var piped = new ByteArrayOutputStream();
      var out = new ExportOutput(piped);
      out.write(Inputs.utf8(whole), 0, length / 2);
      out.write(Inputs.utf8(whole), length / 2, length - length / 2);
      out.breakOff();
      assertThrows(
          BadInputException.class,
          () -> load(format, new ByteArrayInputStream(piped.toByteArray())),
          piped.toString(UTF_8));
    }
    assertEquals(List.of(98_765_432_100L), valuesE6.stream().distinct().toList());

    var piped = new ByteArrayOutputStream();
    var out = new ExportOutput(piped);
    for (byte next : Inputs.utf8(whole)) {
      out.write(next);
    }
    out.finish();
    assertEquals(whole, piped.toString(UTF_8));
  }

  @Test
  void aPipedExportThatStopsInsideARowIsRefused() throws IOException {
    String whole = HEAD + ROW.repeat(100);
    for (int lost = 1; lost < ROW.length(); lost++) {
      InputStream part = pipe(whole.substring(0, whole.length() - lost));
      var failure = assertThrows(IOException.class, () -> load(InputFormat.CSV, part));
      assertTrue(failure.getMessage().contains("broke off"), failure.getMessage());
    }
    assertEquals(List.of(98_765_432_100L), valuesE6.stream().distinct().toList());
    valuesE6.clear();
    load(InputFormat.CSV, pipe(whole));
    load(InputFormat.CSV, pipe(whole.replace(".000Z", "Z").strip()));
    load(InputFormat.CSV, pipe(HEAD + ROW.strip()));
    assertEquals(201, valuesE6.size());
  }

  private static InputStream pipe(String text) {
    return new ExportPipe(new ByteArrayInputStream(Inputs.utf8(text)));
  }
}
