package io.gridfold.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.CsvStream;
import io.gridfold.input.ExportSeal;
import io.gridfold.input.Input;
import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An export that is cut at any byte past its opening rows does not import. */
class CutExportTest {
  private static final int ROWS = 45;
  private static final long VALUE_E6 = 987_654_321_000L;

  @ParameterizedTest
  @EnumSource(names = "PARQUET", mode = EnumSource.Mode.EXCLUDE)
  void noPartPassesForTheWhole(ExportFormat format) throws IOException {
    String whole = export(format, 0, ROWS);
    int opening = whole.lines().limit(13).mapToInt(line -> line.length() + 1).sum();
    for (boolean piped : new boolean[] {false, true}) {
      assertEquals(ROWS, load(whole, piped, false));
      for (int length = opening; length < whole.length() - 1; length++) {
        assertRefused(whole.substring(0, length), piped);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "PARQUET", mode = EnumSource.Mode.EXCLUDE)
  void noPartOfAShortExportPassesForTheWhole(ExportFormat format) throws IOException {
    for (int size = 13; size <= 33; size++) {
      String whole = export(format, 0, size);
      assertEquals(size, load(whole, false, false));
      int opening = whole.lines().limit(13).mapToInt(line -> line.length() + 1).sum();
      // Every byte is tried for the first, the last and one between.
      for (int length = whole.length() - 2; length >= opening; length -= size % 10 == 3 ? 1 : 37) {
        assertRefused(whole.substring(0, length), false);
      }
    }
  }

  /** The manual's limit: such a part has the bytes of a smaller file that somebody typed. */
  @Test
  void aPartOfTheOpeningRowsLoadsUnlessItIsGzipped(@TempDir Path dir) throws IOException {
    String whole = export(ExportFormat.CSV, 0, 30);
    assertEquals(5, load(firstLines(whole, 6), false, false));
    assertNoPartLoads(dir, gzip(whole), 30, new byte[0]);
  }

  /** The manual's limit: an export with corrected rows may have the same bytes. */
  @Test
  void aPartHidesBeforeAnExportWithNoHeaderUnlessItIsGzipped(@TempDir Path dir) throws IOException {
    String first = export(ExportFormat.NDJSON, 0, 30);
    String second = export(ExportFormat.NDJSON, 100, 30);
    assertEquals(50, load(firstLines(first, 20) + second, true, false));
    assertRefused(firstLines(first, 20), false);
    assertNoPartLoads(dir, gzip(first), 60, gzip(second));
  }

  private static void assertNoPartLoads(Path dir, byte[] gzip, int rows, byte[] behind)
      throws IOException {
    assertEquals(rows, loadJoined(dir, gzip, behind));
    for (int length = 1; length < gzip.length; length++) {
      byte[] part = Arrays.copyOf(gzip, length);
      var refusal =
          assertThrows(Exception.class, () -> loadJoined(dir, part, behind), length + " bytes");
      assertTrue(
          refusal instanceof IOException || refusal instanceof BadInputException,
          refusal.toString());
    }
  }

  private static int loadJoined(Path dir, byte[] first, byte[] second) throws IOException {
    Path file = Files.write(dir.resolve("export.gz"), first);
    Files.write(file, second, StandardOpenOption.APPEND);
    var settings = new ImportReader.Settings(null, InputOptions.DEFAULTS, false, false, false);
    List<Rows> batches = new ArrayList<>();
    try (var in = new Sources(List.of(file)).open(file)) {
      ImportReader.ofFile(in, settings).read(_ -> {}, batch -> batches.add(batch.rows()));
    }
    return Rows.join(batches).size();
  }

  private static byte[] gzip(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  /** Release 0.4.1 put no quotes around these. */
  @ParameterizedTest
  @EnumSource(names = "PARQUET", mode = EnumSource.Mode.EXCLUDE)
  void aSealedExportMayHaveAnySensor(ExportFormat format) throws IOException {
    var rows = new RowsBuilder(ROWS);
    for (int n = 0; n < ROWS; n++) {
      rows.add(n % 2 == 0 ? "\0a" : "3.52094E+14", Samples.START_MILLIS + n, n, n, VALUE_E6);
    }
    var stream = new CsvStream(Tags.NONE);
    String csv = new String(stream.page(rows.build()), UTF_8) + new String(stream.end(), UTF_8);
    var out = new ByteArrayOutputStream();
    ExportText.write(
        format, Tags.NONE, new ByteArrayInputStream(csv.replace("\"", "").getBytes(UTF_8)), out);
    assertEquals(ROWS, load(out.toString(UTF_8), false, false));
  }

  @Test
  void withPartialAWholeExportNeedsNoLastLineEnd() throws IOException {
    for (int size : new int[] {20, 32, ROWS}) {
      String whole = export(ExportFormat.CSV, 0, size).strip();
      assertEquals(size, load(whole, false, true));
      assertThrows(
          IOException.class, () -> load(whole.substring(0, whole.length() - 1), false, true));
    }
  }

  @Test
  void shortExportsMayBeJoinedAndAddedTo() throws IOException {
    String small = export(ExportFormat.CSV, 100, 30);
    String large = export(ExportFormat.CSV, 0, ROWS);
    assertEquals(60 + ROWS, load(small + large + small, true, false));
    assertEquals(33, load(small + plain(3).strip(), false, false));
    assertRefused(large + firstLines(small, 21), false);
    assertRefused(small + firstLines(large, 21), false);
    assertEquals(20, load(firstLines(small, 21), false, true));
  }

  @ParameterizedTest
  @EnumSource(
      names = {"JSON", "PARQUET"},
      mode = EnumSource.Mode.EXCLUDE)
  void aTinyExportHidesNoSealBehindIt(ExportFormat format) throws IOException {
    for (int trial = 0; trial < 100; trial++) {
      int size = trial < 60 ? 1 : trial % 12;
      String tiny = export(format, 1000 * trial, size);
      String large = export(format, 1000 * trial + 100, ROWS);
      assertEquals(2 * (size + ROWS), load(tiny + large + tiny + large, false, false));
      String below = format == ExportFormat.NDJSON ? large : large.split("\n", 2)[1];
      assertEquals(size + ROWS, load(tiny + below, false, false));
      assertRefused(tiny + firstLines(large, 40), false);
      assertRefused(large + tiny + firstLines(large, 40), false);
    }
  }

  @Test
  void eachHeaderMayBeginAnExport() throws IOException {
    String large = export(ExportFormat.CSV, 100, ROWS);
    assertEquals(50 + ROWS, load(plain(50) + large, false, false));
    assertRefused(plain(50) + large.substring(0, large.length() - 3), false);
    assertRefused(firstLines(export(ExportFormat.CSV, 0, 30), 21) + large, false);
  }

  @Test
  void anExportOfAnySizeKeepsItsLines() throws IOException {
    for (int size = 0; size < 150; size++) {
      String export = export(ExportFormat.CSV, 0, size);
      assertEquals(plain(size).lines().sorted().toList(), export.lines().sorted().toList());
      assertEquals(size, load(export, true, false));
    }
  }

  /** A store gives rows back in the order in which an import of an export brought them. */
  @Test
  void aShortExportNeverOpensLikeALongOne() throws IOException {
    for (int size = 12; size <= 32; size++) {
      byte[] head = firstLines(export(ExportFormat.CSV, 0, ROWS), 1 + size).getBytes(UTF_8);
      var stream = new CsvStream(Tags.NONE);
      stream.page(
          Input.parse(InputFormat.CSV, InputOptions.DEFAULTS, head, Long.MAX_VALUE / 2).rows());
      assertEquals(size, load(new String(stream.end(), UTF_8), false, false));
    }
  }

  @Test
  void ordinaryFilesNeedNoLastLineEnd() throws IOException {
    assertEquals(ROWS, load(plain(ROWS).strip(), false, false));
    assertEquals(20, load(Samples.HEADER + plain(1).split("\n", 2)[1].repeat(20), false, false));
  }

  @Test
  void exportsMayBeJoinedAddedToAndFiltered() throws IOException {
    String one = export(ExportFormat.CSV, 0, ROWS);
    String two = export(ExportFormat.CSV, 100, ROWS);
    assertEquals(2 * ROWS, load(one + two, true, false));
    assertEquals(ROWS + 3, load(one + plain(3), true, false));
    assertRefused(firstLines(one, 40) + two, true);
    assertRefused(one + firstLines(two, 40), true);
    for (int line = 1; line < ROWS; line++) {
      var lines = new ArrayList<>(one.lines().toList());
      lines.remove(line);
      assertEquals(ROWS - 1, load(String.join("\n", lines) + "\n", true, false));
    }
    assertEquals(39, load(firstLines(one, 40), false, true));
    assertThrows(IOException.class, () -> load(one.substring(0, one.length() - 3), false, true));
  }

  /** Files that users hold depend on this order. */
  @Test
  void theSealNeverChanges() throws IOException {
    assertEquals(
        "0 4 3 8 6 11 2 10 9 7 5 1 18 17 20 28 31 13 23 22 16 26 12 24 30 14 19 15 27 21 25 29 33 32",
        export(ExportFormat.CSV, 0, 34)
            .lines()
            .skip(1)
            .map(line -> line.substring(1, line.indexOf(',')))
            .collect(Collectors.joining(" ")));
  }

  @ParameterizedTest
  @EnumSource(names = "PARQUET", mode = EnumSource.Mode.EXCLUDE)
  void onlyWhatAnExportWroteCountsAsOne(ExportFormat format, @TempDir Path dir) throws IOException {
    Path file = dir.resolve("file");
    for (int size : new int[] {0, 1, 9000}) {
      String export = export(format, 0, size);
      assertTrue(ExportText.isExport(Files.writeString(file, export)));
      assertFalse(ExportText.isExport(Files.writeString(file, export + "mine\n")));
      if (size > 0) {
        assertFalse(ExportText.isExport(Files.writeString(file, export.replace(".321", ".3210"))));
      }
    }
  }

  @Test
  void aChangeToAnyRowShows() throws IOException {
    for (int size = 0; size < 70; size++) {
      assertTrue(isUnchanged(export(ExportFormat.CSV, 0, size)), size + " rows");
    }
    for (int size : new int[] {11, 24, 32, 45, 100}) {
      String export = export(ExportFormat.CSV, 0, size);
      for (String line : export.lines().skip(1).toList()) {
        assertFalse(isUnchanged(export.replace(line, line + "7")), line);
        assertFalse(isUnchanged(export.replace(line + "\n", "")), line);
        assertFalse(isUnchanged(export + "other " + line + "\n"), line);
      }
    }
  }

  private static boolean isUnchanged(String csv) {
    var check = new ExportSeal.Check(Tags.NONE);
    check.add(
        Input.parse(InputFormat.CSV, InputOptions.DEFAULTS, csv.getBytes(UTF_8), Long.MAX_VALUE / 2)
            .rows());
    return check.isUnchanged();
  }

  private static Rows rows(int from, int count) {
    var rows = new RowsBuilder(count);
    for (int n = from; n < from + count; n++) {
      rows.add("s" + n, Samples.START_MILLIS + n, n, -n, VALUE_E6);
    }
    return rows.build();
  }

  private static String plain(int size) {
    return Samples.HEADER + new String(CsvExport.page(rows(0, size), Tags.NONE), UTF_8);
  }

  private static String export(ExportFormat format, int from, int size) throws IOException {
    var stream = new CsvStream(Tags.NONE);
    var csv = new ByteArrayOutputStream();
    for (int done = 0; done < size; done += 7) {
      csv.writeBytes(stream.page(rows(from + done, Math.min(7, size - done))));
    }
    csv.writeBytes(stream.end());
    var out = new ByteArrayOutputStream();
    ExportText.write(format, Tags.NONE, new ByteArrayInputStream(csv.toByteArray()), out);
    return out.toString(UTF_8);
  }

  private static String firstLines(String text, int count) {
    return text.lines().limit(count).collect(Collectors.joining("\n", "", "\n"));
  }

  private static void assertRefused(String part, boolean piped) {
    var refusal = assertThrows(Exception.class, () -> load(part, piped, false), part);
    assertTrue(
        refusal instanceof IOException || refusal instanceof BadInputException, refusal.toString());
  }

  /** Reads as import does, and checks that no row with a shortened value is handed on. */
  private static int load(String text, boolean piped, boolean partial) throws IOException {
    var options = InputOptions.of(Map.of("on_error", "skip"));
    var in = new BufferedInputStream(new ByteArrayInputStream(text.getBytes(UTF_8)));
    var settings = new ImportReader.Settings(null, options, false, partial, false);
    List<Rows> batches = new ArrayList<>();
    try {
      (piped
              ? ImportReader.ofPipe(new Pipe(in, _ -> false), settings)
              : ImportReader.ofFile(in, settings))
          .read(_ -> {}, batch -> batches.add(batch.rows()));
    } finally {
      Rows all = Rows.join(batches);
      for (int row = 0; row < all.size(); row++) {
        assertEquals(VALUE_E6, all.valueE6()[row]);
      }
    }
    return Rows.join(batches).size();
  }
}
