package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.client.GridfoldException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a cluster knows of the restores into it. */
class UnfinishedRestoreIT {
  @TempDir Path dir;
  @AutoClose private TestCluster cluster;
  private Path repository;

  @BeforeEach
  void backUpThreeReadings() throws Exception {
    cluster = TestCluster.start(dir.resolve("old"), 1);
    repository = dir.resolve("repository");
    cluster.write(
        0,
        "speed",
        Samples.HEADER
            + "a,2020-01-01T00:00:00Z,1,2,3\nb,2020-01-02T00:00:00Z,1,2,3\nc,"
            + System.currentTimeMillis()
            + ",1,2,3\n");
    Gridfold.run("backup", "--to", repository, "--url", cluster.urls()).succeeded();
  }

  @Test
  void onlyTheTimesThatItLacksAreRefusedUntilTheyAreLoadedOrGivenUp() throws Exception {
    Path object = secondObject();
    Path away = Files.move(object, dir.resolve("away"));
    for (String name : List.of("mended", "waived")) {
      assertEquals(
          1, Gridfold.run("restore", repository, "--as", name, "--url", cluster.urls()).status());
      for (String query : List.of("aggregate", "readings", "grid?bbox=0,0,9,9")) {
        var reply = cluster.get(0, "/v1/datasets/" + name + "/" + query);
        assertEquals(503, reply.statusCode(), reply.body());
        assertTrue(reply.body().contains("between 2020-01-02T00:00:00Z and"), reply.body());
      }
      for (String times : List.of("to=2020-01-02T00:00:00Z", "from=2020-01-03T00:00:00Z")) {
        assertEquals(
            1,
            cluster
                .json(0, "/v1/datasets/" + name + "/aggregate?" + times)
                .at("/windows/0/count")
                .asInt());
      }
    }
    Files.move(away, object);
    Gridfold.run(
            "restore",
            repository,
            "--as=mended",
            "--merge",
            "--to=2020-01-03T00:00:00Z",
            "--url",
            cluster.urls())
        .succeeded();
    assertEquals(3, cluster.totals(0, "mended").get("count").asInt());
    io.gridfold.client.Gridfold.at(List.of(cluster.url(0)))
        .build()
        .request("DELETE", "/v1/datasets/waived/restore", null);
    assertEquals(2, cluster.totals(0, "waived").get("count").asInt());
  }

  @Test
  void aFeedsDatasetIsMarkedTooAndOnlyThatBackupEndsIt() throws Exception {
    Path object = secondObject();
    Path away = Files.move(object, dir.resolve("away"));
    try (var next = TestCluster.start(dir.resolve("new"), 1)) {
      next.write(0, "speed", Samples.csv(0, 1));
      assertEquals(
          1, Gridfold.run("restore", repository, "--merge", "--url", next.urls()).status());
      assertRefuses(next, "speed");

      Path file = dir.resolve("half.backup");
      Gridfold.run("backup", file, "--url", next.urls()).succeeded();
      for (String option : List.of("--merge", "--as=half")) {
        assertLeavesMarks("restore", file, option, "--dry-run", "--url", next.urls());
        assertLeavesMarks("restore", file, option, "--url", next.urls());
      }
      assertRefuses(next, "speed");
      assertRefuses(next, "half");

      Files.move(away, object);
      Gridfold.run("backup", "--to", repository, "--url", cluster.urls()).succeeded();
      for (String option : List.of("--dataset=speed", "--as=half")) {
        Gridfold.run("restore", repository, "--merge", option, "--dry-run", "--url", next.urls())
            .succeeded();
        Gridfold.run("restore", repository, "--merge", option, "--url", next.urls()).succeeded();
      }
      for (String name : List.of("speed", "half")) {
        assertEquals(4, next.totals(0, name).get("count").asInt());
      }
    }
  }

  @Test
  void aNewRepositoryKeepsTheMarksUntilTheClusterHasTheReadings() throws Exception {
    Path object = secondObject();
    Path away = Files.move(object, dir.resolve("away"));
    Path own = dir.resolve("own");
    try (var next = TestCluster.start(dir.resolve("new"), 1)) {
      assertEquals(1, Gridfold.run("restore", repository, "--url", next.urls()).status());
      Gridfold.run("backup", "--to", own, "--url", next.urls()).succeeded();
      assertLeavesMarks("restore", own, "--as=half", "--url", cluster.urls());
      assertRefuses(cluster, "half");

      Files.move(away, object);
      Gridfold.run("restore", repository, "--merge", "--url", next.urls()).succeeded();
      Gridfold.run("backup", "--to", own, "--url", next.urls()).succeeded();
      Gridfold.run("restore", own, "--as=whole", "--url", cluster.urls()).succeeded();
      assertEquals(3, cluster.totals(0, "whole").get("count").asInt());
    }
  }

  @Test
  void aMergeFailsWhileALostBackupsMarksRemainAndASalvageEndsThem() throws Exception {
    cluster.write(0, "speed", Samples.csv(0, 1));
    Gridfold.run("backup", "--to", repository, "--full", "--url", cluster.urls()).succeeded();
    Path away = Files.move(repository.resolve("readings"), dir.resolve("away"));
    assertEquals(
        1, Gridfold.run("restore", repository, "--as=back", "--url", cluster.urls()).status());
    Files.move(away, repository.resolve("readings"));
    Files.delete(repository.resolve("manifests/00000002.json.gz"));
    Files.delete(repository.resolve("copies/00000002.json.gz"));
    assertLeavesMarks(
        "restore", repository, "--as=back", "--merge", "--backup=1", "--url", cluster.urls());
    assertRefuses(cluster, "back");
    Gridfold.run(
            "restore", repository, "--as=back", "--merge", "--salvage", "--url", cluster.urls())
        .succeeded();
    assertEquals(4, cluster.totals(0, "back").get("count").asInt());
  }

  private static void assertLeavesMarks(Object... restore) throws Exception {
    var result = Gridfold.run(restore);
    assertEquals(1, result.status(), result.err());
    assertTrue(result.err().contains("still refuse"), result.err());
  }

  @Test
  void aRunThatWantsMoreTimesThanTheBrokenOneMarksThoseToo() throws Exception {
    Files.move(repository.resolve("readings"), dir.resolve("away"));
    for (String from : List.of("--from=now-1d", "--from=0")) {
      assertEquals(
          1,
          Gridfold.run("restore", repository, "--as=back", "--merge", from, "--url", cluster.urls())
              .status());
    }
    assertEquals(503, cluster.get(0, "/v1/datasets/back/aggregate?to=now-2d").statusCode());
  }

  @Test
  void aMergeOfPartOfAnHourMarksIt() throws Exception {
    cluster.write(0, "speed", Samples.HEADER + "a,2021-01-01T00:59:00Z,1,2,3\n");
    Gridfold.run("backup", "--to", repository, "--url", cluster.urls()).succeeded();
    Files.move(repository.resolve("readings"), dir.resolve("away"));
    try (var next = TestCluster.start(dir.resolve("new"), 1)) {
      next.write(0, "speed", Samples.csv(0, 1));
      assertEquals(
          1,
          Gridfold.run(
                  "restore",
                  repository,
                  "--merge",
                  "--from=2021-01-01T00:30:00Z",
                  "--to=2021-01-01T01:00:00Z",
                  "--url",
                  next.urls())
              .status());
      assertRefuses(next, "speed");
    }
  }

  @Test
  void aResumedRestoreClosesNothingAgainAndHoldsUpNoImport() throws Exception {
    var client = io.gridfold.client.Gridfold.at(List.of(cluster.url(0))).build();
    client.request("PUT", "/v1/datasets/speed/tags", "{\"heading\": \"angle\"}");
    Gridfold.run("backup", "--to", repository, "--url", cluster.urls()).succeeded();
    Object[] restore = {"restore", repository, "--as=back", "--merge", "--url", cluster.urls()};
    Files.delete(secondObject());
    assertEquals(1, Gridfold.run(restore).status());
    Files.move(repository.resolve("readings"), dir.resolve("away"));
    assertEquals(1, Gridfold.run(restore).status());
    assertRefuses(cluster, "back");
    assertEquals(
        1,
        cluster
            .json(0, "/v1/datasets/back/aggregate?from=2020-01-03T00:00:00Z")
            .at("/windows/0/count")
            .asInt());

    Path file =
        Files.writeString(
            dir.resolve("own.csv"),
            "sensor,time,lat,lon,value,heading\nz,2020-01-02T00:00:00.000Z,48.5,11.4,1,5\n");
    var refused = Gridfold.run("import", "--dataset=plain", file, "--url", cluster.urls());
    assertEquals(1, refused.status());
    assertTrue(refused.err().contains("give --drop-tags"), refused.err());
    Gridfold.run("import", "--dataset=plain", "--drop-tags", file, "--url", cluster.urls())
        .succeeded();
    assertEquals(1, cluster.totals(0, "plain").get("count").asInt());
  }

  @Test
  void aFinishedCopyStaysOpenButItsNamesakeDoesNot() throws Exception {
    Object[] restore = {"restore", repository, "--as=back", "--merge", "--url", cluster.urls()};
    Gridfold.run(restore).succeeded();
    Files.move(repository.resolve("readings"), dir.resolve("away"));
    assertEquals(1, Gridfold.run(restore).status());
    assertEquals(3, cluster.totals(0, "back").get("count").asInt());

    Gridfold.run("delete", "back", "--yes", "--url", cluster.urls()).succeeded();
    cluster.write(0, "back", Samples.csv(0, 1));
    assertEquals(1, Gridfold.run(restore).status());
    assertRefuses(cluster, "back");
  }

  @Test
  void timesThatTheBackupItselfLacksAreNotCalledWhole() throws Exception {
    Files.delete(secondObject());
    assertEquals(
        1, Gridfold.run("restore", repository, "--as=half", "--url", cluster.urls()).status());
    Path second = dir.resolve("second");
    Gridfold.run("backup", "--to", second, "--url", cluster.urls()).succeeded();
    String said =
        Gridfold.run("restore", second, "--dataset=half", "--as=back", "--url", cluster.urls())
            .err();
    assertFalse(said.contains("are whole from 2020"), said);
    assertTrue(said.contains("are whole from"), said);
    assertTrue(said.contains("is loaded from 2020-01-01T00:00:00Z on"), said);
  }

  @Test
  void aRestoredDatasetHasItsQuantity() throws Exception {
    writeLine("fleet", "cars");
    Path file = dir.resolve("all.backup");
    Gridfold.run("backup", file, "--url", cluster.urls()).succeeded();
    Gridfold.run("backup", "--to", repository, "--url", cluster.urls()).succeeded();
    Gridfold.run("delete", "fleet", "--yes", "--url", cluster.urls()).succeeded();
    Gridfold.run("restore", repository, "--dataset=fleet", "--url", cluster.urls()).succeeded();
    Gridfold.run("restore", file, "--dataset=fleet", "--as=copy", "--url", cluster.urls())
        .succeeded();
    for (String name : List.of("fleet", "copy")) {
      assertEquals(
          400, assertThrows(GridfoldException.class, () -> writeLine(name, "coolant")).status());
      writeLine(name, "cars");
    }
  }

  private void writeLine(String dataset, String measurement) {
    String line = measurement + ",sensor=a lat=1,lon=2,value=3 1600000000000000000";
    var _ =
        io.gridfold.client.Gridfold.at(List.of(cluster.url(0)))
            .build()
            .write(
                dataset, "text/x-line-protocol", line.getBytes(StandardCharsets.UTF_8), Map.of());
  }

  @Test
  void aMergeIntoTheSavedDatasetItselfRefusesNothing() throws Exception {
    Files.delete(secondObject());
    assertEquals(
        1, Gridfold.run("restore", repository, "--merge", "--url", cluster.urls()).status());
    assertEquals(3, cluster.totals(0, "speed").get("count").asInt());
  }

  @Test
  void aStartThatMovesWithTheClockLeavesNoMark() throws Exception {
    cluster.write(0, "late", Samples.HEADER + "a,2021-01-01T00:59:00Z,1,2,3\n");
    Gridfold.run("backup", "--to", repository, "--url", cluster.urls()).succeeded();
    String from =
        "--from=now-"
            + Duration.between(Instant.parse("2021-01-01T00:01:00Z"), Instant.now()).toSeconds()
            + "s";
    Object[] restore = {
      "restore", repository, "--dataset=late", "--as=back", "--merge", from, "--url", cluster.urls()
    };
    Path folder = repository.resolve("readings/late");
    Path away = Files.move(folder, dir.resolve("away"));
    assertEquals(1, Gridfold.run(restore).status());
    assertRefuses(cluster, "back");
    Files.move(away, folder);
    Gridfold.run(restore).succeeded();
    assertEquals(1, cluster.totals(0, "back").get("count").asInt());
  }

  private static void assertRefuses(TestCluster some, String dataset) throws Exception {
    assertEquals(503, some.get(0, "/v1/datasets/" + dataset + "/aggregate").statusCode());
  }

  private Path secondObject() throws Exception {
    try (var files = Files.walk(repository)) {
      return files
          .filter(file -> file.toString().contains("2020-01/02T00"))
          .findAny()
          .orElseThrow();
    }
  }
}
