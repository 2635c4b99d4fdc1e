package io.gridfold.cli.operator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Each reading's value is another power of two, so a sum names the readings that count. */
class ErasingIT {
  private static final String DRIVER = "the-driver-who-asked";
  private static final String HEADER = "sensor,time,lat,lon,value\n";
  private static final String DRIVERS_ROWS =
      DRIVER + ",2025-05-01T08:00:00Z,48,11,1\n" + DRIVER + ",2025-05-02T08:00:00Z,48,179.5,2\n";
  private static final String OTHERS = "bus,2025-05-01T08:00:00Z,48,11,4\n";
  private static final String RIGHT = "broken,2025-05-01T08:00:00Z,48,-179.5,8\n";
  private static final String WRONG = "broken,2025-05-01T08:00:01Z,48,179.5,16\n";
  private static final String CORRECTED = "broken,2025-05-01T08:00:01Z,48,179.5,32\n";
  private static final String TO = "--to=2025-06-01T00:00:00Z";

  @TempDir Path dir;
  private TestCluster cluster;

  private Gridfold.Result run(Object... words) throws Exception {
    return Gridfold.run(
        Stream.concat(Stream.of(words), Stream.of("--url", cluster.urls())).toArray());
  }

  private int sum(String dataset) throws Exception {
    return cluster.totals(0, dataset).get("sum").asInt();
  }

  /** Running nodes delete files meanwhile, which would fail {@code Files.walk}. */
  private static boolean anyHas(Path path, String id) throws IOException {
    if (path.toFile().listFiles() instanceof File[] entries) {
      for (File entry : entries) {
        if (anyHas(entry.toPath(), id)) {
          return true;
        }
      }
      return false;
    }
    try {
      return new String(Files.readAllBytes(path), ISO_8859_1).contains(id);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Test
  void erasedReadingsStayOutOfAnswersFilesAndRestoresAndCorrectionsStayIn() throws Exception {
    Path nodes = dir.resolve("nodes");
    Path repository = Files.createDirectory(dir.resolve("repository"));
    Path pending = dir.resolve("pending.backup");
    Path recovered = dir.resolve("recovered.backup");
    try (var three = TestCluster.start(nodes, 3, "--set=checkpoint=2s")) {
      cluster = three;
      cluster.write(0, "speed", HEADER + DRIVERS_ROWS + OTHERS + RIGHT + WRONG);
      run("backup", "--to", repository).succeeded();
      assertTrue(anyHas(nodes, DRIVER));
      var unconfirmed = run("erase", "speed", "case", "--sensor", DRIVER, TO);
      assertTrue(unconfirmed.out().contains("This erases 2 readings"), unconfirmed.out());
      assertEquals("", run("erase", "speed").out());

      // A node that is down keeps the buffer from being trimmed, and so the erasure pending.
      cluster.write(0, "speed", HEADER + OTHERS);
      cluster.kill(2);
      run("erase", "speed", "case", "--sensor", DRIVER, TO, "--yes").succeeded();
      run("backup", pending).succeeded();
      cluster.restart(2);
      run(
              "erase",
              "speed",
              "day",
              "--from=2025-05-01T00:00:00Z",
              TO,
              "--bbox=179,47,-179,49",
              "--min-value=8",
              "--yes",
              "--wait")
          .succeeded();
      assertEquals(4, sum("speed"));
      assertFalse(anyHas(nodes, DRIVER));

      run("erase", "speed", "day", "--lift").succeeded();
      JsonNode reply = cluster.write(1, "speed", HEADER + DRIVERS_ROWS + RIGHT + CORRECTED);
      assertEquals(
          List.of(2, 2), List.of(reply.get("accepted").asInt(), reply.get("erased").asInt()));
      assertEquals(4 + 8 + 32, sum("speed"));
      run("backup", "--to", repository).succeeded();
    }
    Gridfold.run(
            "recover",
            nodes.resolve("node-0"),
            nodes.resolve("node-1"),
            nodes.resolve("node-2"),
            "--output",
            recovered,
            "--yes")
        .succeeded();

    try (var one = TestCluster.start(dir.resolve("new"), 1)) {
      cluster = one;
      checkRestore(4 + 8 + 32, repository);
      checkRestore(4, repository, "--backup=1");
      checkRestore(4 + 8 + 16, pending);
      checkRestore(4 + 8 + 32, recovered);
      assertFalse(anyHas(dir.resolve("new"), DRIVER));
    }
    try (var three = TestCluster.start(nodes, 3)) {
      cluster = three;
      run("backup", "--to", repository, "--rewrite").succeeded();
      checkRestore(4, repository, "--backup=1");
    }
  }

  /** The restored dataset refuses the driver, and takes the readings of the lifted erasure. */
  private void checkRestore(int expected, Object... source) throws Exception {
    run(Stream.concat(Stream.of("restore", "--as=again"), Stream.of(source)).toArray()).succeeded();
    assertEquals(expected, sum("again"), List.of(source).toString());
    JsonNode reply = cluster.write(0, "again", HEADER + DRIVERS_ROWS + WRONG);
    assertEquals(2, reply.get("erased").asInt());
    run("delete", "again", "--yes").succeeded();
  }
}
