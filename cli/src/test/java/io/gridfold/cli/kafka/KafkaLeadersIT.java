package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;

import io.gridfold.cli.data.Declaration;
import io.gridfold.cli.data.Target;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.input.row.InputOptions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;

class KafkaLeadersIT extends KafkaFixture {
  /** A question to it would hold up every partition until its time-out. */
  @Test
  void aSilentFormerLeaderIsNotAsked() throws Exception {
    createTopic("cars");
    sendTo("cars", 0, 0, 1);
    var partition = new TopicPartition("cars", 0);
    var topics = List.of("cars");
    var group = Group.byDefault("cars", "c");
    var settings = new Properties();
    settings.setProperty("bootstrap.servers", broker.address());
    settings.setProperty("group.id", group.name());
    settings.setProperty("enable.auto.commit", "false");
    settings.setProperty("isolation.level", "read_committed");
    var text = new StringDeserializer();
    try (var silent =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var consumer = new KafkaConsumer<>(settings, text, text);
        var brokers = new Brokers(settings, topics);
        var calls = new LeaderCalls(settings)) {
      silent.configureBlocking(false);
      var notes = new OffsetNotes(dir, group, brokers.clusterId(), topics);
      var committed =
          new GroupOffsets(
              brokers,
              group,
              notes,
              new Holdings(
                  List.of(new Target("any", () -> Declaration.MISSING)),
                  new History(_ -> Optional.empty()),
                  new SeenValues(InputOptions.DEFAULTS, Set.of())),
              false);
      var logs = new Logs(brokers, calls);
      committed.open(new FirstStart("earliest"), logs);
      var gaps = new Gaps();
      var offsets =
          new Offsets(
              consumer,
              logs,
              committed,
              new Starts(notes, gaps, brokers::mayCompact),
              new Compaction(logs, gaps));
      consumer.subscribe(topics, offsets);
      Gridfold.await(
          "the first record",
          () -> {
            offsets.place();
            var polled = consumer.poll(Duration.ofMillis(100));
            offsets.advance(polled);
            return !polled.isEmpty();
          });

      var former = new Node(9, "127.0.0.1", silent.socket().getLocalPort());
      logs.learn(List.of(new PartitionInfo("cars", 0, former, new Node[0], new Node[0])));
      offsets.advance(
          new ConsumerRecords<>(
              Map.of(partition, List.of(new ConsumerRecord<>("cars", 0, 1, "", ""))),
              Map.of(partition, new OffsetAndMetadata(2, Optional.of(1), ""))));
      assertNull(silent.accept());
      offsets.commit();
      assertEquals(2, committed(group.name()));
    }
  }
}
