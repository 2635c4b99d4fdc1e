package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.env.MemoryAccount;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A large node warms up at every start, and nothing of that shows or stays. */
class WarmUpIT {
  /** It spares the other tests half a minute of compiling. */
  private static final String QUICK = "-XX:TieredStopAtLevel=1";

  private static final int MIB = 4_096;

  @TempDir Path dir;

  @Test
  void itServesMeanwhileAndLeavesNothingEvenIfItIsKilled() throws Exception {
    try (var cluster =
        TestCluster.start(dir, 1, Map.of("GRIDFOLD_JAVA_OPTS", QUICK), "--memory", MIB + "m")) {
      Path scratch = Path.of(cluster.node(0).dir(), "warm-up");
      String log = Files.readString(cluster.log(0));
      assertTrue(log.contains("INFO WarmUp"), log);
      assertFalse(log.contains("stand-in") || log.contains("WARN WarmUp"), log);
      assertFalse(Files.exists(scratch));
      var anonymous =
          Pattern.compile("\ngridfold_memory_anonymous_bytes (\\S+)\n")
              .matcher(cluster.get(0, "/metrics").body());
      assertTrue(anonymous.find());
      assertTrue(
          Double.parseDouble(anonymous.group(1)) > new MemoryAccount(MIB).heapMib() << 20,
          "the whole heap is in memory");
      assertEquals(0, cluster.json(0, "/v1/datasets").get("datasets").size());
      assertFalse(cluster.get(0, "/metrics").body().contains("made-up"));
      Gridfold.await("the stand-in's threads to end", () -> mainLoops(cluster.process(0)) == 1);

      cluster.kill(0);
      cluster.launch(0);
      Gridfold.await(
          "the stand-in's tiles", () -> Files.exists(scratch.resolve("stand-in-0/tiles")));
      cluster.write(0, "speed", new Readings().next(100));
      assertEquals(503, cluster.get(0, "/readyz").statusCode());

      cluster.kill(0);
      cluster.launch(0, "--warm-up=off");
      Gridfold.await("the leftovers to go", () -> !Files.exists(scratch));
      cluster.awaitReady(0);
      assertEquals(100, cluster.totals(0, "speed").get("count").asInt());
    }
  }

  private static int mainLoops(ProcessHandle node) throws IOException {
    int count = 0;
    try (var threads = Files.list(Path.of("/proc", "" + node.pid(), "task"))) {
      for (Path thread : threads.toList()) {
        count += Files.readString(thread.resolve("comm")).startsWith("main-") ? 1 : 0;
      }
    }
    return count;
  }
}
