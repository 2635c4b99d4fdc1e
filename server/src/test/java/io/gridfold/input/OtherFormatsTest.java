package io.gridfold.input;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.export.Backup;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.WholeGzip;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OtherFormatsTest {
  private static final String TEXT = "sensor,time,lat,lon,value\nPAR1,1801627506000,1,2,3\n";
  private static final String SKIP = "on_error=skip";

  private static void assertNamed(String name, InputFormat format, byte[] body) {
    var whole = assertThrows(BadInputException.class, () -> Inputs.parse(format, body, SKIP));
    assertTrue(whole.getMessage().contains(name), whole.getMessage());
    var streamed = assertThrows(BadInputException.class, () -> stream(format, body));
    assertEquals(whole.getMessage(), streamed.getMessage());
  }

  private static void stream(InputFormat format, byte[] body) throws IOException {
    Input.stream(
        format, Inputs.options(SKIP), new ByteArrayInputStream(body), () -> Inputs.NOW, 9, _ -> {});
  }

  private static byte[] gzip() throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(Inputs.utf8(TEXT));
    }
    return bytes.toByteArray();
  }

  @ParameterizedTest
  @EnumSource
  void aFileOfAnotherFormatIsNamed(InputFormat format) throws IOException {
    var zip = new ByteArrayOutputStream();
    try (var out = new ZipOutputStream(zip)) {
      out.putNextEntry(new ZipEntry("a.csv"));
      out.write(Inputs.utf8(TEXT));
    }
    assertNamed("zip file", format, zip.toByteArray());
    assertNamed("Content-Encoding: gzip", format, gzip());
    assertNamed("Parquet", format, HexFormat.of().parseHex("504152311504151015"));
    assertNamed("Zstandard", format, HexFormat.of().parseHex("28b52ffd0458"));
    assertNamed("tar", format, Inputs.utf8("a.csv" + "\0".repeat(252) + "ustar  \0" + TEXT));
    assertNamed("gridfold restore", format, Inputs.utf8(Backup.MAGIC + "\1"));
  }

  @Test
  void utf16IsReadOrNamed() {
    String object = "{\"sensor\":1,\"time\":1801627506000,\"lat\":1,\"lon\":2,\"value\":3}";
    assertNamed("UTF-16", InputFormat.CSV, TEXT.getBytes(UTF_16LE));
    assertNamed("UTF-16", InputFormat.NDJSON, object.getBytes(UTF_16LE));
    assertNamed("UTF-16", InputFormat.NDJSON, object.getBytes(UTF_16));
    assertEquals(
        1, Inputs.parse(InputFormat.JSON, ("[" + object + "]").getBytes(UTF_16)).rows().size());
  }

  @Test
  void aSensorMayBeNamedLikeAMark() {
    String row = TEXT.lines().toList().getLast();
    assertEquals(1, Inputs.read(InputFormat.CSV, row, "columns=sensor,time,lat,lon,value").size());
  }

  @Test
  void gzipThatIsCutAnywhereGivesACause() throws IOException {
    byte[] whole = gzip();
    for (int length = 0; length < whole.length; length++) {
      var part = new ByteArrayInputStream(Arrays.copyOf(whole, length));
      var failure = assertThrows(IOException.class, () -> new WholeGzip(part, 64).readAllBytes());
      assertEquals("its gzip data stops before its end", failure.getMessage());
    }
  }

  @ParameterizedTest
  @EnumSource
  void anyBytesAreReadOrRefusedWithACause(InputFormat format) throws IOException {
    byte[] likely = HexFormat.of().parseHex("0000005b7b5d7d222c3a0a0d23fffeefbbbfd831");
    var random = new SplittableRandom(3);
    for (int round = 0; round < 30_000; round++) {
      byte[] body = new byte[random.nextInt(14)];
      for (int at = 0; at < body.length; at++) {
        body[at] = likely[random.nextInt(likely.length)];
      }
      try {
        assertEquals(0, Input.parse(format, Inputs.options(SKIP), body, Inputs.NOW).rows().size());
        stream(format, body);
      } catch (BadInputException e) {
        assertTrue(e.reason().length() > 10 && !e.reason().endsWith("null"), e.reason());
      }
    }
  }
}
