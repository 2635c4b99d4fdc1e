package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gate;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.client.ErasureState;
import io.gridfold.client.GridfoldException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** However a restore breaks off, a merge gives what an unbroken one would have. */
class ResumedRestoreIT {
  private static final String ROWS = "a,2020-01-01T00:00:00Z,1,2,3\nb,2020-01-02T00:00:00Z,1,2,3\n";

  @TempDir Path dir;
  @AutoClose private TestCluster cluster;
  private io.gridfold.client.Gridfold client;
  private Path repository;

  @BeforeEach
  void start() throws Exception {
    cluster = TestCluster.start(dir.resolve("node"), 1);
    client = io.gridfold.client.Gridfold.at(List.of(cluster.url(0))).build();
    repository = dir.resolve("repository");
  }

  private Gridfold.Result run(Object... words) throws Exception {
    return Gridfold.run(
        Stream.concat(Stream.of(words), Stream.of("--url", cluster.urls())).toArray());
  }

  /** The restore gets so many requests with these words through, and then breaks off. */
  private void breakOff(String words, int passed, Path saved) throws Exception {
    var left = new AtomicInteger(passed);
    try (var gate =
        new Gate(
            cluster.url(0), request -> !request.contains(words) || left.getAndDecrement() > 0)) {
      assertEquals(1, Gridfold.run("restore", saved, "--merge", "--url", gate.url()).status());
    }
    assertTrue(left.get() < 0);
  }

  private Path backUp(boolean toFile) throws Exception {
    Path file = dir.resolve("all.backup");
    run("backup", toFile ? file : "--to=" + repository).succeeded();
    return toFile ? file : repository;
  }

  private void writeLine(String measurement) {
    String line = measurement + ",sensor=z lat=1,lon=2,value=3 1600000000000000000";
    var _ =
        client.write(
            "speed", "text/x-line-protocol", line.getBytes(StandardCharsets.UTF_8), Map.of());
  }

  private void erase(String id) {
    client.request("GET", "/v1/datasets", null);
    client.request(
        "PUT",
        "/v1/datasets/speed/erasures/" + id,
        "{\"sensors\": [\"%s\"], \"to\": \"2021-01-01T00:00:00Z\"}".formatted(id));
  }

  private List<String> erasures() {
    return client.erasures("speed").stream().map(ErasureState::id).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewDatasetGetsItsMeasurementsAndErasuresEvenWithNoReadings(boolean isEmpty)
      throws Exception {
    run("measurements", "speed", "cars", "trucks").succeeded();
    if (!isEmpty) {
      cluster.write(0, "speed", Samples.HEADER + ROWS);
    }
    erase("x");
    erase("y");
    Path saved = backUp(isEmpty);
    run("delete", "speed", "--yes").succeeded();
    breakOff("/erasures/", 1, saved);
    run("restore", saved, "--merge").succeeded();
    assertEquals(List.of("x", "y"), erasures());
    assertEquals(isEmpty ? 0 : 2, cluster.totals(0, "speed").get("count").asInt());
    assertEquals(400, assertThrows(GridfoldException.class, () -> writeLine("wind")).status());
    writeLine("cars");
    writeLine("trucks");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theSavedDatasetRefusesWhatItsRetentionDroppedUntilThatIsBack(boolean toFile)
      throws Exception {
    cluster.write(0, "speed", Samples.HEADER + ROWS);
    Path saved = backUp(toFile);
    run("retention", "speed", "30m", "--yes").succeeded();
    run("retention", "speed", "forever", "--yes").succeeded();
    breakOff("/readings", 0, saved);
    assertEquals(503, cluster.get(0, "/v1/datasets/speed/aggregate").statusCode());
    run("restore", saved, "--merge").succeeded();
    breakOff("/readings", 0, saved);
    assertEquals(2, cluster.totals(0, "speed").get("count").asInt());
  }

  private void eraseDays(int first, int last) {
    for (int day = first; day <= last; day++) {
      client.request("GET", "/v1/datasets", null);
      client.request(
          "PUT",
          "/v1/datasets/speed/erasures/day" + day,
          "{\"from\": \"2019-01-%1$dT00:00:00Z\", \"to\": \"2019-01-%1$dT06:00:00Z\"}"
              .formatted(day));
    }
  }

  @Test
  void theErasuresOfALaterNamesakeCountOnceAndNeverCrowdOutItsOwn() throws Exception {
    cluster.write(0, "speed", Samples.HEADER + ROWS);
    eraseDays(10, 18);
    backUp(false);
    run("delete", "speed", "--yes").succeeded();
    client.request("PUT", "/v1/datasets/speed", null);
    eraseDays(12, 26);
    backUp(false);
    run("delete", "speed", "--yes").succeeded();
    var restore = run("restore", repository, "--backup=1");
    restore.succeeded();
    assertTrue(restore.err().contains("later namesakes: day26."), restore.err());
    assertEquals(IntStream.rangeClosed(10, 25).mapToObj(day -> "day" + day).toList(), erasures());
    assertEquals(2, cluster.totals(0, "speed").get("count").asInt());
  }

  @Test
  void aLaterBackupFinishesTheRestoreOfADeletedDataset() throws Exception {
    cluster.write(0, "speed", Samples.HEADER + ROWS);
    backUp(false);
    run("delete", "speed", "--yes").succeeded();
    breakOff("/readings", 0, repository);
    backUp(false);
    run("restore", repository, "--merge").succeeded();
    assertEquals(2, cluster.totals(0, "speed").get("count").asInt());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaterOneThatHasDroppedSomeTimesOpensThemOnlyWithTheFirst(boolean firstIsGone)
      throws Exception {
    cluster.write(
        0, "speed", Samples.HEADER + ROWS + "c," + System.currentTimeMillis() + ",1,2,3\n");
    backUp(false);
    Path away = Files.move(repository.resolve("readings/speed/2020-01"), dir.resolve("away"));
    Object[] restore = {"restore", repository, "--dataset=speed", "--as=study", "--merge"};
    assertEquals(1, run(restore).status());
    Files.move(away, repository.resolve("readings/speed/2020-01"));
    run("retention", "speed", "1d", "--yes").succeeded();
    backUp(false);
    if (firstIsGone) {
      Files.delete(repository.resolve("manifests/00000001.json.gz"));
      Files.delete(repository.resolve("copies/00000001.json.gz"));
      assertEquals(1, run(restore).status());
      assertEquals(503, cluster.get(0, "/v1/datasets/study/aggregate").statusCode());
    } else {
      run(restore).succeeded();
      assertEquals(3, cluster.totals(0, "study").get("count").asInt());
    }
  }

  /** Erases the reading of b, and stores two others in its place if asked to. */
  private void correct(String dataset, boolean stores) throws Exception {
    run("erase", dataset, "fix", "--sensor=b", "--to=2021-01-01T00:00:00Z", "--yes", "--wait")
        .succeeded();
    run("erase", dataset, "fix", "--lift").succeeded();
    if (stores) {
      String rows = "b,2020-01-02T00:00:00Z,1,2,10\nb,2020-01-02T00:00:01Z,1,2,20\n";
      cluster.write(0, dataset, Samples.HEADER + rows);
    }
  }

  private int sum(String dataset) throws Exception {
    return cluster.totals(0, dataset).get("sum").asInt();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCorrectionInTheUnfinishedDatasetStays(boolean toFile) throws Exception {
    cluster.write(0, "speed", Samples.HEADER + ROWS);
    Path saved = backUp(toFile);
    run("delete", "speed", "--yes").succeeded();
    breakOff("/readings", 0, saved);
    correct("speed", true);
    run("restore", saved, "--merge").succeeded();
    assertEquals(33, sum("speed"));
  }

  @Test
  void soDoesOneInADatasetThatWasWholeBeforeTheOthers() throws Exception {
    cluster.write(0, "speed", Samples.HEADER + ROWS);
    cluster.write(0, "wind", Samples.HEADER + ROWS);
    backUp(false);
    run("delete", "speed", "--yes").succeeded();
    run("delete", "wind", "--yes").succeeded();
    Path away = Files.move(repository.resolve("readings/wind"), dir.resolve("away"));
    assertEquals(1, run("restore", repository).status());
    Files.move(away, repository.resolve("readings/wind"));
    correct("speed", true);
    run("restore", repository, "--merge").succeeded();
    assertEquals(33, sum("speed"));
    assertEquals(6, sum("wind"));
  }

  @Test
  void aMergeThatUndoesAnErasureDoesSoAfterABreakToo() throws Exception {
    cluster.write(0, "speed", Samples.HEADER + ROWS);
    Path saved = backUp(true);
    correct("speed", false);
    breakOff("/readings", 0, saved);
    run("restore", saved, "--merge").succeeded();
    assertEquals(6, sum("speed"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCorrectionInTheSourceIsNamedUnlessTheFirstRunKnewIt(boolean knew) throws Exception {
    cluster.write(0, "speed", Samples.HEADER + ROWS);
    backUp(false);
    if (knew) {
      correct("speed", true);
      backUp(false);
    }
    Path first;
    try (Stream<Path> objects = Files.list(repository.resolve("readings/speed/2020-01"))) {
      first = objects.sorted().findFirst().orElseThrow();
    }
    Path away = Files.move(first, dir.resolve("away"));
    assertEquals(1, run("restore", repository, "--as=study", "--backup=1").status());
    Files.move(away, first);
    Object[] merge = {"restore", repository, "--dataset=speed", "--as=study", "--merge"};
    if (!knew) {
      correct("speed", true);
      backUp(false);
      var refused = run(merge);
      assertEquals(1, refused.status());
      assertTrue(refused.err().contains("its restore began, by fix."), refused.err());
      correct("study", false);
    }
    run(merge).succeeded();
    assertEquals(33, sum("study"));
  }

  @Test
  void aPlainMergeTakesOnlyTheAwaitedTimesOfADeletedDatasetHoweverOftenItBreaksOff()
      throws Exception {
    cluster.write(0, "speed", Samples.HEADER + ROWS + "c,2020-01-01T00:30:00Z,1,2,500\n");
    backUp(false);
    run("delete", "speed", "--yes").succeeded();
    cluster.write(0, "speed", Samples.HEADER + "d,2020-01-02T00:00:00Z,1,2,40\n");
    backUp(false);
    run("delete", "speed", "--yes").succeeded();
    Path away = Files.move(repository.resolve("readings"), dir.resolve("away"));
    assertEquals(1, run("restore", repository, "--backup=1", "--to=2020-01-01T00:10:00Z").status());
    Files.move(away, repository.resolve("readings"));
    breakOff("/readings", 0, repository);
    run("restore", repository, "--merge").succeeded();
    assertEquals(43, sum("speed"));
  }

  @Test
  void aDryRunReadsEverythingBeforeItNamesADatasetThatExists() throws Exception {
    cluster.write(0, "speed", Samples.HEADER + ROWS);
    cluster.write(0, "gone", Samples.HEADER + ROWS);
    backUp(false);
    run("delete", "gone", "--yes").succeeded();
    backUp(false);
    var sound = run("restore", "--dry-run", repository);
    assertEquals(1, sound.status());
    assertTrue(sound.err().contains("the backup is sound"), sound.err());
    Files.move(repository.resolve("readings/gone"), dir.resolve("away"));
    var damaged = Gridfold.run("restore", "--dry-run", repository);
    assertEquals(1, damaged.status());
    assertTrue(damaged.err().contains("is missing. Backup 1 needs it"), damaged.err());
  }
}
