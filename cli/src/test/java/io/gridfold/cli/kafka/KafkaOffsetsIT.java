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
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** No offset is committed for a record that is neither in this cluster nor in the dead letters. */
class KafkaOffsetsIT {
  @TempDir static Path dir;
  private static KafkaBroker broker;
  private static TestCluster live;
  private static TestCluster other;
  private static Admin admin;

  @BeforeAll
  static void start() throws Exception {
    broker = new KafkaBroker(dir.resolve("kafka"));
    live = TestCluster.start(dir.resolve("live"), 1);
    other = TestCluster.start(dir.resolve("other"), 1);
    admin = Admin.create(Map.of("bootstrap.servers", broker.address()));
  }

  @AfterAll
  static void stop() throws Exception {
    for (AutoCloseable started : new AutoCloseable[] {admin, live, other, broker}) {
      if (started != null) {
        started.close();
      }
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
                "cars,id=s lat=1,lon=2,mixed=20u 1600000000000000000\n")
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
    commitAsBefore("two", 20);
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
    commitAsBefore("upgraded", 5);
    send("upgraded", 0, 30);
    toEnd(live, "upgraded", latest).succeeded();
    Samples.assertHolds(30, live, 0, "upgraded");

    createTopic("fresh");
    send("fresh", 100, 110);
    toEnd(live, "fresh", latest).succeeded();
    send("fresh", 0, 30);
    toEnd(live, "fresh", latest).succeeded();
    Samples.assertHolds(30, live, 0, "fresh");
  }

  private static Result toEnd(TestCluster cluster, String name, String... more) throws Exception {
    var command = ingest(cluster, name, more);
    command.command().add("--exit-at-end");
    return Gridfold.run(command, "");
  }

  private static ProcessBuilder ingest(TestCluster cluster, String name, String... more) {
    var command =
        Gridfold.command(
            "ingest",
            "kafka",
            "--url=" + cluster.urls(),
            "--bootstrap-server=" + broker.address(),
            "--topic=" + name,
            "--dataset=" + name);
    command.command().addAll(List.of(more));
    return command.directory(dir.toFile());
  }

  private static String properties(String name, String text) throws Exception {
    return "--properties=" + Files.writeString(dir.resolve(name + ".properties"), text);
  }

  private static void createTopic(String name) throws Exception {
    admin.createTopics(List.of(new NewTopic(name, 2, (short) 1))).all().get();
  }

  /** As the default group of 0.3.1 did, in both partitions. */
  private static void commitAsBefore(String name, long offset) throws Exception {
    var at = new OffsetAndMetadata(offset);
    var offsets = Map.of(new TopicPartition(name, 0), at, new TopicPartition(name, 1), at);
    admin.alterConsumerGroupOffsets("gridfold-" + name, offsets).all().get();
  }

  private static void send(String topic, int from, int until) {
    send(
        topic,
        IntStream.range(from, until).mapToObj(n -> Samples.json(n).getBytes(UTF_8)).toList());
  }

  private static void send(String topic, List<byte[]> values) {
    var bytes = new ByteArraySerializer();
    Map<String, Object> settings = Map.of("bootstrap.servers", broker.address());
    try (var producer = new KafkaProducer<>(settings, bytes, bytes)) {
      for (int i = 0; i < values.size(); i++) {
        var _ = producer.send(new ProducerRecord<>(topic, i % 2, null, values.get(i)));
      }
    }
  }

  private static long committed(String group) throws Exception {
    var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
    return offsets.get().values().stream().mapToLong(OffsetAndMetadata::offset).sum();
  }
}
