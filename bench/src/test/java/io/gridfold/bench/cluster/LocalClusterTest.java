package io.gridfold.bench.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  @Test
  void itRefusesTheFolderOfAStoppedCluster(@TempDir Path dir) throws IOException {
    Files.writeString(dir.resolve("cluster.json"), "{}");
    var refusal =
        assertThrows(
            IOException.class,
            () ->
                new LocalCluster(
                    dir.resolve("launcher"), false, dir, List.of(), OptionalInt.empty()));
    assertEquals(
        dir + " holds a cluster already; a benchmark needs a new folder", refusal.getMessage());
  }
}
