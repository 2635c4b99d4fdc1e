package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KafkaIT {
  private static final int STAGE_RECORDS = 3000;

  @TempDir Path dir;
  private String group;
  private final List<Process> started = new ArrayList<>();

  @AfterEach
  void stopIngests() {
    started.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void eachReadingCountsOnceThoughTheIngestAndTheBrokerAreKilled() throws Exception {
    Path properties =
        Files.writeString(
            dir.resolve("consumer.properties"),
            """
            session.timeout.ms=3000
            heartbeat.interval.ms=300
            max.poll.records=200
            enable.auto.commit=true
            auto.commit.interval.ms=1
            """);
    Path log = dir.resolve("ingest.log");
    try (var broker = new KafkaBroker(dir.resolve("kafka"));
        var cluster = TestCluster.start(dir.resolve("cluster"), 1);
        var admin = Admin.create(Map.of("bootstrap.servers", broker.address()))) {
      admin.createTopics(List.of(new NewTopic("cars", 3, (short) 1))).all().get();
      group = KafkaBroker.defaultGroup(cluster, "cars");
      ProcessBuilder ingest =
          Gridfold.command(
              "ingest",
              "kafka",
              "--url",
              cluster.urls(),
              "--dataset=cars",
              "--topic=cars",
              "--bootstrap-server",
              broker.address(),
              "--properties",
              properties,
              "--dead-letter=" + dir.resolve("bad.ndjson"),
              "--columns=sensor,time,lat,lon,value");
      ingest.environment().put("GRIDFOLD_JAVA_OPTS", "-Djava.io.tmpdir=/proc");
      produce(broker, 0);
      started.add(Gridfold.start(ingest, log));
      Gridfold.await("the first commits", () -> committed(admin) == STAGE_RECORDS + 2);
      Samples.assertHolds(STAGE_RECORDS, cluster, 0, "cars");
      assertTrue(
          Files.readString(log).contains("bad record at cars-0 offset 0"), Files.readString(log));

      // The ingest dies holding records that the dead node has not acknowledged.
      cluster.kill(0);
      produce(broker, 1);
      Gridfold.await("a write to fail", () -> Files.readString(log).contains("retrying"));
      assertEquals(STAGE_RECORDS + 2, committed(admin));
      started.getFirst().destroyForcibly();
      cluster.restart(0);

      // Two others share the partitions, and the broker dies under them.
      started.add(Gridfold.start(ingest, log));
      started.add(Gridfold.start(ingest, log));
      Gridfold.await("more commits", () -> committed(admin) > STAGE_RECORDS + 2);
      produce(broker, 2);
      broker.kill();
      broker.start();
      produce(broker, 3);
      started.get(1).destroy();
      Gridfold.await("the last commits", () -> committed(admin) == 4 * (STAGE_RECORDS + 2));
      Samples.assertHolds(4 * STAGE_RECORDS, cluster, 0, "cars");

      ingest.command().addAll(List.of("--group=again", "--exit-at-end"));
      assertEquals(
          "Ingested 12,000 readings from 12,008 records; 4 bad records.\n",
          Gridfold.run(ingest.redirectErrorStream(false), "").succeeded());
      Samples.assertHolds(4 * STAGE_RECORDS, cluster, 0, "cars");
    }
  }

  /** A bad record, a tombstone, and readings in each form. */
  private static void produce(KafkaBroker broker, int stage) {
    var text = new StringSerializer();
    String codec = List.of("none", "zstd", "snappy", "lz4").get(stage);
    try (var producer =
        new KafkaProducer<>(
            Map.<String, Object>of(
                "bootstrap.servers", broker.address(), "compression.type", codec),
            text,
            text)) {
      List<String> values = new ArrayList<>(List.of("{\"sensor\":"));
      values.add(null);
      for (int n = stage * STAGE_RECORDS; n < (stage + 1) * STAGE_RECORDS; n++) {
        values.add(
            switch (n % 4) {
              case 0 -> Samples.csvRow(n);
              case 1 -> Samples.json(n);
              case 2 -> "[" + Samples.json(n) + "]";
              default -> Samples.json(n).replace(",", ",\n");
            });
      }
      for (int i = 0; i < values.size(); i++) {
        var _ = producer.send(new ProducerRecord<>("cars", i % 3, null, values.get(i)));
      }
    }
  }

  private long committed(Admin admin) throws Exception {
    var offsets = admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
    return offsets.get().values().stream().mapToLong(OffsetAndMetadata::offset).sum();
  }
}
