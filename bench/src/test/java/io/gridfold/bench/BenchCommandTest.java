package io.gridfold.bench;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import io.gridfold.bench.ListStore.Flaw;
import io.gridfold.bench.http.Json;
import io.gridfold.bench.load.Tally;
import io.gridfold.bench.run.Goal;
import io.gridfold.bench.run.Report;
import io.gridfold.bench.run.StepResult;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class BenchCommandTest {
  private static final String SMALL =
      "--scale 0.0002 --preload 3m --window 1m --rows 4 --preload-rows 200 --queries 100"
          + " --warm-up 0 --settle 0 --duration 1s --late 0.2 --repeats 0.2";

  private static final String STORM =
      " --drill storm --storm-time 200ms --drill-time 200ms --storm-writes 16";

  @TempDir Path dir;

  private record Outcome(int exitCode, String output) {}

  private static Outcome run(Object command, ListStore store, String options) {
    var output = new StringWriter();
    var writer = new PrintWriter(output, true);
    String[] arguments = ("--url " + store.url() + " " + options).strip().split(" ", -1);
    int exitCode = new CommandLine(command).setOut(writer).setErr(writer).execute(arguments);
    return new Outcome(exitCode, output.toString());
  }

  private Report bench(ListStore store, String options, int expectedExitCode) throws IOException {
    Path json = Files.createTempFile(dir, "report", ".json");
    Outcome outcome = run(new BenchCommand(), store, SMALL + " --json " + json + options);
    assertEquals(expectedExitCode, outcome.exitCode(), outcome.output());
    return Json.MAPPER.readValue(json, Report.class);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "LOSES_REPLIES", "ADMITS_EARLY_WRITES"})
  void aRightStorePasses(Flaw flaw) throws IOException {
    try (var store = new ListStore(flaw)) {
      Report report = bench(store, "", 0);
      assertTrue(report.verdict().exact() > 0, report.summary());
      assertTrue(report.preload().readings() >= 400 * 36 - 200, report.summary());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"DROPS_ROWS", "KEEPS_REPEATS", "ANSWERS_STALE", "HIDES_EARLY_WRITES"})
  void aWrongAnswerFailsTheRun(Flaw flaw) throws IOException {
    try (var store = new ListStore(flaw)) {
      Report report = bench(store, " --mix 0,0,1,1", 1);
      assertTrue(report.summary().endsWith("WRONG"), report.summary());
      assertEquals(
          flaw == Flaw.ANSWERS_STALE, report.verdict().examples().getFirst().contains("stale"));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--seed 1",
        "--seed 2 --crowd",
        "--seed 3 --decimals 6 --rising --delay 15s",
        "--seed 4 --decimals 0"
      })
  void aRightStorePassesOnADrawnFleet(String options) throws IOException {
    try (var store = new ListStore(Flaw.NONE)) {
      Report report = bench(store, " --draw --heat-maps 0.3 --past 0.3 --past-by 2m " + options, 0);
      assertTrue(report.verdict().exact() > 0, report.summary());
      assertTrue(report.steps().getFirst().latency(Tally.HEAT_MAPS).count() > 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"KEEPS_FIVE_DECIMALS, --decimals 6", "SWAPS_COLUMNS_AND_ROWS, --heat-maps 1"})
  void aFlawThatOnlyOtherFleetsShowFailsTheirRuns(Flaw flaw, String options) throws IOException {
    try (var store = new ListStore(flaw)) {
      Report report = bench(store, " " + options, 1);
      assertTrue(report.verdict().examples().getFirst().contains("expected"), report.summary());
    }
  }

  @Test
  void aBuildThatHidesEarlyWritesPassesWhereSlowOnesAreExcused() throws IOException {
    try (var store = new ListStore(Flaw.HIDES_EARLY_WRITES)) {
      assertTrue(bench(store, " --mix 0,0,1,1 --slow-write 25ms", 0).verdict().exact() > 0);
    }
  }

  @Test
  void aNodeThatStopsListeningFailsTheRun() throws IOException {
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    String url = "http://127.0.0.1:" + node.getAddress().getPort();
    node.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(503, -1);
          if (exchange.getRequestMethod().equals("POST")) {
            Thread.startVirtualThread(() -> node.stop(0));
          }
        });
    node.start();
    try (var store = new ListStore(Flaw.NONE)) {
      Outcome outcome = run(new BenchCommand(), store, SMALL + " --url " + url);
      assertEquals(1, outcome.exitCode(), outcome.output());
      assertTrue(outcome.output().contains("ENDED: the node at " + url), outcome.output());
    }
  }

  @Test
  void aSearchEndsInOneLineOfFigures() throws IOException {
    try (var store = new ListStore(Flaw.NONE)) {
      String options = SMALL.replace("--duration 1s", "--duration 250ms");
      Outcome outcome = run(new BenchCommand(), store, options + " --search --check 4");
      String last = outcome.output().lines().toList().getLast();
      assertTrue(
          last.matches("result: queries_s=[0-9.]+( [a-z0-9_]+=[0-9.]+)+ wrong=0"),
          outcome.output());
    }
  }

  @Test
  void aRefusedQueryCountsAsATimeOut() throws IOException {
    try (var store = new ListStore(Flaw.REFUSES_QUERIES)) {
      StepResult step = bench(store, "", 0).steps().getFirst();
      assertEquals(step.latency(Tally.QUERIES).count(), step.counts().get(Tally.MISSES));
      assertTrue(step.latency(Tally.QUERIES).p50Ms() >= 6_000);
      assertFalse(step.meets(Goal.KESTREL));
    }
  }

  @Test
  void answersStayCheckableThroughEveryKindOfFeed() throws IOException {
    try (var store = new ListStore(Flaw.NONE)) {
      String options =
          " --feed 80,300 --rotate-ids 20s --history 10m --history-readings 4000"
              + " --drill backfill,crowd --drill-time 1s --preload-writes 1 --timeline 1s";
      Report report = bench(store, options, 0);
      assertEquals(2, report.steps().size());
      assertEquals(3, report.drills().size());
      assertFalse(report.timeline().isEmpty());
      assertTrue(report.verdict().exact() > 0);
      assertTrue(report.summary().length() < 2_000);
    }
  }

  @ParameterizedTest
  @CsvSource({"NONE, 0", "LOSES_REPLIES, 0", "DROPS_ROWS, 1"})
  void answersThroughTheJavaClientAreCheckedToo(Flaw flaw, int exitCode) throws IOException {
    try (var store = new ListStore(flaw)) {
      Report report = bench(store, " --java-client --mix 0,0,1,1 --heat-maps 0.1", exitCode);
      assertTrue(exitCode == 1 || report.verdict().exact() > 0, report.summary());
      assertTrue(report.steps().getFirst().latency("node any").count() > 0);
    }
  }

  @Test
  void answersStayCheckableThroughFloodsAndAnOutage() throws IOException {
    try (var store = new ListStore(Flaw.NONE)) {
      String options =
          " --duration 0 --drill query-flood,feed-flood,outage --drill-time 500ms --capacity 50"
              + " --feed-limit 100 --outage 10s --recovery-time 500ms";
      Outcome outcome =
          run(new BenchCommand(), store, SMALL.replace(" --duration 1s", "") + options);
      assertEquals(0, outcome.exitCode(), outcome.output());
      for (String note : List.of("of capacity", "of the limit stored", "the feed is")) {
        assertTrue(outcome.output().contains(note), outcome.output());
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"NONE, 0", "LOSES_REPLIES, 0", "DROPS_ROWS, 1"})
  void phasesHaveTheirOwnRatesAndTheirAnswersAreChecked(Flaw flaw, int exitCode)
      throws IOException {
    try (var store = new ListStore(flaw)) {
      Report report =
          bench(
              store,
              " --phases 500ms:0,1s:20-100:boxes,1s:200%:1-5,500ms:50:300% --capacity 60 --feed-limit 100"
                  + " --timeline 500ms --self-warm-up 100ms --mix 0,0,1,1",
              exitCode);
      assertEquals(
          List.of(
              "500ms:0 0 80",
              "1s:20-100:boxes 60 80",
              "1s:200%:1-5 120 240",
              "500ms:50:300% 50 300"),
          report.phases().stream()
              .map(one -> "%s %.0f %.0f".formatted(one.name(), one.queryRate(), one.feedRate()))
              .toList());
      assertTrue(exitCode == 1 || report.verdict().exact() > 0, report.summary());
      assertTrue(report.timeline().size() >= 6, report.summary());
      assertTrue(report.summary().contains("of capacity is good"), report.summary());
      long sensors = store.lines().stream().map(line -> line.substring(0, 17)).distinct().count();
      assertTrue(sensors > 400, "more cars than the fleet's: " + sensors);
    }
  }

  @Test
  void aPhaseSaysHowLongRefusalsTook() throws IOException {
    try (var store = new ListStore(Flaw.REFUSES_QUERIES)) {
      String summary = bench(store, " --phases 1s --self-warm-up 0", 0).summary();
      assertTrue(
          summary.matches(
              "(?s).*\\n1s: good 0/s \\(0%\\) .*, 429 x\\d+ in [\\d.]+/[\\d.]+;.* NOT held.*"),
          summary);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "10, is no duration",
    "10s:fast, is none of [burst",
    "10s:5:6:7, is no phase like",
    "0:100, needs a length",
    "10s:100:0.5, less than the usual feed",
    "10s:burst-1, takes no node",
    "10s:200%, needs --capacity",
    "10s:100:200%, needs --feed-limit",
    "10s:kill, cannot take --url"
  })
  void aPhaseThatCannotBePlayedIsRefusedAtOnce(String phase, String cause) throws IOException {
    try (var store = new ListStore(Flaw.NONE)) {
      Outcome refused = run(new BenchCommand(), store, SMALL + " --phases " + phase);
      assertTrue(refused.output().contains(cause), refused.output());
      assertEquals(0, store.lines().size());
    }
  }

  @ParameterizedTest
  @CsvSource({"NONE, 0, 0", "PUTS_OFF_LATE_WRITES, 5, 0", "REFUSES_LATE_WRITES, 0, 5"})
  void aStormIsStoredWholeAndItsRefusalsAreNotLiveOnes(Flaw flaw, int putOff, int failed)
      throws IOException {
    try (var store = new ListStore(flaw)) {
      Report report = bench(store, STORM + " --retention 30m", 0);
      StepResult storm = report.drills().getFirst();
      String note =
          "19200 late rows all stored after \\S+ s, %d writes put off, %d failed.*"
              .formatted(putOff, failed);
      assertTrue(storm.note().matches(note), storm.note());
      assertEquals(0, storm.counts().getOrDefault(Tally.RETRIES, 0L));
      assertEquals(0, report.found().get("storm_unstored"));
      assertTrue(putOff == 0 || report.found().get("storm_s") >= 1, storm.note());
    }
  }

  @Test
  void aStormsRowsAreCheckedEvenBeyondTheUsualWindows() throws IOException {
    try (var store = new ListStore(Flaw.DROPS_LATE_ROWS)) {
      assertEquals(1, bench(store, STORM, 1).verdict().wrong());
    }
  }

  @Test
  void aStormThatIsNotStoredInTimeSaysSo() throws IOException {
    try (var store = new ListStore(Flaw.PUTS_OFF_LATE_WRITES)) {
      Report report = bench(store, STORM + " --recovery-time 100ms", 0);
      assertTrue(report.summary().contains("NOT stored"), report.summary());
      assertTrue(report.found().get("storm_unstored") > 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"NONE, 0", "LOSES_REPLIES, 0", "MIXES_DATASETS, 1"})
  void eachDatasetHasItsOwnAnswersAndRetention(Flaw flaw, int exitCode) throws IOException {
    try (var store = new ListStore(flaw)) {
      Report report = bench(store, STORM + " --datasets 8 --retention 30m --mix 0,0,1,1", exitCode);
      assertTrue(exitCode == 1 || report.verdict().exact() > 0, report.summary());
      assertEquals(
          Collections.nCopies(8, 1_800_000L), List.copyOf(store.retentionsMillis().values()));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "--retention 10m, 630s",
    "--retention 4m --series 0, 270s",
    "--retention 21m --drill storm, 1620s"
  })
  void aRetentionThatWouldCutAnswersOrWritesIsRefusedAtOnce(String options, String least)
      throws IOException {
    try (var store = new ListStore(Flaw.NONE)) {
      Outcome refused = run(new BenchCommand(), store, SMALL + " " + options);
      assertTrue(refused.output().contains(least + " or more"), refused.output());
      assertEquals(0, store.lines().size());
    }
  }

  @Test
  void aFloodWithoutALimitIsRefusedAtOnce() throws IOException {
    try (var store = new ListStore(Flaw.NONE)) {
      Outcome refused = run(new BenchCommand(), store, SMALL + " --drill query-flood");
      assertTrue(refused.output().contains("needs --capacity or --search"), refused.output());
      assertEquals(0, store.lines().size());
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        STORM + " --datasets 3",
        " --phases 500ms:10-200,500ms:100:3:burst --self-warm-up 0"
      })
  void partsCheckEachOthersReadingsAndMergeTheirResults(String options) throws Exception {
    int port;
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    try (var store = new ListStore(Flaw.LOSES_REPLIES);
        var threads = Executors.newCachedThreadPool()) {
      String meet = options + " --meet 127.0.0.1:" + port;
      var second = threads.submit(() -> bench(store, meet + " --part 1/2", 0));
      Report first = bench(store, meet + " --part 0/2", 0);
      assertEquals(first.seed(), second.get().seed());
      assertEquals(first.steps(), second.get().steps());
      assertTrue(first.verdict().exact() > 0);
    }
  }

  @Test
  void theFeedRefusesTheUrlsOfTwoClusters() throws IOException {
    try (var one = new ListStore(Flaw.NONE);
        var other = new ListStore(Flaw.NONE)) {
      Outcome refused = run(new FeedCommand(), one, "--duration 1s --url " + other.url());
      assertEquals(1, refused.exitCode());
      assertTrue(refused.output().contains("URLs of one cluster"), refused.output());
      assertEquals(0, one.lines().size() + other.lines().size());
    }
  }

  @Test
  void theFeedSendsEveryCarWithItsToken() throws IOException {
    try (var store = new ListStore(Flaw.WANTS_TOKEN)) {
      String options = "--scale 0.0001 --preload 30s --preload-rows 100 --rows 10 --duration 2s";
      Outcome refused = run(new FeedCommand(), store, options);
      assertEquals(1, refused.exitCode());
      assertTrue(refused.output().contains("a token is needed"), refused.output());

      Path token = Files.writeString(dir.resolve("token"), "sesame\n");
      Outcome outcome = run(new FeedCommand(), store, options + " --token-file " + token);
      assertEquals(0, outcome.exitCode(), outcome.output());
      String row = "[0-9A-Z]{17},[-\\d]{10}T[:\\d]{8}\\.\\d{3}Z(,-?\\d+\\.\\d{7}){2},\\d+\\.\\d";
      store.lines().forEach(line -> assertTrue(line.matches(row), line));
      assertEquals(
          200, store.lines().stream().map(line -> line.substring(0, 17)).distinct().count());
    }
  }
}
