package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.runtime.Fatal;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HaltIT {
  @Test
  void aFailedDiskCallStopsTheNodeAndSaysWhy(@TempDir Path dir) throws Exception {
    Files.writeString(dir.resolve("ledger"), "a file where a folder belongs");
    int port = Gridfold.freePorts(2);
    var node =
        Gridfold.run(
            "node",
            "--name=a",
            "--dir=" + dir,
            "--memory=512m",
            "--port=" + port,
            "--peer-port=" + (port + 1),
            "--founders=a=127.0.0.1:" + (port + 1));
    assertEquals(Fatal.STATUS, node.status(), node.err());
    assertTrue(node.err().contains("cannot use " + dir.resolve("ledger")), node.err());
    assertTrue(node.err().contains("something else is in the place of a file"), node.err());
    assertFalse(node.err().contains("replace its disk"), node.err());
  }

  /**
   * A query meets a short file through its mapping, or the scrubber finds it. But a store soon
   * writes its first files again, which may mend them before anything is copied.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatIsCutShortUnderARunningNodeIsRepairedAndDoesNotStopIt(
      boolean lasting, @TempDir Path dir) throws Exception {
    try (var cluster = TestCluster.start(dir, 3, "--set", "checkpoint=1s")) {
      var readings = new Readings();
      cluster.write(0, "speed", readings.next(20_000));
      Path tiles = Path.of(cluster.node(0).dir(), "tiles");
      Gridfold.await(
          "a checkpoint", () -> cluster.json(0, "/v1/status").get("buffer_bytes").asLong() == 0);
      if (lasting) {
        Gridfold.await("the last checkpoint", () -> haveSettled(tiles));
      }
      for (File file : filesOfRows(tiles)) {
        try {
          Files.write(file.toPath(), new byte[0], StandardOpenOption.TRUNCATE_EXISTING);
        } catch (NoSuchFileException _) {
          assertFalse(lasting, file + " was replaced");
        }
      }
      readings.assertAllIn(cluster.totals(0, "speed"));
      Gridfold.await(
          "whole files",
          () -> filesOfRows(tiles).stream().mapToLong(File::length).min().orElse(0) > 0);
      if (lasting) {
        Gridfold.await(
            "a repair",
            () -> cluster.get(0, "/metrics").body().contains("gridfold_tile_copies_total 1"));
      }
      readings.assertAllIn(cluster.totals(0, "speed"));
    }
  }

  /** Whether the head is gone, and the files outlast three checkpoints. */
  private static boolean haveSettled(Path tiles) throws InterruptedException {
    List<File> before = filesOfRows(tiles);
    Thread.sleep(3_000);
    return before.stream().noneMatch(file -> file.getName().endsWith(".head"))
        && before.equals(filesOfRows(tiles));
  }

  private static List<File> filesOfRows(Path tiles) {
    return Stream.of(tiles.toFile().listFiles())
        .flatMap(tile -> Stream.ofNullable(tile.listFiles()).flatMap(Stream::of))
        .filter(file -> file.getName().matches(".*\\.(segment|slab|head)"))
        .sorted()
        .toList();
  }
}
