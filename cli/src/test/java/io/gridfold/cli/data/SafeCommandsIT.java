package io.gridfold.cli.data;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.Gridfold.Result;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.input.Input;
import io.gridfold.input.export.BackupWriter;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No command claims rows that it did not store, or destroys any without saying so. */
class SafeCommandsIT {
  @TempDir static Path dir;
  private static TestCluster live;
  private static TestCluster other;

  @BeforeAll
  static void start() throws Exception {
    live = TestCluster.start(dir.resolve("live"), 1);
    other = TestCluster.start(dir.resolve("other"), 1);
  }

  @AfterAll
  static void stop() {
    live.close();
    other.close();
  }

  @Test
  void theUrlsOfTwoClustersAreRefused() throws Exception {
    live.write(0, "both", Samples.csv(0, 3));
    other.write(0, "both", Samples.csv(0, 5));
    String urls = "--url=" + live.urls() + "," + other.urls();
    Path file = Files.writeString(dir.resolve("both.csv"), Samples.csv(0, 30_000));
    for (Result result :
        List.of(
            Gridfold.run("import", urls, "--dataset=both", file),
            Gridfold.run("query", urls, "--dataset=both"),
            Gridfold.run("delete", urls, "both", "--yes"))) {
      assertSays(1, result, live.urls(), other.urls(), "one cluster");
    }
    Samples.assertHolds(3, live, 0, "both");
    Samples.assertHolds(5, other, 0, "both");
    run(other, "", "delete", "both", "--yes").succeeded();
  }

  @Test
  void retentionAndDeleteSayWhatTheyDestroyAndAsk() throws Exception {
    live.write(0, "ask", daysOld(1, 40, 80));
    assertSays(1, run(live, "", "retention", "ask", "3m"), "3 readings", "3 minutes");
    assertSays(1, run(live, "yes\n", "retention", "ask", "3M"), "m (minutes)");
    run(live, "", "retention", "ask", "40000d").succeeded();
    assertSays(0, run(live, "", "retention", "ask", "90d"), "90 days");
    assertSum(121, live, "ask");
    assertSays(0, run(live, "yes\n", "retention", "ask", "60d"), "1 reading of ask", "60 days");
    assertSum(41, live, "ask");
    assertSays(1, run(live, "no\n", "delete", "ask"), "2 readings", "retention of 60 days goes");
    assertSum(41, live, "ask");
  }

  @ParameterizedTest
  @ValueSource(strings = {"delete remade", "retention remade 1d"})
  void theirYesDoesNotCountForADatasetThatWasMadeAgain(String words) throws Exception {
    live.write(0, "remade", daysOld(5));
    Path log = Files.createTempFile(dir, "asking", ".log");
    Process asking =
        Gridfold.start(
            Gridfold.command((Object[]) (words + " --url=" + live.urls()).split(" ", -1)), log);
    try (var answer = asking.outputWriter()) {
      Gridfold.await("the question", () -> Files.readString(log).contains("for good"));
      run(live, "", "delete", "remade", "--yes").succeeded();
      live.write(0, "remade", daysOld(7));
      answer.write("yes\n");
    }
    Gridfold.await("its end", () -> !asking.isAlive());
    assertEquals(1, asking.exitValue(), Files.readString(log));
    assertSum(7, live, "remade");
  }

  @Test
  void anImportCountsExpiredRowsApart() throws Exception {
    live.write(0, "young", daysOld(1));
    run(live, "", "retention", "young", "10d").succeeded();
    Result some = run(live, daysOld(2, 20, 30), "import", "--dataset=young", "-");
    assertSays(0, some, "Imported 1 reading ", "2 readings expired and not stored");
    assertSays(1, run(live, daysOld(20), "import", "--dataset=young", "-"), "nothing was stored");
    assertSum(3, live, "young");
  }

  @Test
  void aFileWithNoGoodRowFailsTheImport() throws Exception {
    Path good = Files.writeString(dir.resolve("good.csv"), Samples.csv(0, 4) + "a,b,c,d,e\n");
    Path bad = Files.writeString(dir.resolve("bad.json"), "{\"id\": 1}\n{\"id\": 2}\n");
    for (String mode : List.of("--dry-run", "--parallel=1")) {
      Result result = run(live, "", "import", "--dataset=few", "--on-error=skip", mode, good, bad);
      assertSays(1, result, "every row is bad in " + bad, "4 readings");
    }
    Samples.assertHolds(4, live, 0, "few");
  }

  @Test
  void whatAFailedExportLeavesInAFileIsRefused() throws Exception {
    live.write(0, "full", Samples.csv(100_000, 100_030));
    String whole = run(live, "", "export", "--dataset=full").succeeded();
    Path file = dir.resolve("full.csv");
    int rowEnd = whole.indexOf('\n', 200);
    for (int room : new int[] {0, rowEnd - 1, rowEnd + 1}) {
      // The limit on a file's size stands for a full disk.
      var export = Gridfold.command("export", "--dataset=full", "--url=" + live.urls());
      String script = "set -o pipefail; prlimit --fsize=$1 \"${@:2}\" 2>&1 >\"$0\" | wc -c";
      export.command().addAll(0, List.of("bash", "-c", script, file.toString(), "" + room));
      assertEquals(1, Gridfold.run(export, "").status());
      assertSays(1, Gridfold.run("import", "--dataset=x", "--dry-run", file), "no row in " + file);
    }
  }

  @Test
  void joinedFilesNeverSwapColumns() throws Exception {
    String joined = Samples.csv(0, 1) + "sensor,time,lon,lat,value\nb,1700000000000,13,52,1\n";
    Result result = run(live, joined, "import", "--dataset=joined", "--on-error=skip", "-");
    assertSays(1, result, "line 3", "header");
    assertEquals(404, live.get(0, "/v1/datasets/joined/aggregate").statusCode());
  }

  @Test
  void aRestoreKeepsRetentionsAndSaysWhatIsTooOld() throws Exception {
    try (var source = TestCluster.start(dir.resolve("source"), 1)) {
      source.write(0, "saved", daysOld(1, 2, 16));
      run(source, "", "retention", "saved", "20d").succeeded();
      run(source, "", "backup", dir.resolve("saved.backup")).succeeded();
    }
    Path file = dir.resolve("saved.backup");
    other.write(0, "saved", daysOld(64));
    assertSays(1, run(other, "", "restore", "--dry-run", file), "saved", "--merge");
    assertSays(
        0, run(other, "", "restore", "--merge", "--dry-run", file), "for ever", "for 20 days");
    assertSays(0, run(other, "", "restore", "--merge", file), "Restored 3 readings");
    assertSum(83, other, "saved");
    assertTrue(other.json(0, "/v1/datasets").toString().contains("\"saved\",\"retention_ms\":0"));

    run(other, "", "retention", "saved", "5d", "--yes").succeeded();
    assertSays(
        0,
        run(other, "", "restore", "--merge", file),
        "its retention of 5 days drops 1 reading of the backup's 3",
        "Restored 2 readings",
        "1 reading expired and not stored");
    assertSum(3, other, "saved");
    run(other, "", "retention", "saved", "forever").succeeded();
    assertSays(0, run(other, "", "restore", "--merge", file), "Restored 3 readings");
    assertSum(19, other, "saved");
    run(other, "", "delete", "saved", "--yes").succeeded();
  }

  @Test
  void anOldBackupsOwnRetentionIsAnnouncedAndCanBeLeftOut() throws Exception {
    var dataset = new Service.DatasetInfo("aged", Duration.ofDays(7).toMillis(), 0);
    var writer = new BackupWriter(new Service.Catalog(9, List.of(dataset)));
    var rows =
        Input.parse(
            InputFormat.CSV,
            InputOptions.DEFAULTS,
            daysOld(1, 8, 32).getBytes(StandardCharsets.UTF_8),
            Long.MAX_VALUE);
    Path file = dir.resolve("aged.backup");
    try (var out = Files.newOutputStream(file)) {
      out.write(writer.start());
      out.write(writer.page("aged", rows.rows()));
      out.write(writer.end());
    }
    String warning = "the backup's retention of 7 days drops 2 readings";
    assertSays(0, Gridfold.run("restore", "--dry-run", file), warning, "--no-retention");
    assertSays(
        0, run(other, "", "restore", file), warning, "Restored 1 reading ", "2 readings exp");
    assertSum(1, other, "aged");
    run(other, "", "delete", "aged", "--yes").succeeded();
    assertSays(0, run(other, "", "restore", "--no-retention", file), "Restored 3 readings");
    assertSum(41, other, "aged");
    run(other, "", "delete", "aged", "--yes").succeeded();

    var brief = new Service.DatasetInfo("aged", 1000, 0);
    writer = new BackupWriter(new Service.Catalog(9, List.of(brief)));
    try (var out = Files.newOutputStream(file)) {
      out.write(writer.start());
      out.write(writer.page("aged", rows.rows()));
      out.write(writer.end());
    }
    assertSays(1, Gridfold.run("restore", "--dry-run", file), "nothing would be stored");
  }

  @Test
  void anExportFollowsItsNameAndSparesOtherFiles() throws Exception {
    live.write(0, "named", Samples.csv(0, 2));
    Path json = dir.resolve("named.json");
    run(live, "", "export", "--dataset=named", "-o", json).succeeded();
    assertTrue(Files.readString(json).startsWith("[{\"sensor\":"));
    assertSays(0, run(live, "", "export", "--dataset=named", "-o", json), "replaces");

    Path notes = Files.writeString(dir.resolve("notes.csv"), "id,owner\n");
    assertSays(1, run(live, "", "export", "--dataset=named", "-o", notes), "--overwrite");
    assertEquals("id,owner\n", Files.readString(notes));
    run(live, "", "export", "--dataset=named", "-o", notes, "--overwrite").succeeded();
    assertEquals(3, Files.readAllLines(notes).size());

    String export = Files.readString(notes);
    for (String own : List.of(Samples.csv(0, 2), export + Samples.csvRow(7), Samples.json(1))) {
      Files.writeString(notes, own);
      assertSays(1, run(live, "", "export", "--dataset=named", "-o", notes), "--overwrite");
      assertEquals(own, Files.readString(notes));
    }
  }

  @Test
  void anExportLosesNoEditOfAnEarlierOne() throws Exception {
    live.write(0, "edited", Samples.csv(0, 100));
    Path folder = Files.createDirectory(dir.resolve("edited"));
    Path file = folder.resolve("all.csv");
    run(live, "", "export", "--dataset=edited", "-o", file).succeeded();
    run(live, "", "export", "--dataset=edited", "-o", file).succeeded();
    List<String> lines = Files.readAllLines(file);

    var corrected = new ArrayList<>(lines);
    corrected.set(50, lines.get(50) + ".5");
    var added = new ArrayList<>(lines);
    added.add("bus" + lines.get(50));
    for (List<String> edited : List.of(corrected, added, lines.subList(0, 60))) {
      Files.write(file, edited);
      assertSays(1, run(live, "", "export", "--dataset=edited", "-o", file), "--overwrite");
      assertEquals(edited, Files.readAllLines(file));
    }

    // With no seal, it may be an export of 0.4.0, which a nightly job must still replace.
    var sorted = new ArrayList<>(corrected);
    sorted.subList(1, sorted.size()).sort(null);
    Files.write(file, sorted);
    assertSays(0, run(live, "", "export", "--dataset=edited", "-o", file), "is kept as");
    try (var files = Files.list(folder)) {
      List<Path> others = files.filter(other -> !other.equals(file)).toList();
      assertEquals(1, others.size());
      assertEquals(sorted, Files.readAllLines(others.getFirst()));
    }
  }

  @Test
  void anExportOfOneReadingLosesNoEditEither() throws Exception {
    live.write(0, "tiny", Samples.HEADER + "car,2024-03-05T08:00:00Z,52.5,13.4,0.5\n");
    Path folder = Files.createDirectory(dir.resolve("tiny"));
    Path file = folder.resolve("all.csv");
    run(live, "", "export", "--dataset=tiny", "-o", file).succeeded();
    String edited = Files.readString(file).replace(",0.5\n", ",0.7\n");
    Files.writeString(file, edited);
    assertSays(0, run(live, "", "export", "--dataset=tiny", "-o", file), "is kept as");

    // A nightly job leaves no other file, unless the file system has no extended attributes.
    if (Files.getFileStore(file).supportsFileAttributeView("user")) {
      live.write(0, "tiny", Samples.csv(0, 1));
    }
    assertSays(0, run(live, "", "export", "--dataset=tiny", "-o", file), "replaces");
    try (var files = Files.list(folder)) {
      List<Path> others = files.filter(other -> !other.equals(file)).toList();
      assertEquals(1, others.size());
      assertEquals(edited, Files.readString(others.getFirst()));
    }
  }

  @Test
  void aBackupClearsLeftoversAndSparesTheOnlyCopy() throws Exception {
    live.write(0, "nightly", Samples.csv(0, 2));
    Path file = dir.resolve("night.backup");
    Path killed = Files.writeString(dir.resolve("night.backup.1.part"), "half");
    Path running = Files.writeString(dir.resolve("night.backup.2.part"), "half");
    try (var channel = FileChannel.open(running, StandardOpenOption.WRITE)) {
      channel.lock();
      run(live, "", "backup", file).succeeded();
    }
    assertFalse(Files.exists(killed));
    assertTrue(Files.exists(running));
    assertSays(0, run(live, "", "backup", file), "replaces");

    byte[] good = Files.readAllBytes(file);
    Result refused = run(other, "", "backup", file);
    assertSays(1, refused, "nightly", "--overwrite");
    assertFalse(refused.err().contains("replaces"), refused.err());
    assertArrayEquals(good, Files.readAllBytes(file));
    var older = new Service.Catalog(1L << 40, List.of(new Service.DatasetInfo("nightly", 0, 0)));
    Files.write(file, new BackupWriter(older).start());
    assertSays(1, run(live, "", "backup", file), "another cluster's");
    run(live, "", "backup", "--overwrite", file).succeeded();
    Path notes = Files.writeString(dir.resolve("notes"), "mine");
    assertSays(1, run(live, "", "backup", notes), "not a Gridfold backup");
    assertEquals("mine", Files.readString(notes));
  }

  @Test
  void anExportWhoseNodeDiesNeverImportsAsWhole() throws Exception {
    try (var source = TestCluster.start(dir.resolve("dying"), 1)) {
      for (int from = 0; from < 600_000; from += 100_000) {
        source.write(0, "big", Samples.csv(from, from + 100_000));
      }
      String script =
          "\"$0\" export --url=$1 --dataset=big | (head -c 300000; kill -9 $2; cat)"
              + " | \"$0\" import --url=$3 --dataset=copy --on-error=skip -";
      String launcher = Gridfold.command().command().getFirst();
      String pid = "" + source.process(0).pid();
      var pipe =
          new ProcessBuilder("bash", "-c", script, launcher, source.urls(), pid, live.urls());
      assertSays(1, Gridfold.run(pipe, ""), "gridfold import: standard input", "broke off");

      Gridfold.await("the node to die", () -> !source.process(0).isAlive());
      source.restart(0);
      pipe.command().set(2, script.replace("kill -9 $2;", ""));
      Gridfold.run(pipe, "").succeeded();
      Samples.assertHolds(600_000, live, 0, "copy");
    }
  }

  /** One reading of each age, which is its value too. */
  private static String daysOld(int... days) {
    Instant now = Instant.now();
    return IntStream.of(days)
        .mapToObj(age -> "s,%s,1,1,%d\n".formatted(now.minus(Duration.ofDays(age)), age))
        .collect(Collectors.joining("", Samples.HEADER, ""));
  }

  private static Result run(TestCluster cluster, String input, Object... arguments)
      throws Exception {
    var command = Gridfold.command(arguments);
    command.command().add("--url=" + cluster.urls());
    return Gridfold.run(command, input);
  }

  private static void assertSays(int status, Result result, String... phrases) {
    String said = result.out() + result.err();
    assertEquals(status, result.status(), said);
    for (String phrase : phrases) {
      assertTrue(said.contains(phrase), "no '" + phrase + "' in: " + said);
    }
  }

  private static void assertSum(long sum, TestCluster cluster, String dataset) throws Exception {
    assertEquals(sum, cluster.totals(0, dataset).get("sum").asLong());
  }
}
