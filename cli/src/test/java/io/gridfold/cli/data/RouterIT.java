package io.gridfold.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.client.Answer;
import io.gridfold.client.BatchWriter;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import io.gridfold.client.Reading;
import io.gridfold.client.RegionAnswers;
import io.gridfold.client.Sensors;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Tags, sensors, percentiles and folds, through the client and the commands on a running cluster.
 */
class RouterIT {
  private static final String TAGS = "{\"heading\":\"angle\",\"class\":[\"car\",\"truck\"]}";
  private static final Instant START = Instant.parse("2026-01-05T08:00:00Z");
  private static final String EIGHT =
      """
      sensor,time,lat,lon,value,bearing,class
      a,2026-01-05T08:00:00Z,52.5,13.4,10,359.6,car
      a,2026-01-05T08:00:05Z,52.5,13.4,14,10,car
      b,2026-01-05T08:00:00Z,52.5,13.4,20,44.4,truck
      c,2026-01-05T08:00:00Z,52.5,13.4,110,180,car
      d,2026-01-05T08:00:00Z,52.5,13.4,100,45,car
      p,2026-01-05T08:00:00Z,52.5,13.4,0,,car
      p,2026-01-05T08:00:05Z,52.5,13.4,0,,car
      p,2026-01-05T08:00:10Z,52.5,13.4,0,-1,car
      """;

  @TempDir static Path dir;
  private static TestCluster cluster;
  private static io.gridfold.client.Gridfold client;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(Files.createDirectory(dir.resolve("cluster")), 3);
    client = io.gridfold.client.Gridfold.at(List.of(cluster.urls().split(","))).build();
    declare("speed", TAGS);
    run(
        "import",
        Files.writeString(dir.resolve("eight.csv"), EIGHT),
        "--dataset=speed",
        "--tag=heading=bearing",
        "--unknown=-1");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  private static void declare(String dataset, String tags) {
    assertTrue(client.request("PUT", Query.of(dataset).path("tags"), tags).has("cut"));
  }

  private static String run(Object... arguments) throws Exception {
    return Gridfold.run(
            Stream.concat(Stream.of(arguments), Stream.of("--url=" + cluster.urls())).toArray())
        .succeeded();
  }

  private static Answer.Window ask(Query query) {
    return client.aggregate(query).windows().getFirst();
  }

  private static String countAndSum(Query query) {
    return ask(query).count() + " " + ask(query).sum();
  }

  private static String get(String resource) throws Exception {
    return cluster.get(1, "/v1/datasets/" + resource).body();
  }

  private static List<String> readings(String dataset) throws Exception {
    return get(dataset + "/readings").lines().sorted().toList();
  }

  @Test
  void whereFiltersAndTheEarliestCutThenTheLowestTagsWin() throws Exception {
    Query speed = Query.of("speed");
    assertEquals(
        1,
        client
            .write("speed", List.of(new Reading("b", START, 52.5, 13.4, 20).tag("heading", 180)))
            .accepted());
    assertEquals("8 254", countAndSum(speed));
    assertEquals("3 44", countAndSum(speed.where("heading:315..45")));
    assertEquals("1 110", countAndSum(speed.where("heading:135..225")));
    assertEquals("2 24", countAndSum(speed.where("class:car,heading:315..45")));
    assertEquals("3 0", countAndSum(speed.where("heading:null")));
    assertEquals(
        20, client.grid(speed.where("class:truck"), 2, 2).cells().getFirst().sum().intValue());
    assertEquals(
        "sensor,time,lat,lon,value,heading,class\nb,2026-01-05T08:00:00.000Z,52.5,13.4,20,44,truck\n",
        get("speed/readings?where=class:truck"));
    assertTrue(cluster.get(2, "/v1/datasets").body().contains("\"tags\":" + TAGS));

    declare("ties", TAGS);
    var one = new Reading("a", START, 1, 2, 3);
    client.write(
        "ties",
        List.of(
            one,
            one.tag("heading", 9).tag("class", "car"),
            one.tag("heading", 7),
            one.tag("heading", 7).tag("class", "truck")));
    assertTrue(get("ties/readings").endsWith(",3,7,truck\n"));
  }

  @Test
  void sensorsPercentilesAndFolds() throws Exception {
    Query speed = Query.of("speed").withSensors().percentiles(50, 85);
    Answer.Window all = ask(speed);
    assertEquals(
        List.of(31.75, 5L, 20.0, BigDecimal.TEN, BigDecimal.valueOf(100)),
        List.of(
            all.avg(), all.sensors(), all.sensorMedian(), all.percentile(50), all.percentile(85)));
    Answer.Window north = ask(speed.where("heading:315..45"));
    assertEquals(
        List.of(14.666666666666666, 2L, 12.0),
        List.of(north.avg(), north.sensors(), north.sensorMedian()));
    assertEquals(
        "region,from,to,count,sum,avg,min,max,p99.9,sensors,sensor_median\n,1970-01-01T00:00:00.000Z,,0,0,,,,,0,\n",
        get("speed/aggregate?bbox=0,0,1,1&with=sensors&percentiles=99.90&format=csv"));
    assertTrue(
        run(
                "query",
                "--dataset=speed",
                "--where=class:car",
                "--with=sensors",
                "--percentiles=100",
                "--format=csv")
            .endsWith(",110,4,12.0\n"));
    try (var events =
        new BufferedReader(
            new InputStreamReader(
                client.download(
                    speed.where("heading:315..45").with("window", "9000d").path("watch")),
                UTF_8))) {
      assertTrue(
          events.readLine().contains("\"p50\":14,\"p85\":20,\"sensors\":2,\"sensor_median\":12.0"));
    }

    client.write(
        "clock",
        Stream.of("2026-10-25T00:30:00Z", "2026-10-25T01:30:00Z", "2026-03-29T01:00:00Z")
            .map(time -> new Reading("a", Instant.parse(time), 1, 2, 3))
            .toList());
    Query year =
        Query.of("clock")
            .between(START, START.plus(Duration.ofDays(400)))
            .typicalWeek(Duration.ofHours(1), ZoneId.of("Europe/Berlin"));
    List<Answer.Window> week = client.aggregate(year.withSensors()).windows();
    assertEquals(List.of(168, "Mon 00:00"), List.of(week.size(), week.getFirst().slot()));
    assertEquals(
        List.of("Sun 02:00 2 1", "Sun 03:00 1 1"),
        week.stream()
            .filter(slot -> slot.count() > 0)
            .map(slot -> slot.slot() + " " + slot.count() + " " + slot.sensors())
            .toList());
  }

  @Test
  void dashboardsGetCellCentresAndGauges() throws Exception {
    assertEquals(
        "lon,lat,count,sum,avg,min,max\n13.4,52.5,8,254,31.75,0,110\n",
        get("speed/grid?bbox=13.3,52.4,13.5,52.6&cols=1&rows=1&format=csv"));
    assertTrue(
        get("speed/grid?bbox=170,50,20,54&cols=1&rows=1&format=csv").contains("\n-85,52,8,"));
    assertTrue(
        get("speed/aggregate?format=prometheus")
            .contains("\ngridfold_window_avg{dataset=\"speed\"} 31.75\n"));
    assertEquals(
        List.of(
            "gridfold_window_count{dataset=\"speed\"} 0",
            "gridfold_window_sum{dataset=\"speed\"} 0"),
        get("speed/aggregate?bbox=0,0,1,1&format=prometheus")
            .lines()
            .filter(line -> !line.startsWith("#"))
            .toList());
  }

  @Test
  void whatCannotBeAskedIsRefused() throws Exception {
    String fold = "aggregate?fold=1w&from=2026-01-01&to=2026-02-01";
    for (String bad :
        List.of(
            "aggregate?where=class:bus",
            "aggregate?where=fuel:null",
            "grid?where=heading:5..5",
            "pieces?level=0&pieces=0,0&where=class:car",
            "aggregate?with=cars",
            "aggregate?percentiles=0",
            "aggregate?percentiles=100.01",
            "aggregate?percentiles=1.234",
            "aggregate?percentiles=1,2,3,4,5,6,7,8,9,10",
            fold,
            fold + "&step=1m",
            fold + "&step=7m",
            fold + "&step=1h&window=1h",
            "aggregate?fold=1d&step=1h&from=2026-01-01",
            "aggregate?fold=1d&step=1h&from=now-401d",
            "aggregate?from=now-1h&step=1m&format=prometheus")) {
      assertEquals(400, cluster.get(0, "/v1/datasets/speed/" + bad).statusCode(), bad);
    }
    for (String bad :
        List.of("{\"heading\":\"angle\"}", "[]", "{\"a\":[]}", TAGS.replace("car", "van"))) {
      assertEquals(
          400, assertThrows(GridfoldException.class, () -> declare("speed", bad)).status(), bad);
    }
    client.write(
        "many",
        IntStream.range(0, 2_001)
            .mapToObj(car -> new Reading("car-" + car, START, 1, 2, car))
            .toList());
    Query overlapping =
        Query.of("many")
            .between(START.minusSeconds(9_999), START.plusSeconds(10_000))
            .series(Duration.ofSeconds(10_000), Duration.ofSeconds(1));
    var bySensor = assertThrows(GridfoldException.class, () -> ask(overlapping.withSensors()));
    assertTrue(
        bySensor.status() == 413 && bySensor.getMessage().contains("20000000 distinct"),
        bySensor::getMessage);
    var byValue = assertThrows(GridfoldException.class, () -> ask(overlapping.percentiles(50)));
    assertTrue(
        byValue.status() == 413 && byValue.getMessage().contains("1000000 distinct"),
        byValue::getMessage);
    client.write(
        "many",
        IntStream.range(2_001, 20_001)
            .mapToObj(car -> new Reading("car-" + car, START, 1, 2, car))
            .toList());
    var byRows = assertThrows(GridfoldException.class, () -> ask(overlapping.withSensors()));
    assertTrue(
        byRows.status() == 413 && byRows.getMessage().contains("200010000"), byRows::getMessage);
  }

  @Test
  void everyExportAndABackupBringTheTagsBack() throws Exception {
    for (String format : List.of("csv", "json", "ndjson", "table", "parquet")) {
      Path file = dir.resolve("export-" + format);
      for (int night = 0; night < (format.equals("csv") ? 2 : 1); night++) {
        run("export", "--dataset=speed", "--format=" + format, "-o", file);
      }
      declare(format, TAGS);
      run("import", file, "--dataset=" + format);
      assertEquals(readings("speed"), readings(format), format);
    }
    // Declared in steps, so that its codes differ from those of the restored dataset.
    declare("grown", "{\"class\":[\"car\"],\"fuel\":[\"diesel\"]}");
    declare("grown", "{\"class\":[\"car\",\"bus\"],\"fuel\":[\"diesel\"]}");
    var one = new Reading("a", START, 1, 2, 3);
    client.write(
        "grown",
        List.of(one.tag("class", "bus"), new Reading("b", START, 1, 2, 3).tag("fuel", "diesel")));
    run("backup", dir.resolve("all.backup"));
    client.request("DELETE", "/v1/datasets/grown", null);
    declare("grown", "{\"class\":[\"van\"]}");
    client.write("grown", List.of(one.tag("class", "van")));
    run("restore", dir.resolve("all.backup"), "--merge");
    assertEquals(
        List.of(
            "a,2026-01-05T08:00:00.000Z,1,2,3,van,",
            "b,2026-01-05T08:00:00.000Z,1,2,3,,diesel",
            "sensor,time,lat,lon,value,class,fuel"),
        readings("grown"));
  }

  @Test
  void aMotorwayThatIsJammedOneWayAndAStreetWithAParkedCarGiveTheirTrueSpeeds() {
    declare("trial", TAGS);
    try (BatchWriter writer = client.writer("trial")) {
      drive(writer, "jammed", 37, 27, 13.0, 2, 12.1);
      drive(writer, "free", 105, 4, 13.0, 182, 109.2);
      drive(writer, "passing", 8, 4, 13.1, 90, 46.3);
      drive(writer, "parked", 1, 120, 13.1, 90, 0);
    }
    String road =
        """
        {"type": "Feature", "properties": {"radius": 15, "where": "%s"},
         "geometry": {"type": "LineString", "coordinates": [[%s, 52.499], [%<s, 52.502]]}}\
        """;
    String roads =
        "{\"type\": \"FeatureCollection\", \"features\": [%s, %s, %s]}"
            .formatted(
                road.formatted("heading:315..45", 13.0),
                road.formatted("heading:135..225", 13.0),
                road.formatted("heading:45..135", 13.1));
    RegionAnswers answers =
        client.aggregate(Query.of("trial").where("class:car").withSensors(), roads);
    assertEquals(
        List.of("37 12.1", "105 109.2", "9 46.3"),
        answers.regions().stream()
            .map(one -> one.windows().getFirst())
            .map(one -> one.sensors() + " " + one.sensorMedian())
            .toList());
  }

  @Test
  void theManualsExamplesPrintWhatItShows() throws Exception {
    Matcher block =
        Pattern.compile("(?s)```(sh|text)\n(.*?)```")
            .matcher(Files.readString(Path.of("../docs/routing.md")));
    int compared = 0;
    for (String printed = ""; block.find(); ) {
      if (block.group(1).equals("text")) {
        assertEquals(block.group(2), printed);
        compared++;
      } else {
        var shell = new ProcessBuilder("sh", "-ec", block.group(2));
        shell.environment().put("GRIDFOLD", cluster.url(0));
        printed = Gridfold.run(shell, "").succeeded();
      }
    }
    assertEquals(2, compared);
  }

  @Test
  void recoverSavesTheTags(@TempDir Path other) throws Exception {
    String folder;
    try (var lone = TestCluster.start(Files.createDirectory(other.resolve("lone")), 1)) {
      var own = io.gridfold.client.Gridfold.at(List.of(lone.url(0))).build();
      own.request("PUT", "/v1/datasets/saved/tags", TAGS);
      own.write(
          "saved",
          "text/csv",
          EIGHT.getBytes(UTF_8),
          Map.of("tag.heading", "bearing", "unknown", "-1"));
      folder = lone.node(0).dir();
    }
    Gridfold.run("recover", folder, "--yes", "--output", other.resolve("saved.backup")).succeeded();
    run("restore", other.resolve("saved.backup"));
    assertEquals(readings("speed"), readings("saved"));
  }

  private static void drive(
      BatchWriter writer,
      String name,
      int cars,
      int reports,
      double lon,
      int heading,
      double speed) {
    for (int at = 0; at < cars * reports; at++) {
      writer.add(
          new Reading(name + at % cars, START.plusSeconds(at), 52.5 + at * 1e-6, lon, speed)
              .tag("heading", heading)
              .tag("class", "car"));
    }
  }

  @Test
  void theClientAndTheCommandsAskByCar() throws Exception {
    declare("cars", TAGS);
    run(
        "import",
        dir.resolve("eight.csv"),
        "--dataset=cars",
        "--tag=heading=bearing",
        "--unknown=-1");
    Query chosen = Query.of("cars").ofSensors("a", "p", "a,b");
    assertEquals("5 24", countAndSum(chosen));
    Sensors first = client.sensors(chosen.lastIn(13, 52, 14, 53).first(1, "-max"));
    assertEquals(2, first.matched());
    assertEquals(
        new Sensors.Last(
            START.plusSeconds(5),
            52.5,
            13.4,
            BigDecimal.valueOf(14),
            Map.of("heading", "10", "class", "car")),
        first.sensors().getFirst().last());
    assertEquals(5, client.sensors(Query.of("cars")).sensors().size());
    assertEquals(
        """
        sensor,count,sum,avg,min,max,time,lat,lon,value,tag.heading,tag.class
        p,3,0,0.0,0,0,2026-01-05T08:00:10.000Z,52.5,13.4,0,,car
        b,1,20,20.0,20,20,2026-01-05T08:00:00.000Z,52.5,13.4,20,44,truck
        """,
        run(
            "sensors",
            "--dataset=cars",
            "--sensor=b",
            "--sensor=p",
            "--order",
            "-count",
            "--format=csv"));
    assertTrue(run("sensors", "--dataset=cars", "--limit=2").contains("2 of 5 sensors"));
    assertTrue(run("query", "--dataset=cars", "--sensor=c", "--sensor=d").contains("210"));
    assertEquals(3, run("export", "--dataset=cars", "--sensor=c", "--sensor=d").lines().count());
  }
}
