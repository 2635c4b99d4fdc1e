package io.gridfold.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.client.GridfoldException;
import io.gridfold.input.export.BackupReader;
import io.gridfold.input.export.BackupWriter;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever a node can have acknowledged, by any clock, comes back from a backup and an export. */
class EveryReadingComesBackIT {
  private static final long LAST_MILLIS = Instant.parse("9999-12-31T23:59:59.999Z").toEpochMilli();
  private static final long MAX_VALUE_E6 = 999_999_999_999_999_999L;
  private static final List<String> PIECES =
      List.of(
          ("\n|\r|\r\n|,|;|\t|\"|'|=|-|#|\\| |\0|\ufeff|\u00a0|\u2028|\u0085|é|\ud83d\ude97|?|7|08:00"
                  + "|,52.5,13.4|,2024-03-05T08:01:00.000Z,1,2,3|sensor,time,lat,lon,value"
                  + "|THIS EXPORT BROKE OFF AND IS NOT WHOLE|{\"sensor\":\"|Feature")
              .split("\\|"));

  @TempDir static Path dir;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(dir.resolve("nodes"), 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void anySensorTimePlaceAndValue() throws Exception {
    Rows rows = draw(new Random(1), 30_000);
    Path backup = dir.resolve("taken.backup");
    var catalog = new Service.Catalog(7, List.of(new Service.DatasetInfo("saved", 0, 0)));
    var writer = new BackupWriter(catalog);
    try (var out = Files.newOutputStream(backup)) {
      out.write(writer.start());
      out.write(writer.page("saved", rows));
      out.write(writer.end());
    }
    Gridfold.run("restore", "--dry-run", backup).succeeded();
    run("restore", backup).succeeded();
    List<String> formats = List.of("csv", "json", "ndjson", "table");
    for (String format : formats) {
      Path file = dir.resolve(format);
      run("export", "--dataset=saved", "--format=" + format, "-o", file).succeeded();
      assertTrue(ExportText.isExport(file), format);
      run("import", "--dataset=" + format, file).succeeded();
    }

    Path again = dir.resolve("again.backup");
    run("backup", again).succeeded();
    var held = new HashMap<String, Set<List<Object>>>();
    try (var in = Files.newInputStream(again)) {
      new BackupReader(in)
          .forEachPage(page ->
              held.computeIfAbsent(page.dataset(), _ -> new HashSet<>())
                  .addAll(readings(page.rows())));
    }
    assertTrue(readings(rows).equals(held.get("saved")));
    formats.forEach(format -> assertTrue(held.get("saved").equals(held.get(format)), format));
  }

  @Test
  void otherWritesAreStillHeldToTheClock() throws Exception {
    String csv = Samples.csv(0, 50) + "late,2099-01-01T00:00:00.000Z,1,2,3\n";
    var client = io.gridfold.client.Gridfold.at(List.of(cluster.url(0))).build();
    var refusal =
        assertThrows(
            GridfoldException.class,
            () -> client.write("new", "text/csv", csv.getBytes(UTF_8), Map.of()));
    assertEquals(400, refusal.status());
    Path file = Files.writeString(dir.resolve("new.csv"), csv);
    var refused = run("import", "--dataset=new", file);
    assertEquals(1, refused.status());
    assertTrue(refused.err().contains("--future"), refused.err());
    run("import", "--dataset=new", "--future", file).succeeded();
    assertEquals(51, cluster.totals(0, "new").get("count").asLong());
  }

  private static Rows draw(Random random, int count) {
    var rows = new RowsBuilder(count);
    while (rows.size() < count) {
      var sensor = new StringBuilder();
      for (int left = 1 + random.nextInt(8); left > 0; left--) {
        int any = random.nextInt(random.nextBoolean() ? 0x100 : Character.MAX_CODE_POINT + 1);
        if (random.nextInt(5) > 0) {
          sensor.append(PIECES.get(random.nextInt(PIECES.size())));
        } else if (any != 0xfffd && Character.getType(any) != Character.SURROGATE) {
          sensor.appendCodePoint(any);
        }
      }
      int bytes = sensor.toString().getBytes(UTF_8).length;
      if (bytes > 0 && bytes <= Rows.MAX_SENSOR_BYTES) {
        rows.add(
            sensor.toString(),
            Math.abs(upTo(random, LAST_MILLIS)),
            (int) upTo(random, 900_000_000),
            (int) upTo(random, 1_800_000_000),
            upTo(random, MAX_VALUE_E6));
      }
    }
    return rows.build();
  }

  /** Of either sign and any magnitude, often round, and often at the limit. */
  private static long upTo(Random random, long most) {
    long size = random.nextInt(10) == 0 ? most : random.nextLong(most) >> random.nextInt(40);
    size -= random.nextInt(3) == 0 ? size % 1000 : 0;
    return random.nextBoolean() ? size : -size;
  }

  private static Set<List<Object>> readings(Rows rows) {
    var readings = new HashSet<List<Object>>();
    for (int row = 0; row < rows.size(); row++) {
      readings.add(
          List.of(
              rows.sensor(row),
              rows.timeMillis()[row],
              rows.latE7()[row],
              rows.lonE7()[row],
              rows.valueE6()[row]));
    }
    return readings;
  }

  private static Gridfold.Result run(Object... arguments) throws Exception {
    var command = Gridfold.command(arguments);
    command.command().add("--url=" + cluster.urls());
    return Gridfold.run(command, "");
  }
}
