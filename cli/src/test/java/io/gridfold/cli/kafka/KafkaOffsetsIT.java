package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.Gridfold.Result;
import io.gridfold.cli.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** No offset is committed for a record that is neither in this cluster nor in the dead letters. */
class KafkaOffsetsIT extends KafkaFixture {
  private TestCluster other;

  @BeforeAll
  void startOther() throws Exception {
    other = TestCluster.start(dir.resolve("other"), 1);
  }

  @AfterAll
  void stopOther() {
    if (other != null) {
      other.close();
    }
  }

  @Test
  void aRecordMayBeAFeatureALineOrAFeed() throws Exception {
    String row = "\"sensor\":\"s\",\"time\":1600000000000,\"value\":";
    createTopic("mixed");
    send(
        "mixed",
        Stream.of(
                "{\"type\":\"Feature\",\n\"geometry\":{\"coordinates\":[2,1]},\"properties\":{"
                    + row
                    + "1}}",
                "mixed,id=s lat=1,lon=2,mixed=20u 1600000000000000000\n")
            .map(text -> text.getBytes(UTF_8))
            .toList());
    toEnd(live, "mixed").succeeded();
    assertEquals(21, live.totals(0, "mixed").get("sum").asInt());

    createTopic("feed");
    String feed = "{\n\"all\":[{" + row + "300,\"at\":{\"lat\":1,\"lon\":2}}]}";
    send("feed", List.of(feed.getBytes(UTF_8)));
    toEnd(live, "feed", "--rows=all", "--lat=at.lat", "--lon=at.lon").succeeded();
    assertEquals(300, live.totals(0, "feed").get("sum").asInt());
  }

  @Test
  void aRunWithAWrongOptionCommitsNothing() throws Exception {
    createTopic("wrong");
    send("wrong", 0, 300);
    for (Result result :
        List.of(
            toEnd(live, "wrong", "--value=kmh"),
            Gridfold.run(ingest(live, "wrong", "--value=kmh"), ""))) {
      assertEquals(1, result.status(), result.err());
      assertTrue(result.err().contains("stopped without committing"), result.err());
    }
    assertEquals(0, committed(KafkaBroker.defaultGroup(live, "wrong")));
    assertFalse(Files.exists(dir.resolve("gridfold-wrong.rejected.ndjson")));
    toEnd(live, "wrong").succeeded();
    Samples.assertHolds(300, live, 0, "wrong");

    toEnd(other, "wrong", "--value=kmh", "--keep-going").succeeded();
    assertEquals(300, committed(KafkaBroker.defaultGroup(other, "wrong")));
    assertEquals(300, Files.readAllLines(dir.resolve("gridfold-wrong.rejected.ndjson")).size());
  }

  @Test
  void aBadRecordIsKeptByteForByteAndStopsNothing() throws Exception {
    createTopic("odd");
    send("odd", 0, 20);
    toEnd(live, "odd").succeeded();
    Path kept = Files.writeString(dir.resolve("gridfold-odd.rejected.ndjson"), "{\"half\":");
    byte[] odd = HexFormat.of().parseHex("00005b0000007b00ff");
    send("odd", List.of(odd));
    assertEquals(
        "Ingested 0 readings from 1 record; 1 bad record.\n", toEnd(live, "odd").succeeded());
    var letter = JsonMapper.shared().readTree(Files.readAllLines(kept).get(1));
    assertArrayEquals(odd, letter.get("value_base64").binaryValue());
    assertEquals(10, letter.get("offset").asInt());
    assertEquals(21, committed(KafkaBroker.defaultGroup(live, "odd")));
  }

  @Test
  void expiredReadingsAreNotClaimed() throws Exception {
    createTopic("aged");
    String recent = Samples.HEADER + "a," + System.currentTimeMillis() + ",1,1,0\n";
    live.write(0, "aged", recent);
    Gridfold.run("retention", "aged", "1d", "--url", live.urls()).succeeded();
    send("aged", 0, 7);
    send("aged", List.of(recent.getBytes(UTF_8)));
    assertEquals(
        "Ingested 1 reading from 8 records; 0 bad records; 7 readings expired and not stored.\n",
        toEnd(live, "aged").succeeded());
  }

  /** Each fetch brings one batch, and takes so long that some polls are empty. */
  @Test
  void aBacklogOfExpiredReadingsIsReadThroughHoweverSlowly() throws Exception {
    createTopic("slow");
    String recent = Samples.HEADER + "a," + System.currentTimeMillis() + ",1,1,0\n";
    live.write(0, "slow", recent);
    Gridfold.run("retention", "slow", "1d", "--url", live.urls()).succeeded();
    for (int from = 0; from < 600; from += 200) {
      send("slow", from, from + 200);
    }
    send("slow", List.of(recent.getBytes(UTF_8)));
    String slowly =
        properties(
            "slow", "max.partition.fetch.bytes=1\nfetch.min.bytes=1000000\nfetch.max.wait.ms=700");
    assertTrue(toEnd(live, "slow", slowly).succeeded().startsWith("Ingested 1 reading from 601"));
  }

  @Test
  void theEndWaitsForTheKilledMembersPartitions() throws Exception {
    createTopic("killed");
    send("killed", 0, 10);
    String protocol = properties("killed", "group.protocol=consumer");
    Process first = Gridfold.start(ingest(live, "killed", protocol), dir.resolve("killed.log"));
    try {
      String group = KafkaBroker.defaultGroup(live, "killed");
      Gridfold.await("the first commits", () -> committed(group) == 10);
    } finally {
      first.destroyForcibly().waitFor();
    }
    send("killed", 10, 500);
    toEnd(live, "killed", protocol).succeeded();
    Samples.assertHolds(500, live, 0, "killed");
  }

  @Test
  void offsetsBelongToOneCluster() throws Exception {
    createTopic("two");
    send("two", 0, 40);
    setOffsets("two", "gridfold-two", 20);
    toEnd(live, "two").succeeded();
    send("two", 40, 50);
    toEnd(other, "two").succeeded();
    Samples.assertHolds(40, live, 0, "two");
    Samples.assertHolds(50, other, 0, "two");

    toEnd(live, "two", "--group=shared").succeeded();
    Result refused = toEnd(other, "two", "--group=shared");
    assertEquals(1, refused.status());
    assertTrue(refused.err().contains("Give another --group"), refused.err());
  }

  @Test
  void anIngestThatStartsAtTheLatestSkipsNothingOnceItHasRun() throws Exception {
    String latest = properties("latest", "auto.offset.reset=latest");
    createTopic("upgraded");
    send("upgraded", 100, 110);
    setOffsets("upgraded", "gridfold-upgraded", 5);
    send("upgraded", 0, 30);
    toEnd(live, "upgraded", latest, "--group=gridfold-upgraded", "--adopt-offsets").succeeded();
    Samples.assertHolds(30, live, 0, "upgraded");

    createTopic("fresh");
    send("fresh", 100, 110);
    toEnd(live, "fresh", latest).succeeded();
    send("fresh", 0, 30);
    toEnd(live, "fresh", latest).succeeded();
    Samples.assertHolds(30, live, 0, "fresh");
  }

  @Test
  void anAdoptedGroupGoesOnWhereItWas() throws Exception {
    createTopic("kept");
    send("kept", 100, 110);
    send("kept", 0, 30);
    String mark =
        "gridfold dataset kept of cluster " + group("kept").substring("gridfold-kept-".length());
    var offsets =
        Map.of(
            new TopicPartition("kept", 0), new OffsetAndMetadata(5, Optional.of(0), mark),
            new TopicPartition("kept", 1), new OffsetAndMetadata(5, mark));
    admin.alterConsumerGroupOffsets(group("kept"), offsets).all().get();
    assertFails(
        "Give another --group",
        toEnd(other, "kept", "--adopt-offsets", "--group=" + group("kept")));
    toEnd(live, "kept", "--adopt-offsets").succeeded();
    Samples.assertHolds(30, live, 0, "kept");
  }

  @Test
  void theOldGroupsOffsetsOutlastAFailedFirstCommit() throws Exception {
    createTopic("heir");
    send("heir", 100_000, 100_001);
    // The other partition was quiet, so the old group has no offset there.
    var left = Map.of(new TopicPartition("heir", 0), new OffsetAndMetadata(1));
    admin.alterConsumerGroupOffsets("gridfold-heir", left).all().get();
    send("heir", 0, 20_000);
    String heir = "gridfold-heir";
    try {
      // A member that does not poll keeps the ingest from its partitions until the node is paused.
      try (var _ = member(heir, "heir")) {
        String settings = properties("heir", "auto.offset.reset=latest\nmax.poll.interval.ms=3000");
        follow("heir", settings, "--group=" + heir, "--adopt-offsets");
        Gridfold.await("the ingest to start", () -> log("heir").contains("consumer group"));
        live.signal(0, "STOP");
      }
      Gridfold.await("it to be put out", () -> log("heir").contains("poll timeout has expired"));
    } finally {
      live.signal(0, "CONT");
    }
    Gridfold.await("the last commit", () -> committed(heir) == 20_001);
    Samples.assertHolds(20_000, live, 0, "heir");
  }

  @Test
  void theEndWaitsForAnOpenTransactionThatHidesLaterRecords() throws Exception {
    createTopic("open");
    var text = new StringSerializer();
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            broker.address(),
            "transactional.id",
            "t",
            "transaction.timeout.ms",
            600_000);
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("open", 0, null, Samples.json(100))).get();
      send("open", 0, 30);
      Process ingest = follow("open", "--exit-at-end");
      Gridfold.await(
          "it to wait", () -> !ingest.isAlive() || log("open").contains("open transaction"));
      producer.abortTransaction();
      Gridfold.await("its end", () -> !ingest.isAlive());
      assertEquals(0, ingest.exitValue(), log("open"));
    }
    Samples.assertHolds(30, live, 0, "open");
  }

  @Test
  void aFirstStartMayBeByDurationOrBeRefused() throws Exception {
    createTopic("since");
    var text = new StringSerializer();
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", broker.address()), text, text)) {
      long old = System.currentTimeMillis() - Duration.ofHours(5).toMillis();
      for (int partition = 0; partition < 2; partition++) {
        producer.send(new ProducerRecord<>("since", partition, old, null, Samples.json(100))).get();
      }
    }
    send("since", 0, 1);
    assertFails("is none", toEnd(live, "since", properties("since", "auto.offset.reset=none")));
    assertFails(
        "must be earliest", toEnd(live, "since", properties("since", "auto.offset.reset=last")));
    toEnd(live, "since", properties("since", "auto.offset.reset=by_duration:PT1H")).succeeded();
    Samples.assertHolds(1, live, 0, "since");
  }
}
