package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assumptions.abort;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.Gridfold.Result;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * Compaction makes one partition look different from replica to replica, and from fetch to fetch.
 */
class KafkaReplicasIT extends KafkaFixture {
  private KafkaBroker uncleaned;
  private KafkaBroker near;

  @BeforeAll
  void startBrokers() throws Exception {
    uncleaned =
        new KafkaBroker(
            dir.resolve("uncleaned"),
            broker,
            2,
            "log.cleaner.backoff.ms=3600000",
            "replica.selector.class=org.apache.kafka.common.replica.RackAwareReplicaSelector");
    near = new KafkaBroker(dir.resolve("near"), broker, 3, "broker.rack=near");
    Gridfold.await("both brokers", () -> brokers().containsAll(List.of(2, 3)));
  }

  @AfterAll
  void stopBrokers() {
    Stream.of(uncleaned, near).filter(Objects::nonNull).forEach(KafkaBroker::close);
  }

  @Test
  void aTransactionThatOnlyTheFollowerHasCompactedIsNotPassedOverInSilence() throws Exception {
    admin.createTopics(List.of(compacted("racks", 2, 3))).all().get();
    toEnd(live, "racks").succeeded();
    try (var producer = producer(Map.of("transactional.id", "racks"))) {
      producer.initTransactions();
      producer.beginTransaction();
      sendKeyed(producer, "racks", 0, 10, 1);
      producer.commitTransaction();
    }
    Gridfold.await("the marker", () -> end("racks") == 11);
    compact("racks", 10, "near");
    Result result = toEnd(live, "racks", properties("racks", "client.rack=near"));
    // Kafka serves the leader's records if the follower is out of sync just then.
    if (live.totals(0, "racks").get("count").asInt() < 11) {
      assertFails("deleted up to 9 records", result);
    } else {
      result.succeeded();
    }
  }

  @Test
  void aTransactionThatIsCompactedAfterAnEarlierFetchIsAGap() throws Exception {
    admin.createTopics(List.of(compacted("paused", 1))).all().get();
    toEnd(live, "paused").succeeded();
    Process ingest;
    try (var quick = producer(Map.of("transactional.id", "quick"));
        var slow =
            producer(Map.of("transactional.id", "slow", "transaction.timeout.ms", 600_000))) {
      quick.initTransactions();
      slow.initTransactions();
      quick.beginTransaction();
      sendKeyed(quick, "paused", 0, 1, 1);
      quick.commitTransaction();
      Gridfold.await("the first marker", () -> end("paused") == 2);
      slow.beginTransaction();
      sendKeyed(slow, "paused", 1, 2, 1);
      quick.beginTransaction();
      sendKeyed(quick, "paused", 2, 12, 1);
      quick.commitTransaction();
      // A fetch that is open during the pause brings one batch at most.
      ingest = follow("paused", properties("paused", "max.partition.fetch.bytes=1"));
      Gridfold.await("the first commit", () -> committed(group("paused")) == 2);
      signal("-STOP", ingest);
      slow.commitTransaction();
    }
    Gridfold.await("the last marker", () -> end("paused") == 15);
    compact("paused", 12, "kafka");
    signal("-CONT", ingest);
    Gridfold.await("the last commit", () -> committed(group("paused")) == 16);
    ingest.destroy();
    assertEquals(1, ingest.waitFor(), log("paused"));
    assertTrue(log("paused").contains("deleted up to 9 records"), log("paused"));
  }

  /** Expected to fail, so it counts as skipped. It fails once the promise holds. */
  @Test
  void aCompactedPartitionThatOnlyMovedHasNoGap() throws Exception {
    admin.createTopics(List.of(compacted("moved", 1))).all().get();
    sendKeyed("moved", 0, 5, 5);
    move("moved", 3);
    // Compaction keeps the last batch of an idempotent producer, and so its epoch.
    try (var producer = producer(Map.of("enable.idempotence", false))) {
      sendKeyed(producer, "moved", 5, 6, 1);
    }
    toEnd(live, "moved").succeeded();
    move("moved", 1);
    sendKeyed("moved", 5, 6, 1);
    compact("moved", 6, "kafka");
    move("moved", 2);
    Result result = toEnd(live, "moved");
    Samples.assertHolds(7, live, 0, "moved");
    var broken = assertThrows(AssertionError.class, result::succeeded, "the known issue is gone");
    assertFails("unless it only moved", result);
    abort("A known issue: " + broken.getMessage());
  }

  private void move(String topic, int id) throws Exception {
    var target = Optional.of(new NewPartitionReassignment(List.of(id)));
    admin.alterPartitionReassignments(Map.of(new TopicPartition(topic, 0), target)).all().get();
    awaitInSync(Set.of(id), Set.of(topic));
  }

  private static void signal(String signal, Process process) throws Exception {
    Gridfold.run(new ProcessBuilder("sh", "-c", "kill " + signal + " " + process.pid()), "")
        .succeeded();
  }
}
