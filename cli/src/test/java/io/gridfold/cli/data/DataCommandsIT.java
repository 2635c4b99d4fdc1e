package io.gridfold.cli.data;

import static io.gridfold.cli.data.Samples.assertHolds;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import io.gridfold.client.Query;
import io.gridfold.client.RegionAnswers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataCommandsIT {
  @TempDir static Path dir;
  private static TestCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(dir.resolve("three"), 3);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void importingTwiceCountsEachReadingOnce() throws Exception {
    Path csv = dir.resolve("a.csv.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(csv))) {
      out.write(Samples.csv(0, 25_000).getBytes(UTF_8));
    }
    Path array = Files.writeString(dir.resolve("b.json"), "[" + Samples.json(25_000) + "]");
    Path lines = Files.writeString(dir.resolve("c.json"), Samples.json(25_001) + "\n{}\n");
    String urls = "http://127.0.0.1:" + Gridfold.freePorts(1) + "," + cluster.urls();

    var failed = Gridfold.run("import", "--url", urls, "--dataset", "twice", csv, array, lines);
    assertEquals(1, failed.status());
    assertTrue(failed.err().contains("c.json: line 2: no key"), failed.err());
    assertTrue(failed.err().contains("--sensor=NAME"), failed.err());
    for (int run = 0; run < 2; run++) {
      String out =
          Gridfold.run(
                  "import", "--url", urls, "--dataset=twice", "--on-error=skip", csv, array, lines)
              .succeeded();
      assertTrue(out.contains("25,002 readings") && out.contains("skipped 1 bad row"), out);
      assertHolds(25_002, cluster, run, "twice");
    }
  }

  @Test
  void theOptionsHoldForAWholeFileThoughItTakesSeveralRequests() throws Exception {
    var csv = new StringBuilder("logger,4711\n# saved today\n");
    for (int row = 0; row < 25_000; row++) {
      csv.append("3.52094E+14;1.6%06dE12;(70.5,33.5);S;W;1;\"\n".formatted(row));
    }
    String url = "--url=" + cluster.urls();
    var load =
        Gridfold.run(
            "import",
            url,
            "--dataset=options",
            "--skip=1",
            "--quotes=none",
            "--exponents=exact",
            "--columns=sensor,time,at,ns,ew,value,...",
            "--position=at",
            "--position-order=lon,lat",
            "--hemispheres=ns,ew",
            Files.writeString(dir.resolve("options.csv"), csv));
    assertTrue(load.succeeded().contains("25,000 readings"));
    assertTrue(load.err().contains("options.csv: passed over 2 lines"), load.err());
    assertEquals(
        "from,to,count,sum,avg,min,max\n1970-01-01T00:00:00.000Z,,25000,25000,1.0,1,1\n",
        Gridfold.run("query", url, "--dataset=options", "--bbox=-71,-34,-70,-33", "--format=csv")
            .succeeded());
  }

  @Test
  void whatIsImportedFromAPipeComesOutOfQueryAndExport() throws Exception {
    String url = "--url=" + cluster.urls();
    var load =
        Gridfold.command(
            "import",
            url,
            "--dataset=out",
            "--sensor=id",
            "--tz=Europe/Berlin",
            "--time-format=dd.MM.yyyy HH:mm",
            "-");
    Gridfold.run(load, "Title\nID;Time;Lat;Lon;Value\n=Müller;05.01.2020 09:00;52,5;-13,4;47,5")
        .succeeded();

    assertEquals(
        "from,to,count,sum,avg,min,max\n1970-01-01T00:00:00.000Z,,1,47.5,47.5,47.5,47.5\n",
        Gridfold.run("query", url, "--dataset=out", "--bbox", "-14,52,-13,53", "--format=csv")
            .succeeded());
    assertEquals(
        Samples.HEADER + "'=Müller,2020-01-05T08:00:00.000Z,52.5,-13.4,47.5\n",
        Gridfold.run("export", url, "--dataset=out").succeeded());
    assertEquals(
        "[{\"sensor\":\"=Müller\",\"time\":\"2020-01-05T08:00:00.000Z\",\"lat\":52.5,\"lon\":-13.4,"
            + "\"value\":47.5}]\n",
        Gridfold.run("export", url, "--dataset=out", "--format=json").succeeded());
  }

  @Test
  void theCommandsAndTheClientTakeRegionsAndValues() throws Exception {
    String url = "--url=" + cluster.urls();
    String rows =
        "parked,1600000000000,1,1,0\nslow,1600000000000,1,1,7.5\nfar,1600000000000,5,-5,9\n";
    Gridfold.run(
            "import",
            url,
            "--dataset=roads",
            Files.writeString(dir.resolve("roads.csv"), Samples.HEADER + rows))
        .succeeded();
    String geoJson =
        """
        {"type": "FeatureCollection", "features": [
          {"type": "Feature", "id": "a,\\u001b", "properties": {"radius": 9},
           "geometry": {"type": "LineString", "coordinates": [[0, 0], [2, 2]]}},
          {"type": "Polygon", "coordinates": [[[-6, 4], [-4, 4], [-5, 6]]]}]}
        """;
    Path file = Files.writeString(dir.resolve("roads.geojson"), geoJson);

    String table =
        Gridfold.run("query", url, "--dataset=roads", "--regions", file, "--min-value=3")
            .succeeded();
    assertTrue(
        table.matches("(?s)region .*\na,\\? .* 1 +7.5 .*\n1 .* 1 +9 .*\nat cut \\d+\n"), table);
    assertEquals(
        Samples.HEADER + "parked,2020-09-13T12:26:40.000Z,1,1,0\n",
        Gridfold.run("export", url, "--dataset=roads", "--circle=1,1,5", "--max-value=2")
            .succeeded());
    String csv =
        Gridfold.run("query", url, "--dataset=roads", "--regions", file, "--format=csv")
            .succeeded();
    assertTrue(csv.startsWith("region,from,") && csv.strip().endsWith(",1,9,9.0,9,9"), csv);
    String ring =
        Gridfold.run("query", url, "--dataset=roads", "--polygon", "-6,4,-4,4,-5,6", "--format=csv")
            .succeeded();
    assertTrue(ring.endsWith(",1,9,9.0,9,9\n"), ring);

    var client = io.gridfold.client.Gridfold.at(List.of(cluster.urls().split(",", -1))).build();
    Query roads = Query.of("roads");
    RegionAnswers answers = client.aggregate(roads.maxValue(7.5), geoJson);
    assertEquals(
        List.of("a,\u001b", "1"),
        answers.regions().stream().map(RegionAnswers.Region::id).toList());
    assertEquals(client.aggregate(roads.circle(1, 1, 5)).windows(), answers.answer(0).windows());
    assertEquals(
        client.aggregate(roads.polygon(0, 0, 3, 0, 0, 3).minValue(8)).windows(),
        answers.answer(1).windows());
  }

  @Test
  void feedsGoInAndLocalDaysComeOut() throws Exception {
    String url = "--url=" + cluster.urls();
    // The first and last half hours of Berlin's 25 October 2020, which had 25 hours, and the next.
    String point =
        """
        {"type": "Feature", "id": "p", "geometry": {"type": "Point", "coordinates": [2, 1]},
         "properties": {"time": "2020-10-24T22:30:00Z", "value": 1, "radius": 5}}
        """;
    Path points = Files.writeString(dir.resolve("point.geojson"), point);
    Path lines =
        Files.writeString(
            dir.resolve("a.lp"), "days,id=l lat=1,lon=2,days=20i 1603665000000000000");
    Gridfold.run("import", url, "--dataset=days", points, lines).succeeded();
    var client = io.gridfold.client.Gridfold.at(List.of(cluster.url(0))).build();
    byte[] line = "days,id=l lat=1,lon=2,days=300u 1603668600".getBytes(UTF_8);
    client.write("days", "text/x-line-protocol", line, Map.of("precision", "s"));

    var first = LocalDate.of(2020, 10, 25);
    Query days = Query.of("days").days(first, first.plusDays(1), ZoneId.of("Europe/Berlin"));
    assertEquals(
        List.of(21, 300),
        client.aggregate(days).windows().stream().map(day -> day.sum().intValue()).toList());
    for (String format : List.of("csv", "geojson")) {
      String out =
          Gridfold.run(
                  "query",
                  url,
                  "--dataset=days",
                  "--regions",
                  points,
                  "--from=2020-10-25",
                  "--to=2020-10-26",
                  "--tz=Europe/Berlin",
                  "--format=" + format)
              .succeeded();
      assertTrue(
          format.equals("csv")
              ? out.endsWith(
                  "\np,2020-10-24T22:00:00.000Z,2020-10-25T23:00:00.000Z,2,21,10.5,1,20\n")
              : out.contains("\"radius\":5,") && out.contains("\"count\":2,\"sum\":21,"),
          out);
    }
  }

  @Test
  void aBackupUnderWritesRestoresOneCutIntoAnotherSize() throws Exception {
    cluster.write(0, "kept", Samples.csv(0, 30_000));
    var client = io.gridfold.client.Gridfold.at(List.of(cluster.url(0))).build();
    client.request("PUT", "/v1/datasets/kept/retention", "{\"retention\": \"36500d\"}");
    client.request("PUT", "/v1/datasets/kept", null);
    cluster.write(0, "expired", Samples.csv(0, 10));
    client.request("PUT", "/v1/datasets/expired/retention", "{\"retention\": \"1s\"}");
    assertEquals(0, cluster.totals(0, "expired").get("count").asLong());
    var written = new AtomicInteger();
    var stop = new AtomicBoolean();
    var writer =
        new FutureTask<>(() -> {
          while (!stop.get()) {
            cluster.write(1, "live", Samples.csv(written.get(), written.get() + 100));
            written.addAndGet(100);
            Thread.sleep(5);
          }
          return true;
        });
    new Thread(writer).start();
    Gridfold.await("the first writes", () -> written.get() > 0);
    int before = written.get();
    Path file = dir.resolve("all.backup");
    Gridfold.run("backup", "--url", cluster.urls(), file).succeeded();
    stop.set(true);
    writer.get();

    try (var single = TestCluster.start(dir.resolve("one"), 1)) {
      byte[] whole = Files.readAllBytes(file);
      Path part = Files.write(dir.resolve("part.backup"), Arrays.copyOf(whole, whole.length - 9));
      var refused = Gridfold.run("restore", "--url", single.urls(), part);
      assertTrue(refused.status() == 1 && refused.err().contains("incomplete"), refused.err());
      assertEquals(0, single.json(0, "/v1/datasets").get("datasets").size());

      Gridfold.run("restore", "--url", single.urls(), file).succeeded();
      String grid = "/v1/datasets/kept/grid?bbox=13,52,14,53&cols=9&rows=9";
      assertEquals(cluster.json(0, grid).get("cells"), single.json(0, grid).get("cells"));
      assertHolds(30_000, single, 0, "kept");
      assertTrue(
          single.json(0, "/v1/datasets").toString().contains("\"retention_ms\":3153600000000"));
      assertEquals(0, single.totals(0, "expired").get("count").asLong());
      assertTrue(single.json(0, "/v1/datasets").toString().contains("\"retention_ms\":1000,"));
      long live = single.totals(0, "live").get("count").asLong();
      assertTrue(live >= before && live <= written.get() && live % 100 == 0, "count " + live);
      assertHolds(live, single, 0, "live");

      var again = Gridfold.run("restore", "--url", single.urls(), file);
      assertTrue(again.status() == 1 && again.err().contains("--merge"), again.err());
    }
  }

  @Test
  void aColumnsNameIsNeverAFileOfArguments() throws Exception {
    Files.writeString(dir.resolve("timestamp"), "received");
    Files.writeString(
        dir.resolve("log.csv"), "sensor,@timestamp,lat,lon,value\na,1600000000000,1,2,3\n");
    var check =
        Gridfold.command("import", "--dry-run", "--dataset=log", "--time", "@timestamp", "log.csv");
    assertTrue(Gridfold.run(check.directory(dir.toFile()), "").succeeded().contains("1 reading"));
  }
}
