package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.input.export.BackupWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A nightly backup to one file, which may be the only copy of what the cluster has lost. */
class ReplacedBackupIT {
  @TempDir Path dir;

  @Test
  void aDatasetOfTheSameNameDoesNotReplaceIt() throws Exception {
    Path file = dir.resolve("nightly.backup");
    try (var first = TestCluster.start(dir.resolve("first"), 1);
        var second = TestCluster.start(dir.resolve("second"), 1)) {
      first.write(0, "speed", Samples.csv(0, 100));
      Gridfold.run("backup", file, "--url", first.urls()).succeeded();
      Gridfold.run("backup", file, "--url", first.urls()).succeeded();
      byte[] good = Files.readAllBytes(file);
      Gridfold.run("delete", "speed", "--yes", "--url", first.urls()).succeeded();
      long cut = first.write(0, "speed", Samples.csv(0, 1)).get("cut").asLong();
      for (long reached = 0; reached < cut; ) {
        reached = second.write(0, "speed", Samples.csv(0, 1)).get("cut").asLong();
      }
      for (TestCluster cluster : List.of(first, second)) {
        var refused = Gridfold.run("backup", file, "--url", cluster.urls());
        assertEquals(1, refused.status(), refused.err());
        assertTrue(refused.err().contains("--overwrite"), refused.err());
        assertArrayEquals(good, Files.readAllBytes(file));
      }
    }
  }

  @Test
  void aFileThatHasNoIdsIsKeptBesideTheFirstThatHas() throws Exception {
    Path file = Files.createDirectory(dir.resolve("backups")).resolve("nightly.backup");
    var catalog = new Service.Catalog(1, List.of(new Service.DatasetInfo("speed", 0, 0)));
    byte[] old = new BackupWriter(catalog).start();
    Files.write(file, old);
    try (var cluster = TestCluster.start(dir.resolve("cluster"), 1)) {
      for (int night = 0; night < 2; night++) {
        cluster.write(0, "speed", Samples.csv(0, 1));
        Gridfold.run("backup", file, "--url", cluster.urls()).succeeded();
      }
    }
    try (var files = Files.list(file.getParent())) {
      List<Path> kept = files.filter(one -> !one.equals(file)).toList();
      assertEquals(1, kept.size());
      assertArrayEquals(old, Files.readAllBytes(kept.getFirst()));
    }
  }
}
