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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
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
    broker = new KafkaBroker(dir.resolve("kafka"));
    live = TestCluster.start(dir.resolve("live"), 1);
    admin = Admin.create(Map.of("bootstrap.servers", broker.address()));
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
    running.add(Gridfold.start(ingest(live, name, more), dir.resolve(name + ".log")));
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

  long committed(String group) throws Exception {
    var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
    return offsets.get().values().stream().mapToLong(OffsetAndMetadata::offset).sum();
  }
}
