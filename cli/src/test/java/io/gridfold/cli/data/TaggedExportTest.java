package io.gridfold.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.CsvStream;
import io.gridfold.input.ExportSeal;
import io.gridfold.input.Input;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** What guards an export's five fields guards its tags too. */
class TaggedExportTest {
  private static final Tags ALL = Tags.parse("class:truck,class:bus,heading");
  private static final Tags NO_BUSES = Tags.parse("class:truck,heading");

  @Test
  void aCutInTheLastTagIsRefused() throws IOException {
    for (int size : new int[] {13, 20, 33, 45, 100}) {
      String whole = export(size);
      assertEquals(size, load(whole, ALL, false));
      for (int lost = 2; lost < 12; lost++) {
        String part = whole.substring(0, whole.length() - lost);
        assertThrows(IOException.class, () -> load(part, ALL, false));
        assertThrows(IOException.class, () -> load(part, ALL, true));
      }
    }
    assertEquals(100, load(export(100).strip(), NO_BUSES, true));
  }

  @Test
  void aSkippedRowHidesNoBreak() {
    for (String row : export(60).lines().skip(1).limit(50).toList()) {
      String part =
          export(60)
              .replace(row, row.replace("truck", "bus"))
              .lines()
              .limit(51)
              .collect(Collectors.joining("\n", "", "\n"));
      assertThrows(IOException.class, () -> load(part, NO_BUSES, false), row);
    }
  }

  @Test
  void aSkippedRowIsTheOnlyOneLeftOut() throws IOException {
    for (String row : export(60).lines().skip(1).toList()) {
      assertEquals(59, load(export(60).replace(row, row.replace("truck", "bus")), NO_BUSES, false));
    }
  }

  @Test
  void aKilledExportIsRefusedThoughItsRowsWereChanged() throws IOException {
    String renamed = export(60).replace("car-", "van-");
    String killed = renamed.substring(0, renamed.lastIndexOf(',') + 1);
    assertThrows(IOException.class, () -> load(killed, ALL, false));
    assertEquals(60, load(killed, Tags.NONE, false), "a file with unused columns");
  }

  @Test
  void aChangeToAnyTagShows() {
    for (int size : new int[] {57, 58, 100}) {
      String export = export(size);
      assertFalse(check(export, ALL).mayMissChange());
      assertFalse(check(export, Tags.parse("heading,class:bus,class:truck")).mayMissChange());
      for (String row : export.lines().skip(1).toList()) {
        for (String cells : List.of(",bus,273", ",,273", ",truck,27", ",truck,")) {
          assertTrue(
              check(export.replace(row, row.replace(",truck,273", cells)), ALL).mayMissChange(),
              row);
        }
      }
    }
  }

  /** Release 0.5.0 wrote that order, and looks for it. */
  @Test
  void theOtherSealingRowsAreAsInAnExportWithNoTags() throws IOException {
    for (int size = 0; size < 70; size++) {
      assertTrue(check(export(size), Tags.NONE).isUnchanged());
    }
    String older =
        export(100, Tags.NONE)
            .replace("\n", ",truck,273\n")
            .replaceFirst("truck,273", "class,heading");
    assertEquals(100, load(older, ALL, false));
    assertTrue(check(older, ALL).isUnchanged() && check(older, ALL).mayMissChange());
  }

  @Test
  void aTagCannotMakeAnExportLookLikeGeoJson() throws IOException {
    Tags tags = Tags.parse("type:Feature,heading");
    var out = new ByteArrayOutputStream();
    ExportText.write(
        ExportFormat.NDJSON, tags, new ByteArrayInputStream(export(3, tags).getBytes(UTF_8)), out);
    assertEquals(3, load(out.toString(UTF_8), tags, false));
  }

  private static ExportSeal.Check check(String csv, Tags tags) {
    var check = new ExportSeal.Check(tags);
    check.add(
        Input.parse(
                InputFormat.CSV,
                InputOptions.of(Map.of(), tags).droppingTags(),
                csv.getBytes(UTF_8),
                Long.MAX_VALUE / 2)
            .rows());
    return check;
  }

  private static String export(int size) {
    return export(size, ALL);
  }

  private static String export(int size, Tags tags) {
    var stream = new CsvStream(tags);
    var csv = new ByteArrayOutputStream();
    for (int n = 0; n < size; n++) {
      var row = new RowsBuilder(1).add("car-" + n, Samples.START_MILLIS + n, n, n, n);
      row.tagLast(tags.code(new int[] {1, 274}));
      csv.writeBytes(stream.page(row.build()));
    }
    csv.writeBytes(stream.end());
    return csv.toString(UTF_8);
  }

  private static int load(String text, Tags tags, boolean partial) throws IOException {
    var options = InputOptions.of(Map.of("on_error", "skip", "drop_tags", "true"), tags);
    var in = new BufferedInputStream(new ByteArrayInputStream(text.getBytes(UTF_8)));
    List<Rows> batches = new ArrayList<>();
    ImportReader.ofFile(in, new ImportReader.Settings(null, options, false, partial, false))
        .read(_ -> {}, batch -> batches.add(batch.rows()));
    return Rows.join(batches).size();
  }
}
