package io.gridfold.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.BadInputException;
import io.gridfold.input.FastGzip;
import io.gridfold.input.InputOptions;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An import sends no row that the end of its input then shows to be wrong. */
class VoidingEndTest {
  private static final int ROWS = 2 * Uploader.BATCH_ROWS + 1;
  private static final String FEATURE =
      "{\"type\":\"Feature\",\"properties\":{\"sensor\":\"a\",\"time\":1700000000000,\"value\":1},"
          + "\"geometry\":{\"type\":\"Point\",\"coordinates\":[139.77,35.678]}}";

  private final AtomicLong sent = new AtomicLong();
  private ImportRun run;
  @TempDir private Path dir;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCrsAfterTheFeaturesHoldsForThem(boolean piped) throws IOException {
    refused(collection(FEATURE, 4301), piped, "is not WGS 84");
    assertEquals(0, sent.get());
    load(collection(FEATURE, 4326), piped);
    assertEquals(ROWS, sent.get());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBadRowDoesNotHideThatCrs(boolean piped) {
    refused(collection("7", 4301), piped, "must be a JSON object");
    assertEquals(0, sent.get());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void gzipMustMatchItsChecksum(boolean piped) throws IOException {
    var out = new ByteArrayOutputStream();
    try (var gzip = new FastGzip(out)) {
      gzip.write(Samples.csv(0, ROWS).getBytes(UTF_8));
    }
    byte[] damaged = out.toByteArray();
    damaged[damaged.length - Long.BYTES] ^= 1;
    refused(damaged, piped, "GZIP");
    assertEquals(0, sent.get());
    load(out.toByteArray(), piped);
    assertEquals(ROWS, sent.get());
  }

  @Test
  void aFeedOfLoneFeaturesDoesNotWaitForItsEndNorIsCalledSafe() {
    String feed = (FEATURE + "\n").repeat(ROWS) + new String(collection(FEATURE, 4301), UTF_8);
    refused(feed.getBytes(UTF_8), true, "is not WGS 84");
    assertTrue(sent.get() > 0);
    assertFalse(run.earlierRowsNote().contains("safe"), run.earlierRowsNote());
  }

  @Test
  void aPipesRowsWaitOnlyUpToTheLimit() {
    var one = new RowsBuilder(1);
    one.add("a", 0, 0, 0, 0);
    Rows rows = one.build();
    var out = new ArrayList<Rows>();
    var unproven = new UnprovenRows(2L * rows.heapBytes(), out::add);
    for (int expected : new int[] {0, 0, 3, 4}) {
      unproven.accept(rows);
      assertEquals(expected, out.size());
    }
  }

  private static byte[] collection(String last, int epsg) {
    return "{\"type\":\"FeatureCollection\",\"features\":[%s],\"crs\":{\"properties\":{\"name\":\"EPSG:%d\"}}}"
        .formatted((FEATURE + ",").repeat(ROWS - 1) + last, epsg)
        .getBytes(UTF_8);
  }

  private void refused(byte[] content, boolean piped, String cause) {
    String message = assertThrows(BadInputException.class, () -> load(content, piped)).getMessage();
    assertTrue(message.contains(cause), message);
  }

  private void load(byte[] content, boolean piped) throws IOException {
    Path file = piped ? Sources.STANDARD : Files.write(dir.resolve("input"), content);
    var settings = new ImportReader.Settings(null, InputOptions.DEFAULTS, false, false);
    run =
        new ImportRun(
            List.of(file), settings, new TagCheck("speed", settings, false, (_, _) -> false));
    InputStream usual = System.in;
    System.setIn(new ByteArrayInputStream(content));
    try {
      run.load((rows, _) -> sent.addAndGet(rows.size()), () -> {}, sent::get);
    } finally {
      System.setIn(usual);
    }
  }
}
