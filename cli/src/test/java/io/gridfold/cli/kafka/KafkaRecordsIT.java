package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Each row of a record is stored, or the record is counted as bad and kept. */
class KafkaRecordsIT extends KafkaFixture {
  @Test
  void aBrokenLineCostsNoGoodRowThatCanBeToldApart() throws Exception {
    createTopic("torn");
    String cut = "{\"sensor\":\"car-0\",\"time\":17676";
    String foreign =
        """
        {"type":"FeatureCollection","features":[{"type":"Feature","geometry":{"type":"Point",
        "coordinates":[2,1]},"properties":{"sensor":"s","time":1600000000000,"value":1}}],
        "crs":{"properties":{"name":"EPSG:3857"}}}\
        """;
    sendText(
        "torn",
        cut + "\n" + Samples.json(0) + "\n" + Samples.json(1),
        Samples.csv(2, 4) + "\"car\"x,1,1,1,1\n",
        "[" + Samples.json(4) + "," + cut,
        foreign);
    assertEquals(
        "Ingested 5 readings from 4 records; 4 bad records.\n", toEnd(live, "torn").succeeded());
    Samples.assertHolds(5, live, 0, "torn");
    assertEquals(4, Files.readAllLines(letters("torn")).size());
  }

  @Test
  void aFirstLineThatHasLostItsStartCostsNoOther() throws Exception {
    createTopic("headless");
    sendText(
        "headless",
        Samples.json(9).substring(20) + "\n" + Samples.json(0) + "\n" + Samples.json(1),
        "[],\"value\":1}\n" + Samples.json(2),
        "a,b=c d=e\",\"value\":1}\n" + Samples.json(3));
    assertEquals(
        "Ingested 4 readings from 3 records; 3 bad records.\n",
        toEnd(live, "headless").succeeded());
    Samples.assertHolds(4, live, 0, "headless");
  }

  @Test
  void theLinesThatEachRecordPassesOverAreCounted() throws Exception {
    createTopic("titled");
    sendText(
        "titled", "1,2,3,4,5\n" + Samples.csv(0, 2), "1,2,3,4,5\nSpeeds\n" + Samples.csv(2, 4));
    assertEquals(
        "Ingested 4 readings from 2 records; 0 bad records; passed over 3 lines of titles or comments.\n",
        toEnd(live, "titled", "--skip=1").succeeded());
    Samples.assertHolds(4, live, 0, "titled");
  }

  @Test
  void callsMayTimeOutSoonerThanRequests() throws Exception {
    createTopic("hasty");
    send("hasty", 0, 4);
    toEnd(live, "hasty", properties("hasty", "default.api.timeout.ms=29000")).succeeded();
    Samples.assertHolds(4, live, 0, "hasty");
  }

  @Test
  void recordsCarryTheDatasetsTags() throws Exception {
    createTopic("tagged");
    io.gridfold.client.Gridfold.at(List.of(live.url(0)))
        .build()
        .request("PUT", "/v1/datasets/tagged/tags", "{\"heading\":\"angle\",\"class\":[\"car\"]}");
    String line = "tagged,sensor=a,class=car lat=1,lon=2,value=7,bearing=92.6 1600000000000000000";
    sendText("tagged", line, line.replace("=car", "=bus"));
    assertEquals(
        "Ingested 1 reading from 2 records; 1 bad record.\n",
        toEnd(live, "tagged", "--tag=heading=bearing").succeeded());
    assertEquals(
        "a,2020-09-13T12:26:40.000Z,1,2,7,93,car",
        live.get(0, "/v1/datasets/tagged/readings").body().lines().toList().getLast());
  }

  @Test
  void aRunningIngestKeepsATagFromTheMomentThatItIsDeclared() throws Exception {
    createTopic("growing");
    follow("growing");
    var client = io.gridfold.client.Gridfold.at(List.of(live.url(0))).build();
    String line = "cars,sensor=s%d,a=x,b=x,c=x lat=1,lon=2,value=7 1600000000000000000";
    sendText("growing", line.formatted(0));
    Gridfold.await("the first record", () -> committed(group("growing")) == 1);
    var declared = new ArrayList<String>();
    for (String tag : List.of("a", "b", "c")) {
      declared.add("\"" + tag + "\":[\"x\"]");
      client.request("PUT", "/v1/datasets/growing/tags", "{" + String.join(",", declared) + "}");
      sendText("growing", line.formatted(declared.size()));
      Gridfold.await("the next record", () -> committed(group("growing")) == 1 + declared.size());
      String rows = live.get(0, "/v1/datasets/growing/readings?where=" + tag + ":x").body();
      assertEquals(
          List.of("s" + declared.size()),
          rows.lines().skip(1).map(row -> row.substring(0, 2)).toList(),
          "the readings with the tag " + tag);
    }
  }

  @Test
  void lineProtocolNeedsNoTag() throws Exception {
    createTopic("bare");
    sendText("bare", "cars sensor=\"a\",lat=1,lon=2,value=7 1600000000000000000");
    toEnd(live, "bare", "--sensor=sensor").succeeded();
    assertEquals(7, live.totals(0, "bare").get("sum").asInt());
  }

  /** The ingest's clock is a day ahead, so it accepts times that the node does not. */
  @Test
  void aRecordThatOnlyTheNodeRefusesIsKeptAndStopsNothing() throws Exception {
    createTopic("ahead");
    long future = System.currentTimeMillis() + Duration.ofHours(36).toMillis();
    var values = new ArrayList<String>();
    for (int n = 0; n < 500; n++) {
      String json = Samples.json(n).replace("car-", "two\\r\\nlines\\n");
      values.add(json);
      if (n % 2 == 0) {
        values.add(json.replace("" + (Samples.START_MILLIS + n), "" + future));
      }
    }
    sendText("ahead", values.toArray(String[]::new));
    ProcessBuilder ingest = ingest(live, "ahead", "--exit-at-end");
    ingest.command().addAll(0, List.of("faketime", "-m", "--exclude-monotonic", "-f", "+1d"));
    ingest.environment().put("FAKETIME_FORCE_MONOTONIC_FIX", "0");
    assertEquals(
        "Ingested 500 readings from 750 records; 250 bad records.\n",
        Gridfold.run(ingest, "").succeeded());
    Samples.assertHolds(500, live, 0, "ahead");
    List<String> kept = Files.readAllLines(letters("ahead"));
    assertEquals(250, kept.size());
    for (String line : kept) {
      var letter = JsonMapper.shared().readTree(line);
      assertTrue(letter.get("value").asString().contains("" + future), line);
      assertTrue(letter.get("cause").asString().contains("in the future"), line);
    }
  }

  @Test
  void aUnitOfTimeThatExpiresEveryReadingCommitsNothing() throws Exception {
    createTopic("unit");
    long seconds = System.currentTimeMillis() / 1000;
    live.write(0, "unit", Samples.HEADER + "a," + 1000 * seconds + ",1,1,0\n");
    Gridfold.run("retention", "unit", "1d", "--url", live.urls()).succeeded();
    sendText("unit", Samples.HEADER + "b," + seconds + ",1,1,1\n");
    assertFails(
        "past the dataset's retention",
        toEnd(live, "unit", "--time-unit=ms", "--early-times=allow"));
    toEnd(live, "unit", "--time-unit=s").succeeded();
    Samples.assertHolds(2, live, 0, "unit");
  }

  @Test
  void aStartAtTheLatestIsKeptThoughEveryRecordIsBad() throws Exception {
    createTopic("pinned");
    String latest = properties("pinned", "auto.offset.reset=latest");
    String group = group("pinned");
    Process wrong = follow("pinned", latest, "--value=kmh");
    Gridfold.await(
        "its start",
        () ->
            log("pinned").contains("assigned")
                && !admin
                    .listConsumerGroupOffsets(group)
                    .partitionsToOffsetAndMetadata()
                    .get()
                    .isEmpty());
    send("pinned", 0, 5);
    wrong.destroy();
    wrong.waitFor();
    assertFails("stopped without committing", toEnd(live, "pinned", latest, "--value=kmh"));
    toEnd(live, "pinned", latest).succeeded();
    Samples.assertHolds(5, live, 0, "pinned");
  }

  /**
   * A move to another file system is a copy and a deletion. The test's lock holds the ingest up.
   */
  @Test
  void deadLettersThatAreMovedAsTheIngestEndsLoseNothing() throws Exception {
    createTopic("ending");
    Path file = dir.resolve("gridfold-ending.rejected.ndjson");
    String group = group("ending");
    Process ingest = follow("ending", "--keep-going");
    send("ending", List.of("early".getBytes(UTF_8)));
    Gridfold.await("the first commit", () -> committed(group) == 1);
    Files.copy(file, dir.resolve("ending.copy"));
    send("ending", List.of("latest".getBytes(UTF_8)));
    Gridfold.await("the second line", () -> Files.readString(file).contains("latest"));
    ingest.destroy();
    ingest.waitFor(2, TimeUnit.SECONDS);
    Files.delete(file);
    ingest.waitFor();
    assertTrue(Files.exists(file) && Files.readString(file).contains("latest"), log("ending"));
  }

  @Test
  void deadLettersThatAreMovedJustBeforeAWriteLoseNothing() throws Exception {
    createTopic("moved");
    sendText("moved", "junk");
    Path file = Files.createFile(letters("moved")).toRealPath();
    Process ingest;
    try (var channel = FileChannel.open(file, StandardOpenOption.WRITE);
        var _ = channel.lock()) {
      ingest = follow("moved", "--exit-at-end", "--keep-going");
      Path open = Path.of("/proc/" + ingest.pid() + "/fd");
      Gridfold.await(
          "the ingest to open the file",
          () -> {
            try (var links = Files.newDirectoryStream(open, link -> Files.isSameFile(link, file))) {
              return links.iterator().hasNext();
            } catch (DirectoryIteratorException closedMeanwhile) {
              return false;
            }
          });
      Files.delete(file);
    }
    Gridfold.await("its end", () -> !ingest.isAlive());
    assertEquals(1, Set.copyOf(Files.readAllLines(file)).size());
  }

  @Test
  void aBacklogThatIsLargerThanTheHeapOnceUnpackedIsStored() throws Exception {
    createTopic("packed");
    var text = new StringSerializer();
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address(), "compression.type", "gzip");
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      for (int n = 0; n < 6000; n++) {
        var _ = producer.send(new ProducerRecord<>("packed", Samples.json(n) + " ".repeat(40_000)));
      }
    }
    ProcessBuilder ingest = ingest(live, "packed", "--exit-at-end");
    ingest.environment().put("GRIDFOLD_JAVA_OPTS", "-Xmx128m");
    Gridfold.run(ingest, "").succeeded();
    Samples.assertHolds(6000, live, 0, "packed");
  }

  @Test
  void aBacklogOfTheLargestRecordsFitsASmallHeap() throws Exception {
    createTopic("large");
    var text = new StringSerializer();
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address(), "compression.type", "gzip");
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      for (int n = 0; n < 300; n++) {
        var _ = producer.send(new ProducerRecord<>("large", Samples.json(n) + " ".repeat(900_000)));
      }
    }
    ProcessBuilder ingest = ingest(live, "large", "--exit-at-end");
    ingest.environment().put("GRIDFOLD_JAVA_OPTS", "-Xmx128m");
    Gridfold.run(ingest, "").succeeded();
    Samples.assertHolds(300, live, 0, "large");
  }

  @Test
  void aRecordThatIsWhollyPassedOverIsBad() throws Exception {
    createTopic("lines");
    sendText("lines", Samples.csvRow(0), Samples.csvRow(1), "#17 1767600000000 52.5 13.4 30");
    String columns = "--columns=sensor,time,lat,lon,value";
    assertFails("stopped without committing", toEnd(live, "lines", columns, "--skip=1"));
    assertEquals(
        "Ingested 2 readings from 3 records; 1 bad record.\n",
        toEnd(live, "lines", columns).succeeded());
    assertTrue(Files.readString(letters("lines")).contains("#17"));
  }

  @Test
  void aSkippedLineDoesNotDecideTheFormat() throws Exception {
    createTopic("topped");
    sendText(
        "topped",
        "{\"gateway\": 7}\n" + Samples.csv(0, 2),
        "batch,gateway=7 rows=2\r\n" + Samples.csv(2, 4));
    toEnd(live, "topped", "--skip=1").succeeded();
    Samples.assertHolds(4, live, 0, "topped");
  }

  private void sendText(String topic, String... values) {
    send(topic, Stream.of(values).map(text -> text.getBytes(UTF_8)).toList());
  }

  private Path letters(String name) {
    return dir.resolve("gridfold-" + name + ".rejected.ndjson");
  }
}
