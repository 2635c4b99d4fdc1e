package io.gridfold.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.StoredReadings;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Tags;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvStreamTest {
  private static final long PAGE_NANOS = TimeUnit.SECONDS.toNanos(4);

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 50, 500})
  void aLongSearchIsNeverSilentForHalfAMinute(int rowsAtFirst) {
    for (int silentPages : List.of(30, 300)) {
      var csv = new CsvStream(Tags.NONE);
      var sent = new ByteArrayOutputStream();
      sent.writeBytes(csv.page(rows(0, rowsAtFirst), 0));
      int lastSent = 0;
      for (int page = 1; page <= silentPages; page++) {
        byte[] bytes = csv.page(Rows.NONE, page * PAGE_NANOS);
        sent.writeBytes(bytes);
        lastSent = bytes.length > 0 ? page : lastSent;
        assertTrue(page - lastSent < 7);
      }
      String broken = sent.toString(UTF_8) + new String(csv.brokenEnd(), UTF_8);
      assertTrue(
          broken.startsWith(CsvExport.HEADER + "\n")
              && broken.endsWith("\n" + CsvExport.BROKEN_OFF),
          broken);
      sent.writeBytes(csv.page(rows(rowsAtFirst, 600), silentPages * PAGE_NANOS));
      sent.writeBytes(csv.end());
      Parsed read =
          Input.parse(
              InputFormat.CSV,
              InputOptions.DEFAULTS,
              sent.toByteArray(),
              StoredReadings.CLOCK_MILLIS);
      assertEquals(600, read.rows().size());
      assertEquals(599 * 300, Arrays.stream(read.rows().valueE6(), 0, 600).sum());
    }
  }

  private static Rows rows(int from, int until) {
    var rows = new RowsBuilder(0);
    IntStream.range(from, until).forEach(n -> rows.add("car", 1_700_000_000_000L, 10, 10, n));
    return rows.build();
  }
}
