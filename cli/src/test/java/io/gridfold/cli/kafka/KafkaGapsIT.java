package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.Gridfold.Result;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever Kafka still holds is read, and whatever it dropped unread ends the run with 1. */
class KafkaGapsIT extends KafkaFixture {
  private static final String LATEST = "auto.offset.reset=latest";

  /** After a restart of the broker, the old topic's epochs are above the new one's. */
  @ParameterizedTest
  @CsvSource({"classic,false", "classic,true", "consumer,true"})
  void aTopicThatIsMadeAgainDuringAWriteIsReadFromItsStart(String protocol, boolean restarts)
      throws Exception {
    String name = protocol + restarts;
    String group = group(name);
    createTopic(name);
    if (restarts) {
      broker.kill();
      broker.start();
    }
    send(name, 0, 10);
    Process ingest = follow(name, properties(name, "group.protocol=" + protocol));
    Gridfold.await("the first commit", () -> committed(group) == 10);
    live.kill(0);
    try {
      send(name, 10, 11);
      Gridfold.await("a write to fail", () -> log(name).contains("retrying"));
      makeAgain(name);
      send(name, 11, 100);
    } finally {
      live.restart(0);
    }
    Gridfold.await("the new topic's end", () -> committed(group) == 89);
    Gridfold.await("all readings", () -> live.totals(0, name).get("count").asInt() == 100);
    Samples.assertHolds(100, live, 0, name);
    ingest.destroy();
    assertEquals(1, ingest.waitFor(), log(name));
    assertTrue(log(name).contains("made again"), log(name));
  }

  @Test
  void aTopicThatIsMadeAgainBetweenRunsIsNoFirstStart() throws Exception {
    String latest = properties("between", LATEST);
    createTopic("between");
    toEnd(live, "between", latest).succeeded();
    makeAgain("between");
    send("between", 0, 30);
    assertFails("made again", toEnd(live, "between", latest));
    Samples.assertHolds(30, live, 0, "between");
    toEnd(live, "between", latest).succeeded();
  }

  @Test
  void aTopicThatIsMadeAgainSmallerIsNoSecondGapWhenItGrows() throws Exception {
    admin.createTopics(List.of(new NewTopic("shrunk", 3, (short) 1))).all().get();
    toEnd(live, "shrunk").succeeded();
    makeAgain("shrunk");
    assertFails("made again", toEnd(live, "shrunk"));
    admin.createPartitions(Map.of("shrunk", NewPartitions.increaseTo(3))).all().get();
    sendTo("shrunk", 2, 0, 5);
    toEnd(live, "shrunk").succeeded();
    Samples.assertHolds(5, live, 0, "shrunk");
  }

  @Test
  void aQuietPartitionKeepsTheEpochThatShowsItsLostTail() throws Exception {
    createTopic("quiet");
    send("quiet", 0, 20);
    long synced = Files.size(segment("quiet"));
    send("quiet", 20, 40);
    toEnd(live, "quiet").succeeded();
    sendTo("quiet", 1, 40, 50);
    toEnd(live, "quiet").succeeded();
    loseTail("quiet", synced);
    sendTo("quiet", 0, 50, 100);
    Result result = toEnd(live, "quiet");
    Samples.assertHolds(100, live, 0, "quiet");
    assertFails("lost the end of partition quiet-0", result);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 10})
  void anOffsetAtOrPastTheEndOfALogThatWasCutIsNotTheEnd(int later) throws Exception {
    String name = "cut" + later;
    createTopic(name);
    send(name, 0, 20);
    long synced = Files.size(segment(name));
    send(name, 20, 40);
    toEnd(live, name).succeeded();
    // A member that stays silent delays the first assignment.
    Process silent = follow(name, properties(name, "session.timeout.ms=15000"));
    Gridfold.await("it to join", () -> log(name).contains("assigned"));
    silent.destroyForcibly().waitFor();
    loseTail(name, synced);
    sendTo(name, 0, 40, 40 + later);
    Result result = toEnd(live, name);
    Samples.assertHolds(40 + later, live, 0, name);
    assertFails("lost the end", result);
  }

  @Test
  void latestDoesNotJumpOverWhatIsLeftAfterADeletion() throws Exception {
    String latest = properties("trimmed", LATEST);
    createTopic("trimmed");
    toEnd(live, "trimmed", latest).succeeded();
    sendTo("trimmed", 0, 100, 103);
    send("trimmed", 0, 30);
    deleteBefore("trimmed", 3);
    assertFails("deleted up to 3 records", toEnd(live, "trimmed", latest));
    Samples.assertHolds(30, live, 0, "trimmed");
  }

  @Test
  void anAddedPartitionIsReadFromItsStart() throws Exception {
    String latest = properties("grown", LATEST);
    createTopic("grown");
    toEnd(live, "grown", latest).succeeded();
    admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(3))).all().get();
    sendTo("grown", 2, 0, 30);
    toEnd(live, "grown", latest).succeeded();
    Samples.assertHolds(30, live, 0, "grown");
  }

  @Test
  void aGroupThatKafkaHasForgottenStillKnowsWhatItMissed() throws Exception {
    String latest = properties("idle", LATEST);
    createTopic("idle");
    sendTo("idle", 0, 100, 104);
    deleteBefore("idle", 4);
    send("idle", 0, 10);
    toEnd(live, "idle").succeeded();

    deleteBefore("idle", 9);
    admin.deleteConsumerGroups(List.of(group("idle"))).all().get();
    toEnd(live, "idle").succeeded();

    sendTo("idle", 0, 100, 107);
    send("idle", 10, 30);
    deleteBefore("idle", 16);
    admin.deleteConsumerGroups(List.of(group("idle"))).all().get();
    assertFails("deleted up to 7 records", toEnd(live, "idle", latest));
    Samples.assertHolds(30, live, 0, "idle");
  }

  @Test
  void aRunThatMetAGapExitsWith1OnSigterm() throws Exception {
    String group = group("ended");
    createTopic("ended");
    send("ended", 0, 2);
    toEnd(live, "ended").succeeded();
    send("ended", 2, 10);
    deleteBefore("ended", 3);
    Process ingest = follow("ended");
    Gridfold.await("the last commit", () -> committed(group) == 10);
    ingest.destroy();
    assertEquals(1, ingest.waitFor(), log("ended"));
    assertTrue(log("ended").contains("deleted up to 2 records"), log("ended"));
  }

  @Test
  void whatCompactionDeletedUnreadIsAGap() throws Exception {
    var settings =
        Map.of("cleanup.policy", "compact", "segment.ms", "1000", "min.cleanable.dirty.ratio", "0");
    admin.createTopics(List.of(new NewTopic("keyed", 1, (short) 1).configs(settings))).all().get();
    var text = new StringSerializer();
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", broker.address()), text, text)) {
      long old = System.currentTimeMillis() - 60_000;
      producer.send(new ProducerRecord<>("keyed", 0, old, "first", Samples.json(0))).get();
      toEnd(live, "keyed").succeeded();
      toEnd(live, "keyed", "--group=following").succeeded();
      for (int n : new int[] {100, 101, 102, 1}) {
        producer.send(new ProducerRecord<>("keyed", 0, old, "same", Samples.json(n))).get();
      }
      producer.send(new ProducerRecord<>("keyed", "last", Samples.json(2))).get();
    }
    Gridfold.await(
        "the compaction",
        () ->
            Files.readString(dir.resolve("kafka/data/cleaner-offset-checkpoint"))
                .contains("keyed 0 5"));
    assertFails("deleted up to 3 records", toEnd(live, "keyed"));
    Samples.assertHolds(3, live, 0, "keyed");

    // One that follows the topic may never end in order, so it tells before it commits.
    Process following = follow("keyed", "--group=following");
    Gridfold.await("the commit", () -> committed("following") == 6);
    following.destroyForcibly().waitFor();
    assertTrue(log("keyed").contains("deleted up to 3 records"), log("keyed"));
    toEnd(live, "keyed", "--group=new").succeeded();

    // What went before the first start is no gap for a later run, which has no notes.
    assertFails("without committing", toEnd(live, "keyed", "--group=late", "--value=kmh"));
    var elsewhere = ingest(live, "keyed", "--group=late", "--exit-at-end");
    Gridfold.run(elsewhere.directory(Files.createDirectory(dir.resolve("late")).toFile()), "")
        .succeeded();

    // Nor is what the group had passed before Kafka forgot it.
    admin.deleteConsumerGroups(List.of("new")).all().get();
    toEnd(live, "keyed", "--group=new").succeeded();
  }

  @Test
  void compactionIsAGapThoughItHasBeenSwitchedOff() throws Exception {
    var settings =
        Map.of("cleanup.policy", "compact", "segment.ms", "1000", "min.cleanable.dirty.ratio", "0");
    admin.createTopics(List.of(new NewTopic("mended", 1, (short) 1).configs(settings))).all().get();
    var text = new StringSerializer();
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", broker.address()), text, text)) {
      long old = System.currentTimeMillis() - 60_000;
      producer.send(new ProducerRecord<>("mended", 0, old, "first", Samples.json(0))).get();
      toEnd(live, "mended").succeeded();
      for (int n : new int[] {100, 101, 102, 1}) {
        producer.send(new ProducerRecord<>("mended", 0, old, "same", Samples.json(n))).get();
      }
      producer.send(new ProducerRecord<>("mended", "last", Samples.json(2))).get();
    }
    Gridfold.await(
        "the compaction",
        () ->
            Files.readString(dir.resolve("kafka/data/cleaner-offset-checkpoint"))
                .contains("mended 0 5"));
    var delete =
        new AlterConfigOp(new ConfigEntry("cleanup.policy", "delete"), AlterConfigOp.OpType.SET);
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, "mended");
    admin.incrementalAlterConfigs(Map.of(topic, List.of(delete))).all().get();
    assertFails("deleted up to 3 records", toEnd(live, "mended"));
    Samples.assertHolds(3, live, 0, "mended");
  }

  @Test
  void compactionIsToldFromTheHolesThatTransactionsLeave() throws Exception {
    var settings =
        Map.of(
            "cleanup.policy", "compact", "segment.ms", "600000", "min.cleanable.dirty.ratio", "0");
    admin.createTopics(List.of(new NewTopic("both", 1, (short) 1).configs(settings))).all().get();
    toEnd(live, "both").succeeded();
    var text = new StringSerializer();
    Map<String, Object> transactional =
        Map.of("bootstrap.servers", broker.address(), "transactional.id", "both");
    try (var producer = new KafkaProducer<>(transactional, text, text)) {
      producer.initTransactions();
      for (int n : new int[] {0, 100, 1}) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("both", "key" + n, Samples.json(n))).get();
        if (n == 100) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
      Gridfold.await("the last marker", () -> end("both") == 6);
      toEnd(live, "both").succeeded();

      producer.beginTransaction();
      for (int n : new int[] {101, 102, 103, 2}) {
        var _ = producer.send(new ProducerRecord<>("both", "same", Samples.json(n)));
      }
      producer.commitTransaction();
      // A record of a later time begins a segment, and the cleaner then takes the one before.
      long later = System.currentTimeMillis() + 1_200_000;
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("both", 0, later, "last", Samples.json(3))).get();
      producer.commitTransaction();
    }
    Gridfold.await(
        "the compaction",
        () ->
            Files.readString(dir.resolve("kafka/data/cleaner-offset-checkpoint"))
                .contains("both 0 11"));
    Result result = toEnd(live, "both");
    Samples.assertHolds(4, live, 0, "both");
    assertFails("deleted up to 3 records", result);
  }

  /** One fetch brings a whole transaction, and the ingest waits for the node with a part of it. */
  @Test
  void markersThatAreDeletedAfterTheyWereFetchedAreNoGap() throws Exception {
    createTopic("fetched");
    Process ingest = follow("fetched", properties("fetched", "max.poll.records=1"));
    sendTo("fetched", 0, 0, 1);
    Gridfold.await("the first commit", () -> committed(group("fetched")) == 1);
    String group = group("fetched");
    var text = new StringSerializer();
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", broker.address(),
            "transactional.id", "fetched",
            "compression.type", "gzip");
    live.kill(0);
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      producer.initTransactions();
      producer.beginTransaction();
      for (int n = 1; n < 30; n++) {
        String padded = Samples.json(n) + " ".repeat(500_000);
        producer.send(new ProducerRecord<>("fetched", 0, null, padded)).get();
      }
      producer.commitTransaction();
      Gridfold.await("a write to fail", () -> log("fetched").contains("retrying"));
      deleteBefore("fetched", 31);
    } finally {
      live.restart(0);
    }
    Gridfold.await("the last commit", () -> committed(group) == 31);
    Samples.assertHolds(30, live, 0, "fetched");
    ingest.destroy();
    assertNotEquals(1, ingest.waitFor(), log("fetched"));
    assertFalse(log("fetched").contains("deleted"), log("fetched"));
  }

  private void makeAgain(String topic) throws Exception {
    admin.deleteTopics(List.of(topic)).all().get();
    createTopic(topic);
  }

  private Path segment(String topic) {
    return dir.resolve("kafka/data/" + topic + "-0/00000000000000000000.log");
  }

  /** As in a power loss. */
  private void loseTail(String topic, long keptBytes) throws IOException {
    broker.kill();
    try (var file = FileChannel.open(segment(topic), StandardOpenOption.WRITE)) {
      file.truncate(keptBytes);
    }
    broker.start();
  }
}
