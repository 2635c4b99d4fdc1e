package io.gridfold.cli.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.Gridfold.Result;
import io.gridfold.cli.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** A broker and a node for each class of tests. A topic is read into the dataset of its name. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class KafkaFixture {
  Path dir;
  KafkaBroker broker;
  TestCluster live;
  Admin admin;
  private final List<Process> running = new ArrayList<>();

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    dir = folder;
    broker = newBroker(dir.resolve("kafka"));
    live = TestCluster.start(dir.resolve("live"), 1);
    admin = Admin.create(Map.of("bootstrap.servers", broker.address()));
  }

  KafkaBroker newBroker(Path folder) throws Exception {
    return new KafkaBroker(folder);
  }

  @AfterEach
  void stopIngests() {
    running.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @AfterAll
  void stop() throws Exception {
    for (AutoCloseable started : new AutoCloseable[] {admin, live, broker}) {
      if (started != null) {
        started.close();
      }
    }
  }

  /** Starts an ingest that goes on until it is stopped. */
  Process follow(String name, String... more) throws IOException {
    return follow(name, ingest(live, name, more));
  }

  Process follow(String name, ProcessBuilder ingest) throws IOException {
    running.add(Gridfold.start(ingest, dir.resolve(name + ".log")));
    return running.getLast();
  }

  String log(String name) throws IOException {
    return Files.readString(dir.resolve(name + ".log"));
  }

  String group(String name) throws Exception {
    return KafkaBroker.defaultGroup(live, name);
  }

  static void assertFails(String words, Result result) {
    assertEquals(1, result.status(), result.err());
    assertTrue(result.err().lines().toList().getLast().contains(words), result.err());
  }

  Result toEnd(TestCluster cluster, String name, String... more) throws Exception {
    var command = ingest(cluster, name, more);
    command.command().add("--exit-at-end");
    return Gridfold.run(command, "");
  }

  ProcessBuilder ingest(TestCluster cluster, String name, String... more) {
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

  String properties(String name, String text) throws Exception {
    return "--properties=" + Files.writeString(dir.resolve(name + ".properties"), text);
  }

  void createTopic(String name) throws Exception {
    admin.createTopics(List.of(new NewTopic(name, 2, (short) 1))).all().get();
  }

  void send(String topic, int from, int until) {
    send(
        topic,
        IntStream.range(from, until).mapToObj(n -> Samples.json(n).getBytes(UTF_8)).toList());
  }

  void send(String topic, List<byte[]> values) {
    var bytes = new ByteArraySerializer();
    Map<String, Object> settings = Map.of("bootstrap.servers", broker.address());
    try (var producer = new KafkaProducer<>(settings, bytes, bytes)) {
      for (int i = 0; i < values.size(); i++) {
        var _ = producer.send(new ProducerRecord<>(topic, i % 2, null, values.get(i)));
      }
    }
  }

  void sendTo(String topic, int partition, int from, int until) {
    var text = new StringSerializer();
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of("bootstrap.servers", broker.address()), text, text)) {
      for (int n = from; n < until; n++) {
        var _ = producer.send(new ProducerRecord<>(topic, partition, null, Samples.json(n)));
      }
    }
  }

  /** Sets a group's offset in both partitions, as Kafka's own tools do. */
  void setOffsets(String topic, String group, long offset) throws Exception {
    var at = new OffsetAndMetadata(offset);
    var offsets = Map.of(new TopicPartition(topic, 0), at, new TopicPartition(topic, 1), at);
    admin.alterConsumerGroupOffsets(group, offsets).all().get();
  }

  /** A consumer that has joined a group, and commits nothing. */
  KafkaConsumer<String, String> member(String group, String topic) throws Exception {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers", broker.address(), "group.id", group, "enable.auto.commit", false);
    var member = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    member.subscribe(List.of(topic));
    Gridfold.await(
        "it to join",
        () -> member.poll(Duration.ofMillis(50)).isEmpty() && !member.assignment().isEmpty());
    return member;
  }

  List<Integer> brokers() throws Exception {
    return admin.describeCluster().nodes().get().stream().map(Node::id).toList();
  }

  void awaitInSync(Set<Integer> ids, Set<String> topics) throws Exception {
    Gridfold.await(
        "just the brokers " + ids + " to be in sync",
        () -> {
          try {
            return admin.describeTopics(topics).allTopicNames().get().values().stream()
                .map(topic -> topic.partitions().getFirst())
                .allMatch(partition ->
                    partition.leader() != null
                        && partition.isr().stream()
                            .map(Node::id)
                            .collect(Collectors.toSet())
                            .equals(ids));
          } catch (ExecutionException notKnownYet) {
            return false;
          }
        });
  }

  void deleteBefore(String topic, long offset) throws Exception {
    admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset)))
        .all()
        .get();
  }

  static NewTopic compacted(String name, Integer... replicas) {
    return new NewTopic(name, Map.of(0, List.of(replicas)))
        .configs(
            Map.of(
                "cleanup.policy",
                "compact,delete",
                "segment.ms",
                "600000",
                "min.cleanable.dirty.ratio",
                "0",
                "unclean.leader.election.enable",
                "true"));
  }

  KafkaProducer<String, String> producer(Map<String, Object> more) {
    var settings = new HashMap<>(more);
    settings.put("bootstrap.servers", broker.address());
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  /** The readings take turns among so many keys. */
  static void sendKeyed(
      KafkaProducer<String, String> producer, String topic, int from, int until, int keys)
      throws Exception {
    for (int n = from; n < until; n++) {
      producer.send(new ProducerRecord<>(topic, from + "-" + n % keys, Samples.json(n))).get();
    }
  }

  void sendKeyed(String topic, int from, int until, int keys) throws Exception {
    try (var producer = producer(Map.of())) {
      sendKeyed(producer, topic, from, until, keys);
    }
  }

  /** Sends a reading that begins a segment, and waits for one broker to compact all before it. */
  void compact(String topic, int reading, String brokerFolder) throws Exception {
    long later = System.currentTimeMillis() + 1_200_000;
    try (var producer = producer(Map.of())) {
      long offset =
          producer
              .send(new ProducerRecord<>(topic, 0, later, "last", Samples.json(reading)))
              .get()
              .offset();
      Path cleaned = dir.resolve(brokerFolder + "/data/cleaner-offset-checkpoint");
      Gridfold.await(
          "the compaction", () -> Files.readAllLines(cleaned).contains(topic + " 0 " + offset));
    }
  }

  long end(String topic) throws Exception {
    var partition = new TopicPartition(topic, 0);
    return admin
        .listOffsets(Map.of(partition, OffsetSpec.latest()))
        .all()
        .get()
        .get(partition)
        .offset();
  }

  long committed(String group) throws Exception {
    var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
    return offsets.get().values().stream().mapToLong(OffsetAndMetadata::offset).sum();
  }
}
