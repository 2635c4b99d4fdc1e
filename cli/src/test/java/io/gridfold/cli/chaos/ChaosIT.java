package io.gridfold.cli.chaos;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.chaos.nemesis.LocalCluster;
import io.gridfold.cli.fixture.Gridfold;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A short run of {@code gridfold chaos}. After a failure its record and logs are kept. */
class ChaosIT {
  @Test
  void threeNodesKeepEveryPromiseThroughFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws Exception {
    String report =
        Gridfold.run(
                "chaos",
                "--seed=1",
                "--seconds=35",
                "--readings=1000",
                "--queries=20",
                "--backup-every=10",
                "--faults=isolate,hard-case,flip-bits",
                "--port=" + Gridfold.freePorts(LocalCluster.PORTS),
                "--dir=" + dir)
            .succeeded();

    for (String check :
        new String[] {
          "saved-data-is-never-lost", "answers-are-exact", "queries-go-on", "one-cluster-answers"
        }) {
      assertTrue(report.matches("(?s).*\nkept +" + check + " .*"), report);
    }
    assertTrue(report.contains("with a filter on tags"), report);
  }
}
