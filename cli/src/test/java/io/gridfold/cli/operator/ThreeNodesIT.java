package io.gridfold.cli.operator;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ThreeNodesIT {
  @TempDir Path dir;
  private final Readings readings = new Readings();

  @Test
  void acknowledgedReadingsSurviveKillsAnEmptiedFolderAndNewPorts() throws Exception {
    try (var cluster = TestCluster.start(dir, 3)) {
      for (int node = 0; node < 3; node++) {
        cluster.write(node, "speed", readings.next(1000));
        readings.assertAllIn(cluster.totals((node + 1) % 3, "speed"));
      }
      for (int victim = 0; victim < 3; victim++) {
        cluster.kill(victim);
        cluster.write((victim + 1) % 3, "speed", readings.next(1000));
        readings.assertAllIn(cluster.totals((victim + 2) % 3, "speed"));
        if (victim == 1) {
          cluster.emptyFolder(victim);
        }
        cluster.restart(victim);
        readings.assertAllIn(cluster.totals(victim, "speed"));
      }
    }
    try (var cluster = TestCluster.start(dir, 3)) {
      readings.assertAllIn(cluster.totals(0, "speed"));
    }
  }

  @Test
  void anOperatorInspectsShrinksAndTidiesACluster() throws Exception {
    try (var cluster = TestCluster.start(dir, 4)) {
      String url = "--url=" + cluster.url(1);
      cluster.write(3, "speed", readings.next(1000));
      cluster.write(3, "spare", new Readings().next(10));
      assertAlertsUseRealMetrics(cluster.get(1, "/metrics").body());

      String second = Gridfold.run(new ProcessBuilder(cluster.node(0).command()), "").err();
      assertTrue(second.contains("in use by another Gridfold process"), second);

      assertTrue(Gridfold.run("drain", "node-0", url).succeeded().contains("node-0 is drained"));
      String status = Gridfold.run("status", url).succeeded();
      assertTrue(Pattern.compile("(?m)^node-0 +drained ").matcher(status).find(), status);
      assertTrue(
          Pattern.compile("(?m)^node-3 +up +(member|leader)").matcher(status).find(), status);
      cluster.signal(0, "TERM");
      Gridfold.await("node 0 to stop", () -> !cluster.process(0).isAlive());
      assertTrue(Files.readString(cluster.log(0)).contains("Stopped."));
      Gridfold.await(
          "leave to stop", () -> Gridfold.run("status", "--may-stop=node-2", url).status() == 0);
      cluster.kill(2);
      var refused = Gridfold.run("status", "--may-stop=node-3", url);
      assertEquals(1, refused.status());
      assertTrue(refused.out().contains("Node node-2 does not answer."), refused.out());
      cluster.write(1, "speed", readings.next(1000));
      readings.assertAllIn(cluster.totals(3, "speed"));

      assertEquals(1, Gridfold.run(Gridfold.command("delete", "spare", url), "no\n").status());
      assertEquals(10, cluster.totals(1, "spare").get("count").asLong());
      Gridfold.run(Gridfold.command("delete", "spare", url), "yes\n").succeeded();
      assertEquals(404, cluster.get(1, "/v1/datasets/spare/aggregate").statusCode());

      Gridfold.run("retention", "speed", "30d", "--yes", url).succeeded();
      Gridfold.await(
          "old readings to go", () -> cluster.totals(1, "speed").get("count").asInt() == 0);
    }
  }

  private static void assertAlertsUseRealMetrics(String metrics) throws Exception {
    String rules = Files.readString(Path.of("../deploy/alerts.yml"));
    var names = Pattern.compile("\\b(gridfold|jvm|process)_\\w+").matcher(rules).results().toList();
    assertFalse(names.isEmpty());
    for (var name : names) {
      // Only a node with --security has a certificate.
      if (!name.group().contains("certificate")) {
        assertTrue(
            Pattern.compile("(?m)^" + name.group() + "\\b").matcher(metrics).find(), name.group());
      }
    }
  }
}
