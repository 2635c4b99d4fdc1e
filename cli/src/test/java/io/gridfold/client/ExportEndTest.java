package io.gridfold.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.CsvStream;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** It stands in this module, which has both the client and the server's writer of exports. */
class ExportEndTest {
  @Test
  void everyPartWithTheOpeningRowsFails() {
    for (int size = 0; size < 50; size++) {
      String whole = export("two\nlines", size, Tags.NONE);
      assertTrue(isWhole(whole));
      assertTrue(isWhole(whole + "\n"));
      int opening = whole.lines().limit(1 + 2 * 12).mapToInt(line -> line.length() + 1).sum();
      for (int length = opening; length < whole.length(); length++) {
        assertFalse(isWhole(whole.substring(0, length)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Łódź",
        " a ",
        "'",
        "'a",
        "''=a",
        "=",
        "+1",
        "-",
        "@a",
        "\ta",
        "\ra",
        "\n",
        "\"",
        "a,\nb",
        "3.52094E+14",
        "\0a",
        "\ufeffa",
        "#1",
        "a\u0085"
      })
  void anySensorAndNumberIsReadAsTheServerWroteIt(String sensor) {
    String whole = export(sensor, 60, Tags.parse("heading"));
    assertTrue(isWhole(whole));
    assertFalse(isWhole(whole.substring(0, whole.lastIndexOf("999,\n", whole.length() - 6) + 5)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 61, 200, 1_000, 100_000})
  void linesThatAreSkippedHideNoEnd(int bufferBytes) {
    String whole = export("plain", 90, Tags.NONE).replace("9\n", "9\n\n\n");
    assertTrue(isWhole(whole, bufferBytes));
    for (int length = whole.length() / 3; length <= whole.stripTrailing().length(); length++) {
      assertFalse(isWhole(whole.substring(0, length), bufferBytes));
    }
  }

  private static boolean isWhole(String csv) {
    return isWhole(csv, 100);
  }

  private static boolean isWhole(String csv, int bufferBytes) {
    var end = new ExportEnd();
    byte[] bytes = csv.getBytes(UTF_8);
    for (int at = 0; at < bytes.length; at += bufferBytes) {
      end.add(ByteBuffer.wrap(bytes, at, Math.min(bufferBytes, bytes.length - at)));
    }
    return end.isReached();
  }

  private static String export(String sensor, int size, Tags tags) {
    var rows = new RowsBuilder(size);
    for (int n = 0; n < size; n++) {
      rows.add(sensor, n * 4_000_000_000_001L, -n, 1_800_000_000 - n, -999_999_999_999_999_999L);
    }
    var stream = new CsvStream(tags);
    return new String(stream.page(rows.build()), UTF_8) + new String(stream.end(), UTF_8);
  }
}
