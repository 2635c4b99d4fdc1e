package io.gridfold.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gate;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import that gets SIGTERM sends the rows of its pipe, or says how many it has dropped. */
class StoppedImportIT {
  private static final int ENDED_BY_SIGTERM = 143;

  @TempDir static Path dir;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(dir.resolve("cluster"), 1);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void itSendsEveryWholeRow() throws Exception {
    String said = stopAfterOneRowAnd(3_000, "sent", cluster.url(0), () -> {});
    assertTrue(said.contains("imported 3,001 readings; dropped none"), said);
    assertTrue(said.contains("its last line had not ended"), said);
    Samples.assertHolds(3_001, cluster, 0, "sent");
  }

  @Test
  void orCountsThoseThatTheClusterDoesNotTake() throws Exception {
    var hung = new AtomicBoolean();
    try (var gate =
        new Gate(
            cluster.url(0),
            request -> {
              while (hung.get() && request.startsWith("POST")) {
                LockSupport.parkNanos(10_000_000);
              }
              return true;
            })) {
      try {
        new Trucks(cluster).declare("dropped", Trucks.TAGS);
        String said = stopAfterOneRowAnd(3_000, "dropped", gate.url(), () -> hung.set(true));
        assertTrue(
            said.matches(
                "(?s).*(1 reading; dropped 3,000|0 readings; dropped 3,001) readings that the cluster had not acknowledged\\.\n"),
            said);
      } finally {
        hung.set(false);
      }
    }
  }

  /** Gives what the import has said. The pipe stays open, and ends amid a value. */
  private static String stopAfterOneRowAnd(int rows, String dataset, String url, Runnable between)
      throws Exception {
    Path log = dir.resolve(dataset + ".log");
    Process process =
        Gridfold.start(
            Gridfold.command("import", "--url=" + url, "--dataset=" + dataset, "-"), log);
    try (var pipe = process.getOutputStream()) {
      pipe.write(Samples.csv(0, 1).getBytes(UTF_8));
      pipe.flush();
      Gridfold.await(
          "the first row",
          () ->
              cluster
                  .get(0, "/v1/datasets/" + dataset + "/aggregate")
                  .body()
                  .contains("\"count\":1,"));
      between.run();
      String more = Samples.csv(1, rows + 2).substring(Samples.HEADER.length());
      pipe.write(more.substring(0, more.length() - 2).getBytes(UTF_8));
      pipe.flush();
      // Process.destroy would close the pipe too.
      process.toHandle().destroy();
      assertEquals(ENDED_BY_SIGTERM, process.waitFor());
    } finally {
      process.destroyForcibly();
    }
    return Files.readString(log);
  }
}
