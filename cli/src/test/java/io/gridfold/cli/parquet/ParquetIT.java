package io.gridfold.cli.parquet;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.Gridfold.Result;
import io.gridfold.cli.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ParquetIT {
  @Test
  void anExportImportsAsTheSameReadingsAsItsCsv(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("cluster"), 1)) {
      String url = "--url=" + cluster.urls();
      String csv = Samples.csv(0, 30_000);
      cluster.write(0, "first", csv);
      Path day = dir.resolve("day.parquet");
      Gridfold.run("export", url, "--dataset=first", "-o", day).succeeded();
      Gridfold.run("export", url, "--dataset=first", "-o", day).succeeded();

      Gridfold.run("import", url, "--dataset=second", day).succeeded();
      Samples.assertHolds(30_000, cluster, 0, "second");
      cluster.write(0, "second", csv);
      Samples.assertHolds(30_000, cluster, 0, "second");

      Path odd =
          Files.writeString(dir.resolve("odd.csv"), Samples.csv(0, 1).replace("car-0", "1.2E3"));
      Gridfold.run("import", url, "--dataset=odd", "--exponents=exact", odd).succeeded();
      Gridfold.run("export", url, "--dataset=odd", "-o", day).succeeded();
      Gridfold.run("import", url, "--dataset=odd", day).succeeded();
      Samples.assertHolds(1, cluster, 0, "odd");

      var piped = Gridfold.command("import", url, "--dataset=third", "-");
      piped.command().addAll(0, List.of("sh", "-c", "cat \"$0\" | \"$@\"", day.toString()));
      assertRefused("no pipe", Gridfold.run(piped, ""));
      assertEquals(404, cluster.get(0, "/v1/datasets/third/aggregate").statusCode());

      Path theirs = Path.of("src/test/resources/parquet/duckdb.parquet");
      Path copy = Files.copy(theirs, dir.resolve("theirs.parquet"));
      assertRefused("is not an export", Gridfold.run("export", url, "--dataset=first", "-o", copy));
      assertEquals(-1, Files.mismatch(theirs, copy));
      assertRefused(
          "compressed already", Gridfold.run("export", url, "--dataset=first", "-o", day + ".gz"));
    }
  }

  @Test
  void anExportMayBeLargerThanItsCommandsHeap(@TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.start(dir.resolve("cluster"), 1)) {
      for (int from = 0; from < 700_000; from += 20_000) {
        cluster.write(
            0,
            "many",
            IntStream.range(from, from + 20_000)
                .mapToObj(n -> "x".repeat(48) + n + Samples.csvRow(n))
                .collect(Collectors.joining("", Samples.HEADER, "")));
      }
      Path file = dir.resolve("many.parquet");
      var export =
          Gridfold.command("export", "--url=" + cluster.urls(), "--dataset=many", "-o", file);
      export.environment().put("GRIDFOLD_JAVA_OPTS", "-Xmx80m");
      Gridfold.run(export, "").succeeded();
      try (var table = new ParquetInput(file)) {
        assertEquals(700_000, table.rows());
      }
    }
  }

  private static void assertRefused(String cause, Result result) {
    assertNotEquals(0, result.status());
    assertTrue(result.err().contains(cause), result.err());
  }
}
