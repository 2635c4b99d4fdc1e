package io.gridfold.cli.data;

import static io.gridfold.cli.data.ExportFormat.CSV;
import static io.gridfold.cli.data.ExportFormat.JSON;
import static io.gridfold.cli.data.ExportFormat.NDJSON;
import static io.gridfold.cli.data.ExportFormat.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridfold.reading.Tags;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExportFormatTest {
  @Test
  void theNameDecides() {
    assertEquals(JSON, choose("a.csv/b.json", null));
    assertEquals(NDJSON, choose("B.JSONL.GZ", null));
    assertEquals(NDJSON, choose("b.ndjson", NDJSON));
    for (String plain : List.of("-", "b", "b.gz", "b.txt", "b.2021-06-01", "/dev/stdout")) {
      assertEquals(CSV, choose(plain, null));
      assertEquals(TABLE, choose(plain, TABLE));
    }
    assertEquals(JSON, choose("b.tmp", JSON));
  }

  @Test
  void aNameThatSaysSomethingElseIsRefused() {
    for (String other : List.of("b.parquet", "b.xlsx", "b.csv.zst", "b.geojson.gz", "b.json")) {
      assertThrows(IllegalArgumentException.class, () -> choose(other, CSV));
    }
    assertThrows(IllegalArgumentException.class, () -> choose("b.dbf", null));
  }

  private static ExportFormat choose(String name, ExportFormat asked) {
    return ExportFormat.choose(Path.of(name), asked);
  }

  @Test
  void emptyLinesAreLeftOutUnlessQuoted() throws IOException {
    var out = new ByteArrayOutputStream();
    ExportText.write(
        ExportFormat.CSV,
        Tags.NONE,
        new ByteArrayInputStream("h\n\n\n\"a\n\nb\",1\n\nc,2\n\n".getBytes(UTF_8)),
        out);
    assertEquals("h\n\"a\n\nb\",1\nc,2\n", out.toString(UTF_8));
  }
}
