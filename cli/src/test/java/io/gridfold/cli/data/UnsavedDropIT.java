package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup with a keep fails if a new retention has dropped readings that it never saw. */
class UnsavedDropIT {
  @TempDir Path dir;
  @AutoClose private TestCluster cluster;
  private final long nowMillis = System.currentTimeMillis();

  private void write(String dataset, Duration... ages) throws Exception {
    var rows = new StringBuilder(Samples.HEADER);
    for (Duration age : ages) {
      rows.append("a,").append(nowMillis - age.toMillis()).append(",1,2,3\n");
    }
    cluster.write(0, dataset, rows.toString());
  }

  private Gridfold.Result backUp() throws Exception {
    return Gridfold.run(
        "backup", "--to", dir.resolve("repository"), "--keep=400d", "--url", cluster.urls());
  }

  @Test
  void onlyTheDatasetsThatLostSomeAreNamed() throws Exception {
    cluster = TestCluster.start(dir.resolve("node"), 1);
    Duration old = Duration.ofDays(60);
    Duration edge = Duration.ofDays(30);
    for (String dataset : List.of("saved", "added")) {
      write(dataset, old, edge.plusSeconds(1), edge.minusMinutes(5));
    }
    backUp().succeeded();
    write("added", old.plusSeconds(1));
    write("born", old);
    for (String dataset : List.of("saved", "added", "born", "young")) {
      write(dataset, Duration.ZERO);
      Gridfold.run("retention", dataset, "30d", "--yes", "--url", cluster.urls()).succeeded();
    }
    Gridfold.run("retention", "born", "forever", "--yes", "--url", cluster.urls()).succeeded();
    cluster.kill(0);
    cluster.restart(0);

    Gridfold.Result late = backUp();
    assertEquals(1, late.status());
    List<String> faults =
        late.err().lines().filter(line -> line.contains("--keep covers")).toList();
    assertEquals(2, faults.size(), late.err());
    assertTrue(faults.getFirst().matches(".* added .* 3 readings .* has 2\\..*"), late.err());
    assertTrue(faults.getLast().matches(".* born .* 1 reading .* has 0\\..*"), late.err());
    backUp().succeeded();
  }
}
