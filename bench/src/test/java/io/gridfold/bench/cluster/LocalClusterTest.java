package io.gridfold.bench.cluster;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  /** Stands for {@code local} with one node, which ends with status 3 when it is started again. */
  private static final String LAUNCHER =
      """
      #!/bin/sh
      mkdir "$3/node-0"
      echo first start > "$3/node-0.log"
      sleep 600 &
      printf '[{"url": "http://127.0.0.1:1", "pid": %s, "dir": "%s", "command": %s}]' \\
        $! "$3/node-0" '["sh", "-c", "echo no heap; exit 3"]' > "$3/nodes.json"
      wait $! || echo "node-0 ended with status $?. See its log."
      exec sleep 600
      """;

  private static LocalCluster start(Path dir) throws Exception {
    Path launcher = Files.writeString(dir.resolve("launcher"), LAUNCHER);
    assertTrue(launcher.toFile().setExecutable(true));
    var cluster = new LocalCluster(launcher, false, null, List.of(), OptionalInt.empty());
    cluster.awaitNodes();
    return cluster;
  }

  @Test
  void aNodeThatEndsUnaskedEndsTheRunAndLeavesItsLogAndStatus(@TempDir Path dir) throws Exception {
    Path log;
    try (var cluster = start(dir)) {
      log = cluster.log();
      Callable<Boolean> endless =
          () -> {
            cluster.kill(0);
            cluster.restart(0);
            return new CountDownLatch(1).await(5, TimeUnit.MINUTES);
          };
      String message = assertThrows(IOException.class, () -> cluster.watch(endless)).getMessage();
      assertTrue(message.matches("(?s)node-0 ended unasked, with status 3\\..*no heap"), message);
    }
    assertTrue(Files.readString(log).contains("node-0 ended unasked, with status 3."));
    assertEquals("first start\nno heap\n", Files.readString(log.resolveSibling("node-0.log")));
    assertFalse(Files.exists(log.resolveSibling("node-0")));
    Processes.deleteTree(log.getParent());
  }

  @Test
  void aDrillsKillIsNoFailureAndLeavesNothing(@TempDir Path dir) throws Exception {
    Path log;
    try (var cluster = start(dir)) {
      log =
          cluster.watch(() -> {
            cluster.kill(0);
            return cluster.log();
          });
    }
    assertFalse(Files.exists(log.getParent()));
  }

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
