package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.Gridfold.Result;
import io.gridfold.cli.fixture.S3Server;
import io.gridfold.cli.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** The commands, with real nodes and a real S3 server. */
class RepositoryIT {
  private static final long HOUR = 3_600_000;
  private static final long DAY_MILLIS = Instant.parse("2016-05-30T00:00:00Z").toEpochMilli();

  private static final Path RELEASES = Path.of("src/test/repositories").toAbsolutePath();

  @TempDir static Path dir;
  private static S3Server s3;
  private static TestCluster three;
  private static TestCluster one;

  @BeforeAll
  static void start() throws Exception {
    s3 = S3Server.start(dir.resolve("s3"));
    three = TestCluster.start(dir.resolve("three"), 3);
    one = TestCluster.start(dir.resolve("one"), 1);
  }

  @AfterAll
  static void stop() {
    try (var _ = s3;
        var _ = three;
        var _ = one) {
      // Any may have failed to start.
    }
  }

  @AfterEach
  void deleteDatasets() throws Exception {
    for (TestCluster cluster : List.of(three, one)) {
      for (JsonNode dataset : cluster.json(0, "/v1/datasets").get("datasets")) {
        change(cluster, "DELETE", "/v1/datasets/" + dataset.get("name").asString(), null);
      }
    }
  }

  @Test
  void aLateReadingIsAddedAndAResendIsNot() throws Exception {
    String fleet = "s3://backups/a/fleet";
    three.write(0, "speed", day(7_314));
    String first = cutOf(ok(backup(three, fleet, "--keep=400d")));
    List<String> before = export(three, "speed");
    three.write(1, "speed", Samples.HEADER + "late,2016-05-30T03:00:00Z,30.2,-97.7,5\n");
    three.write(2, "speed", day(7_314));
    assertHas("for 1 reading in", ok(backup(three, fleet, "--keep=400d")));

    String said = ok(restore(fleet));
    assertHas("whole from 2016-05-30T20:00:00Z on.\n", said);
    assertTrue(said.indexOf("T20:00:00Z on") < said.indexOf("T00:00:00Z on"), said);
    assertEquals(7_315, one.totals(0, "speed").get("count").asLong());
    assertEquals(export(three, "speed"), export(one, "speed"));
    ok(restore(fleet, "--cut=" + first, "--as=earlier"));
    assertEquals(before, export(one, "earlier"));
    ok(
        restore(
            fleet,
            "--dataset=speed",
            "--from=2016-05-30T02:30:00Z",
            "--to=2016-05-30T04:10:00Z",
            "--as=night"));
    assertEquals(601, one.totals(0, "night").get("count").asLong());

    assertFails("already has the dataset speed", restore(fleet));
    assertFails("--cut " + first + " is of", restore(fleet, "--cut=1"));
    assertFails("which are: speed", restore(fleet, "--dataset=sped"));
    assertFails("holds no backup", restore("s3://backups/a"));
  }

  @Test
  void tagsComeBackAndStoredOnesWinAMerge() throws Exception {
    String folder = dir.resolve("tagged").toString();
    change(
        three,
        "PUT",
        "/v1/datasets/speed/tags",
        "{\"heading\": \"angle\", \"class\": [\"car\", \"truck\"]}");
    three.write(
        0,
        "speed",
        "sensor,time,lat,lon,value,heading,class\na,2016-05-30T03:00:00Z,1,2,3,10,car\nb,2016-05-30T03:00:00Z,1,2,4,20,truck\n");
    ok(backup(three, folder));
    change(one, "PUT", "/v1/datasets/speed/tags", "{\"class\": [\"bus\"]}");
    one.write(0, "speed", "sensor,time,lat,lon,value,class\na,2016-05-30T03:00:00Z,1,2,3,bus\n");
    ok(restore(folder, "--merge"));
    assertEquals(
        List.of("3,bus,", "4,truck,20", "value,class,heading"),
        export(one, "speed").stream().map(line -> line.split(",", 5)[4]).toList());
  }

  @Test
  void damagedObjectsAreNamedAndTheRestIsLoaded() throws Exception {
    String fleet = "s3://backups/damaged";
    three.write(0, "speed", day(3_600));
    ok(backup(three, fleet));
    try (var store = s3.store(fleet)) {
      var keys = store.list("readings");
      store.delete(keys.firstKey());
      byte[] bytes = store.read(keys.lastKey(), 0, Integer.MAX_VALUE);
      bytes[bytes.length / 2] ^= 1;
      store.delete(keys.lastKey());
      store.putIfAbsent(keys.lastKey(), bytes);
    }
    for (Result result : List.of(restore(fleet, "--dry-run"), restore(fleet))) {
      assertFails("of the hour from 2016-05-30T00:00:00Z, is missing", result);
      assertFails("of the hour from 2016-05-30T09:00:00Z, is damaged", result);
      assertFalse(result.err().contains("are whole"), result.err());
    }
    assertEquals(503, one.get(0, "/v1/datasets/speed/aggregate").statusCode());
    change(one, "DELETE", "/v1/datasets/speed/restore", null);
    assertEquals(8 * 360, one.totals(0, "speed").get("count").asLong());
    assertFails("give --give-up once", backup(three, fleet));
    assertFails("give --give-up once", backup(three, fleet, "--full", "--yes"));
    Result asked = backup(three, fleet, "--give-up");
    assertFails("nothing was done", asked);
    assertHas("T09:00:00Z, is damaged", asked.out());
    assertHas("for 0 readings", ok(backup(three, fleet, "--give-up", "--yes")));
    ok(restore(fleet, "--dry-run", "--merge"));
    ok(restore(fleet, "--as=mended"));
    assertEquals(export(three, "speed"), export(one, "mended"));
    ok(restore(fleet, "--merge"));
    assertEquals(export(three, "speed"), export(one, "speed"));
  }

  @Test
  void refusedCredentialsAreNamedAndNeverShown() throws Exception {
    Path file =
        Files.writeString(
            dir.resolve("keys"),
            "[default]\r\naws_access_key_id = "
                + S3Server.KEY
                + "\r\naws_secret_access_key = mistyped\r\n");
    Result refused = backup(three, "s3://backups/refused", "--credentials-file=" + file);
    assertFails("refuses the credentials", refused);
    assertFalse(refused.err().contains("mistyped"));
    ProcessBuilder bare = command("restore", one, "s3://backups/refused");
    bare.environment().remove("AWS_SECRET_ACCESS_KEY");
    assertFails("S3 needs credentials", Gridfold.run(bare, ""));
    Files.writeString(file, Files.readString(file).replace("mistyped", S3Server.SECRET));
    ok(backup(three, "s3://backups/refused", "--credentials-file=" + file));
  }

  @Test
  void anotherClustersBackupIsRefusedAndMixesNothingIn() throws Exception {
    String folder = dir.resolve("shared").toString();
    three.write(0, "speed", day(10));
    ok(backup(three, folder));
    one.write(0, "speed", day(720));
    assertFails("Back up to a new prefix or folder", backup(one, folder, "--yes"));
    ok(backup(three, folder));
    ok(restore(folder, "--as=back"));
    assertEquals(export(three, "speed"), export(one, "back"));
  }

  @Test
  void aLostManifestStopsBothCommandsUntilItIsSalvagedOrGivenUp() throws Exception {
    Path folder = dir.resolve("lost");
    String name = folder.toString();
    change(three, "PUT", "/v1/datasets/speed/tags", "{\"class\": [\"car\"]}");
    for (String sensor : List.of("a", "b")) {
      three.write(
          0,
          "speed",
          "sensor,time,lat,lon,value,class\n" + sensor + ",2016-05-30T03:00:00Z,1,2,3,car\n");
      ok(backup(three, name));
    }
    Files.delete(folder.resolve("manifests/00000002.json.gz"));
    Files.delete(folder.resolve("copies/00000002.json.gz"));
    assertFails("or --backup 1 to do without", restore(name));
    assertFails("give --salvage", restore(name, "--dry-run"));
    assertFails("give --give-up once", backup(three, name, "--yes"));
    ok(restore(name, "--backup=1", "--as=first"));
    assertEquals(1, one.totals(0, "first").get("count").asLong());
    String said = ok(restore(name, "--salvage"));
    assertFalse(said.contains("are whole"), said);
    assertEquals(export(three, "speed"), export(one, "speed"));
    assertHas("as backup 3", ok(backup(three, name, "--give-up", "--yes")));
    ok(restore(name, "--as=again"));
    assertEquals(export(three, "speed"), export(one, "again"));
  }

  @Test
  void aCopyGetsNothingOfADeletedNamesake() throws Exception {
    String folder = dir.resolve("namesake").toString();
    one.write(0, "speed", day(720));
    ok(backup(one, folder, "--keep=forever"));
    deleteDatasets();
    one.write(0, "speed", day(10));
    ok(backup(one, folder, "--keep=forever"));
    assertHas("They are left out", ok(restore(folder, "--dataset=speed", "--as=copy")));
    assertEquals(export(one, "speed"), export(one, "copy"));
  }

  @Test
  void deletedReadingsAgeThoughNoDatasetHasARetention() throws Exception {
    String folder = dir.resolve("aged").toString();
    one.write(0, "speed", day(10));
    ok(backup(one, folder, "--keep=1d"));
    deleteDatasets();
    assertHas("only the earlier backups hold it", ok(backup(one, folder, "--keep=1d")));
  }

  @Test
  void aBackupThatComesAfterTheRetentionIsSavedButFailsUnlessThatIsMeant() throws Exception {
    String folder = dir.resolve("late").toString();
    change(one, "PUT", "/v1/datasets/brief?retention=1s", null);
    ok(backup(one, folder, "--keep=forever"));
    one.write(0, "speed", day(10));
    awaitExpiryOfThePresent();
    assertFails(
        "--keep covers the times of brief",
        backup(one, folder, "--keep=forever", "--short-lived=speed"));
    ok(restore(folder, "--dataset=speed", "--as=copy"));
    assertEquals(export(one, "speed"), export(one, "copy"));
    awaitExpiryOfThePresent();
    ok(backup(one, folder, "--keep=forever", "--short-lived=brief"));
  }

  /** In the dataset whose name comes first. */
  private static void awaitExpiryOfThePresent() throws Exception {
    long nowMillis = System.currentTimeMillis();
    Gridfold.await(
        "the horizon to pass the last backup",
        () -> one.json(0, "/v1/datasets").at("/datasets/0/horizon_ms").asLong() > nowMillis);
  }

  @Test
  void aReadingThatIsHeldTwiceIsCountedOnce() throws Exception {
    String folder = dir.resolve("twice").toString();
    three.write(0, "speed", day(720));
    three.write(0, "noise", day(80));
    ok(backup(three, folder));
    ok(backup(three, folder, "--full"));
    assertHas("Checked 800 readings", ok(restore(folder, "--dry-run")));
    assertHas("Restored 800 readings", ok(restore(folder)));
  }

  @Test
  void aShorterKeepAsksFirst() throws Exception {
    String folder = dir.resolve("kept").toString();
    change(one, "PUT", "/v1/datasets/speed?retention=30d", null);
    ok(backup(one, folder, "--keep=400d"));
    Result asked = backup(one, folder);
    assertFails("nothing was done", asked);
    assertHas("keeps speed for 400 days", asked.out());
    ok(backup(one, folder, "--keep=40d", "--yes"));
  }

  @ParameterizedTest
  @CsvSource({
    "0.5.0,repository,noise speed",
    "0.5.1,repository,noise speed",
    "0.5.1,all.backup,dust gone speed",
    "0.5.1,one-history,dust speed"
  })
  void whatAnEarlierReleaseSavedRestoresWhole(String release, String saved, String datasets)
      throws Exception {
    Path folder = RELEASES.resolve(release);
    ok(restore(folder.resolve(saved).toString(), "--no-retention"));
    for (String name : datasets.split(" ", -1)) {
      assertEquals(sent(folder, name), export(one, name));
    }
    boolean isJoined = saved.equals("repository");
    assertEquals(isJoined ? 60 : 30, one.totals(0, "noise").get("count").asLong());
    assertEquals(
        datasets.split(" ", -1).length + (isJoined ? 0 : 1),
        one.json(0, "/v1/datasets").get("datasets").size());
  }

  @Test
  void soDoEachOfItsSeriesAndItsEarlierBackups() throws Exception {
    Path release = RELEASES.resolve("0.5.1");
    String folder = release.resolve("repository").toString();
    for (String name : List.of("dust", "gone")) {
      String said = restore(folder, "--dry-run", "--dataset=" + name).err();
      ok(restore(folder, said.replaceAll("(?s).*--series (\\S+).*", "--series=$1")));
      assertEquals(sent(release, name), export(one, name));
    }
    String said = ok(restore(folder, "--dataset=noise"));
    assertHas("joined from 2 series", said);
    ok(restore(folder, said.replaceAll("(?s).*--series (\\S+).*", "--series=$1"), "--as=newest"));
    assertEquals(sent(release, "noise"), export(one, "newest"));
    ok(restore(RELEASES.resolve("0.5.0/repository").toString(), "--cut=7", "--dataset=speed"));
    assertEquals(30, one.totals(0, "speed").get("count").asLong());
  }

  @Test
  void oneThatHasLostAManifestIsSalvagedWithItsTags() throws Exception {
    Path release = RELEASES.resolve("0.5.1");
    Path folder = dir.resolve("salvaged");
    var saved = new FolderStore(release.resolve("one-history"));
    for (String key : saved.list("").keySet()) {
      if (!key.endsWith("/00000003.json.gz")) {
        new FolderStore(folder).putIfAbsent(key, saved.read(key, 0, Integer.MAX_VALUE));
      }
    }
    assertFails("has traces of backup 3", restore(folder.toString()));
    ok(restore(folder.toString(), "--salvage", "--dataset=speed"));
    assertEquals(sent(release, "speed"), export(one, "speed"));
  }

  private static List<String> sent(Path release, String dataset) throws Exception {
    return Files.readAllLines(release.resolve(dataset + ".csv")).stream().sorted().toList();
  }

  @Test
  void aDeletedDatasetIsRestoredOnlyOnRequestUntilItIsPurged() throws Exception {
    String folder = dir.resolve("deleted").toString();
    one.write(0, "speed", day(720));
    ok(backup(one, folder, "--keep=forever"));
    deleteDatasets();
    assertHas("--purge speed", ok(backup(one, folder, "--keep=forever")));
    String series = ok(restore(folder)).replaceAll("(?s).*--series (\\S+).*", "$1");
    assertEquals(0, one.json(0, "/v1/datasets").get("datasets").size());
    assertFails("They are left out", restore(folder, "--dataset=speed", "--as=study"));
    ok(restore(folder, "--series=" + series, "--as=study"));
    assertEquals(720, one.totals(0, "study").get("count").asLong());

    Result asked = backup(one, folder, "--keep=forever", "--purge=speed");
    assertFails("nothing was done", asked);
    assertHas("up to 720 readings of the deleted speed", asked.out());
    ok(restore(folder, "--series=" + series));
    assertEquals(export(one, "study"), export(one, "speed"));
    assertFails("has none named study", backup(one, folder, "--keep=forever", "--purge=study"));
    deleteDatasets();
    ok(backup(one, folder, "--keep=forever", "--purge=speed", "--yes"));
    assertFails("--series must name", restore(folder, "--series=" + series));
  }

  @Test
  void theNewestClustersTagsWinAndOlderOnesThatDoNotFitCanBeHad() throws Exception {
    String header = "sensor,time,lat,lon,value,class,heading,bearing\n";
    String reading = "a,2016-05-30T03:00:00Z,1,2,";
    String tags = "{\"class\": [\"car\", \"truck\"], \"%s\": \"angle\"}";
    change(three, "PUT", "/v1/datasets/speed/tags", tags.formatted("heading"));
    three.write(0, "speed", header + reading + "3,car,10,\n" + reading + "4,car,20,\n");
    change(one, "PUT", "/v1/datasets/speed/tags", tags.formatted("bearing"));
    one.write(0, "speed", header + reading + "3,truck,,30\n");
    String folder = joinedBackups(Files.createDirectory(dir.resolve("retagged")));
    String series = ok(restore(folder, "--as=both")).replaceAll("(?s).*--series (\\S+).*", "$1");
    assertEquals(
        List.of("3,truck,30", "4,car,", "value,class,bearing"),
        export(one, "both").stream().map(line -> line.split(",", 5)[4]).toList());
    ok(restore(folder, "--series=" + series, "--as=older"));
    assertEquals(export(three, "speed"), export(one, "older"));
  }

  /** A repository as 0.5.1 left it after a backup of each cluster, the lone node's last. */
  private static String joinedBackups(Path parent) throws Exception {
    var joined = new FolderStore(parent.resolve("joined"));
    var series = new ArrayList<Series>();
    for (TestCluster cluster : List.of(three, one)) {
      Path own = parent.resolve("cluster" + series.size());
      ok(backup(cluster, own.toString()));
      var store = new FolderStore(own);
      series.addAll(new Repository(store).findNewest(_ -> {}).series());
      for (String key : store.list("readings").keySet()) {
        joined.putIfAbsent(key, store.read(key, 0, Integer.MAX_VALUE));
      }
    }
    Sighting last = series.getLast().source();
    String now = Instant.now().toString();
    new Repository(joined)
        .commit(
            new Manifest(
                2,
                2,
                last.cluster(),
                last.at().cut(),
                last.at().writer(),
                now,
                0,
                series,
                "",
                Set.of()),
            List.of());
    return parent.resolve("joined").toString();
  }

  @Test
  void eachBackupOfAnIdleClusterCanBeChosen() throws Exception {
    String folder = dir.resolve("idle").toString();
    one.write(0, "speed", day(10));
    ok(backup(one, folder, "--keep=forever"));
    change(one, "PUT", "/v1/datasets/speed/retention", "{\"retention\": \"30d\"}");
    ok(backup(one, folder, "--keep=forever"));
    Result shortened = backup(one, folder, "--keep=40d", "--yes");
    ok(restore(folder, "--backup=2", "--as=before"));
    assertEquals(10, one.totals(0, "before").get("count").asLong());
    assertHas("up to 10 readings of speed", shortened.succeeded());
  }

  @Test
  void aDryRunFailsWhereTheRestoreWould() throws Exception {
    String folder = dir.resolve("dry").toString();
    change(one, "PUT", "/v1/datasets/speed/tags", "{\"heading\": \"angle\"}");
    one.write(0, "speed", day(10));
    ok(backup(one, folder));
    change(one, "PUT", "/v1/datasets/other/tags", "{\"bearing\": \"angle\"}");
    assertFails("do not fit", restore(folder, "--dry-run", "--merge", "--as=other"));
    assertFails("name must match", restore(folder, "--dry-run", "--as=March 2026"));
    long intoTheHour = System.currentTimeMillis() - DAY_MILLIS - HOUR / 6;
    change(one, "PUT", "/v1/datasets/brief?retention=" + intoTheHour + "ms", null);
    assertFails("nothing would be stored", restore(folder, "--dry-run", "--merge", "--as=brief"));
  }

  @Test
  void noRepositoryIsBegunUnderAPrefixThatServersChange() throws Exception {
    for (String prefix : List.of("/fleet", "nightly//fleet", "nightly/../fleet")) {
      assertFails("which some servers change", backup(one, "s3://backups/" + prefix));
    }
  }

  @Test
  void aNewFoldersOwnNameIsSynced() throws Exception {
    Path parent = Files.createDirectory(dir.resolve("parent")).toRealPath();
    Path calls = dir.resolve("calls");
    ProcessBuilder traced = command("backup", one, "--to=" + parent.resolve("new"));
    traced
        .command()
        .addAll(0, List.of("strace", "-fy", "--seccomp-bpf", "-etrace=fsync", "-o" + calls));
    ok(Gridfold.run(traced, ""));
    assertHas("<" + parent + ">", Files.readString(calls));
  }

  @Test
  void badPartsAndCutsAreRefused() throws Exception {
    one.write(0, "speed", day(10));
    for (String query :
        List.of(
            "since=99999999",
            "since=-1",
            "cut=x",
            "part=0/3",
            "part=4/3",
            "part=3",
            "part=1/1001")) {
      assertEquals(400, one.get(0, "/v1/backup?" + query).statusCode(), query);
    }
    assertEquals(409, one.get(0, "/v1/backup?part=2/3&cut=1").statusCode());
    Path part = dir.resolve("part.backup");
    try (var in = client(one).download("/v1/backup?part=1/3")) {
      Files.copy(in, part);
    }
    assertFails("only a part of a backup", restore(part.toString()));
  }

  @Test
  void oneSensorIsExported() throws Exception {
    three.write(0, "speed", day(1_600));
    String found =
        Gridfold.run("export", "--url=" + three.urls(), "--dataset=speed", "--sensor=bus-1")
            .succeeded();
    List<String> expected =
        export(three, "speed").stream().filter(line -> line.startsWith("bus-1,")).toList();
    assertEquals(100, expected.size());
    assertEquals(expected, found.lines().skip(1).sorted().toList());
    assertEquals(Samples.HEADER, three.get(0, "/v1/datasets/speed/readings?sensor=bus").body());
    assertEquals(400, three.get(0, "/v1/datasets/speed/readings?sensor=").statusCode());
    for (int node = 0; node < 3; node++) {
      assertFalse(Files.readString(three.log(node)).contains("bus-1"), "the log names a sensor");
    }
  }

  @Test
  void s3TakesPiecesAndLetsOneOfTwoWritersWin() throws Exception {
    try (var store = s3.store("s3://backups/plain/");
        var client = s3.client()) {
      byte[] piece = new byte[ObjectStore.Upload.PIECE_BYTES];
      try (var upload = store.upload("some/large")) {
        upload.append(piece);
        upload.finish(new byte[] {1, 2});
      }
      assertArrayEquals(new byte[] {0, 1, 2}, store.read("some/large", piece.length - 1, 10));
      assertArrayEquals(new byte[0], store.read("some/large", piece.length + 5, 10));
      assertTrue(store.putIfAbsent("some/small", new byte[] {1}));
      assertFalse(store.putIfAbsent("some/small", new byte[] {2}));
      store.upload("some/killed").append(piece);
      assertEquals(Map.of("some/large", piece.length + 2L, "some/small", 1L), store.list("some"));
      assertEquals(1, client.listMultipartUploads(ask -> ask.bucket("backups")).uploads().size());
      store.discardUploads("some", "some/killed"::equals);
      assertEquals(0, client.listMultipartUploads(ask -> ask.bucket("backups")).uploads().size());
    }
  }

  /** Sixteen buses, with 360 readings in each hour. */
  private static String day(int readings) {
    return IntStream.range(0, readings)
        .mapToObj(n ->
            "bus-%d,%d,30.%d,-97.%d,%d.44704\n"
                .formatted(n % 16, DAY_MILLIS + n * HOUR / 360, n % 997, n % 991, n % 30))
        .collect(Collectors.joining("", Samples.HEADER, ""));
  }

  private static List<String> export(TestCluster cluster, String dataset) throws Exception {
    return cluster.get(0, "/v1/datasets/" + dataset + "/readings").body().lines().sorted().toList();
  }

  private static io.gridfold.client.Gridfold client(TestCluster cluster) {
    return io.gridfold.client.Gridfold.at(List.of(cluster.url(0))).build();
  }

  private static void change(TestCluster cluster, String method, String path, String body) {
    client(cluster).request(method, path, body);
  }

  private static Result backup(TestCluster cluster, String repository, String... options)
      throws Exception {
    return Gridfold.run(command("backup", cluster, "--to=" + repository, options), "");
  }

  private static Result restore(String repository, String... options) throws Exception {
    return Gridfold.run(command("restore", one, repository, options), "");
  }

  private static ProcessBuilder command(
      String name, TestCluster cluster, String repository, String... options) {
    ProcessBuilder command = Gridfold.command(name, "--url=" + cluster.urls(), repository);
    command.command().addAll(List.of(options));
    command.environment().keySet().removeIf(variable -> variable.startsWith("AWS_"));
    if (repository.contains(S3Store.SCHEME)) {
      command.command().add("--endpoint=" + s3.endpoint());
      command
          .environment()
          .putAll(
              Map.of("AWS_ACCESS_KEY_ID", S3Server.KEY, "AWS_SECRET_ACCESS_KEY", S3Server.SECRET));
    }
    return command;
  }

  private static String cutOf(String said) {
    return said.replaceAll("(?s).*Backed up cut (\\d+).*", "$1");
  }

  private static String ok(Result result) {
    result.succeeded();
    return result.err();
  }

  private static void assertFails(String cause, Result result) {
    assertEquals(1, result.status(), result.err());
    assertHas(cause, result.err());
  }

  private static void assertHas(String part, String text) {
    assertTrue(text.contains(part), text);
  }
}
