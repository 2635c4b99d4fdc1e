package io.gridfold.input;

import static io.gridfold.input.Inputs.show;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.input.export.Backup;
import io.gridfold.input.export.BackupReader;
import io.gridfold.input.export.BackupWriter;
import io.gridfold.input.export.CsvExport;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.text.BadInputException;
import io.gridfold.input.text.Decimals;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.RowsCodec;
import io.gridfold.reading.Tags;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Assume;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;

/** What is written comes back unchanged, and what is damaged is refused and crashes nothing. */
class RoundTripTest {
  private static final Rows ONE = new RowsBuilder(1).add("=a", 5, -1, 2, 1_234_000).build();
  private static final Service.Catalog CATALOG =
      new Service.Catalog(
          42,
          List.of(
              new Service.DatasetInfo("empty", 0, 0), new Service.DatasetInfo("speed", 9000, 77)));

  @Property(tries = 2000)
  void exportThenWriteIsTheIdentity(@ForAll("rows") Rows rows) {
    byte[] csv = join(CsvExport.header(Tags.NONE), CsvExport.page(rows, Tags.NONE));
    assertEquals(show(rows), show(Inputs.parse(InputFormat.CSV, csv).rows()));
  }

  @Example
  void aSensorMaySpellTheMarkOfAnotherFormat() {
    for (int length = 1; length <= 58; length++) {
      var rows = new RowsBuilder(0);
      for (int row = 0; row < 5; row++) {
        rows.add(row < 2 ? "a".repeat(60) : "a".repeat(length) + "ustar\0", 0, 0, 0, 0);
      }
      exportThenWriteIsTheIdentity(rows.build());
    }
  }

  @Example
  void anExportHoldsNoFormula() {
    assertEquals(
        "'=a,1970-01-01T00:00:00.005Z,-0.0000001,0.0000002,1.234\n",
        new String(CsvExport.page(ONE, Tags.NONE), UTF_8));
  }

  @Property(tries = 300)
  void aBackupReadsBack(@ForAll("rows") Rows rows) throws IOException {
    assertEquals(show(rows), restore(join(frames(rows))));
  }

  @Example
  void aLargePageIsDivided() throws IOException {
    var rows = new RowsBuilder(0);
    for (int row = 0; row <= Backup.MAX_PAGE_ROWS; row++) {
      rows.add("s", row, 0, 0, 0);
    }
    var sizes = new ArrayList<Integer>();
    new BackupReader(new ByteArrayInputStream(join(frames(rows.build()))))
        .forEachPage(page -> sizes.add(page.rows().size()));
    assertEquals(List.of(Backup.MAX_PAGE_ROWS, 1), sizes);
  }

  @Example
  void everyPartAndEveryFlippedBitOfABackupIsRefused() {
    byte[][] frames = frames(ONE);
    byte[] whole = join(frames);
    for (int bit = 0; bit < 8 * whole.length; bit++) {
      byte[] flipped = whole.clone();
      flipped[bit / 8] ^= (byte) (1 << bit % 8);
      byte[] part = Arrays.copyOf(whole, bit / 8);
      assertThrows(BadInputException.class, () -> restore(flipped));
      assertThrows(BadInputException.class, () -> restore(part));
    }
    assertThrows(BadInputException.class, () -> restore(join(frames[0], frames[2])));
    assertThrows(BadInputException.class, () -> restore(join(whole, whole)));
  }

  @Property(tries = 5000)
  void damagedRowsAreRefusedOrWellFormed(
      @ForAll("rows") Rows rows, @ForAll @IntRange(max = 60) int at, @ForAll byte change) {
    byte[] bytes = RowsCodec.encode(rows);
    assertEquals(show(rows), show(RowsCodec.decode(bytes)));
    byte[] part = Arrays.copyOf(bytes, at % bytes.length);
    assertThrows(IllegalArgumentException.class, () -> RowsCodec.decode(part));
    bytes[at % bytes.length] = change;
    Rows decoded;
    try {
      decoded = RowsCodec.decode(bytes);
    } catch (IllegalArgumentException e) {
      return;
    }
    assertEquals(decoded.size(), show(decoded).size());
    assertTrue(decoded.heapBytes() <= 2 * bytes.length);
  }

  @Property(tries = 16_800)
  void damagedTextIsRefusedOrReadAsValidRows(
      @ForAll InputFormat format, @ForAll boolean skip, @ForAll long seed) {
    Assume.that(format != InputFormat.PARQUET);
    String object =
        "{\"sensor\":\"é\",\"time\":1799136000250,\"lat\":5.5,\"lon\":1e2,\"value\":\"4\"}";
    byte[] body =
        Inputs.utf8(
            switch (format) {
              case PARQUET -> throw new AssertionError("it is no text");
              case CSV ->
                  "# t\nsensor,time,lat,lon,value\n"
                      + "\"é\",2027-01-05T08:00:00.2+01,5.5,1e2,4.125\n".repeat(3);
              case NDJSON -> (object + "\n").repeat(3);
              case JSON -> "[" + object + "," + object + "]";
              case GEOJSON ->
                  "{\"features\":[@,@]}"
                      .replace(
                          "@",
                          "{\"geometry\":{\"coordinates\":[1e2,5.5]},\"properties\":"
                              + object
                              + "}");
              case LINE ->
                  "m,id=é\\ a lat=5.5,lon=1e2,x=\"y\",value=4i 1799136000250000000\n".repeat(3);
            });
    var random = new Random(seed);
    byte[] likely = Inputs.utf8("\",;\n\r\t .-e09{}[]:\\'#\0");
    for (int changes = 1 + random.nextInt(4); changes > 0; changes--) {
      body[random.nextInt(body.length)] =
          random.nextInt(4) == 0 ? (byte) random.nextInt() : likely[random.nextInt(likely.length)];
    }
    Rows rows;
    try {
      rows = Inputs.parse(format, body, "on_error=" + (skip ? "skip" : "fail")).rows();
    } catch (BadInputException e) {
      assertTrue(e.getMessage().chars().noneMatch(Character::isISOControl), e.getMessage());
      return;
    }
    byte[] again = join(CsvExport.header(Tags.NONE), CsvExport.page(rows, Tags.NONE));
    assertEquals(show(rows), show(Inputs.parse(InputFormat.CSV, again).rows()));
  }

  @Provide
  Arbitrary<Rows> rows() {
    Arbitrary<String> sensors =
        Arbitraries.oneOf(
            Arbitraries.strings()
                .withChars("a'=+-@\t\r\n \",;#\\\0é\ufeff")
                .ofMinLength(1)
                .ofMaxLength(5),
            Arbitraries.strings().withChars("'=").ofLength(64),
            Arbitraries.of(
                    "\n",
                    "\r\n",
                    ",",
                    "\"",
                    "b",
                    "08:00",
                    ",52.5,13.4",
                    ",1",
                    "'",
                    "ustar\0",
                    ",2024-03-05T08:01:00.000Z,1,2,3")
                .list()
                .ofMinSize(1)
                .ofMaxSize(7)
                .map(parts -> String.join("", parts))
                .filter(name -> name.length() <= Rows.MAX_SENSOR_BYTES),
            Arbitraries.of("7", "007", "\ud83d\ude97", "sensor"));
    return Combinators.combine(
            sensors,
            Arbitraries.longs().between(0, Inputs.NOW),
            Arbitraries.integers().between(-900_000_000, 900_000_000),
            Arbitraries.integers().between(-1_800_000_000, 1_800_000_000),
            Arbitraries.longs().between(1 - Decimals.LIMIT, Decimals.LIMIT - 1))
        .as((sensor, time, lat, lon, value) ->
            new RowsBuilder(1).add(sensor, time, lat, lon, value).build())
        .list()
        .ofMaxSize(5)
        .map(singles -> {
          var rows = new RowsBuilder(0);
          singles.forEach(single -> rows.add(single, 0));
          return rows.build();
        });
  }

  private static byte[][] frames(Rows rows) {
    var writer = new BackupWriter(CATALOG);
    return new byte[][] {writer.start(), writer.page("speed", rows), writer.end()};
  }

  private static List<String> restore(byte[] backup) throws IOException {
    var reader = new BackupReader(new ByteArrayInputStream(backup));
    assertEquals(CATALOG, reader.catalog());
    var shown = new ArrayList<String>();
    reader.forEachPage(page -> {
      assertEquals("speed", page.dataset());
      shown.addAll(show(page.rows()));
    });
    return shown;
  }

  private static byte[] join(byte[]... parts) {
    var out = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(out::writeBytes);
    return out.toByteArray();
  }
}
