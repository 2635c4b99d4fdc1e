package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.Gridfold.Result;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/**
 * An unclean election cuts each topic from 20 records back to 5, while no ingest runs. A topic's
 * name tells how its group came by its offset.
 */
class KafkaCutLogsIT extends KafkaFixture {
  /** Their groups were put at the offset 20, and read no record there. */
  static final List<String> PLACED =
      List.of("expired", "overtaken", "renewed", "manual", "older", "latest");

  /** Their groups were owed nothing below the offset 20. */
  static final List<String> SETTLED = List.of("read", "unread", "forgotten", "rewound");

  private KafkaBroker one;
  private KafkaBroker two;

  @BeforeAll
  void cutLogs() throws Exception {
    // The groups' own topic must lie on the broker that stays.
    createTopic("first");
    toEnd(live, "first").succeeded();
    one = new KafkaBroker(dir.resolve("one"), broker, 2);
    two = new KafkaBroker(dir.resolve("two"), broker, 3);
    Gridfold.await("both brokers", () -> brokers().containsAll(List.of(2, 3)));
    Set<String> all = Stream.concat(PLACED.stream(), SETTLED.stream()).collect(Collectors.toSet());
    admin.createTopics(all.stream().map(name -> compacted(name, 2, 3)).toList()).all().get();
    for (String name : all) {
      sendKeyed(name, 100, 105, 5);
    }
    awaitInSync(Set.of(2, 3), all);
    two.kill();
    awaitInSync(Set.of(2), all);
    toEnd(live, "overtaken").succeeded();
    for (String name : all) {
      sendKeyed(name, 105, 120, 15);
    }
    placeGroups();
    one.kill();
    two.start();
    awaitInSync(Set.of(3), all);
  }

  private void placeGroups() throws Exception {
    for (String name : List.of("read", "forgotten", "rewound", "renewed")) {
      toEnd(live, name).succeeded();
    }
    admin.deleteConsumerGroups(List.of(group("forgotten"), group("renewed"))).all().get();
    setOffset("rewound", 0, "");
    assertFails("without committing", toEnd(live, "unread", "--value=kmh"));

    for (String name : List.of("expired", "overtaken", "renewed")) {
      deleteBefore(name, 20);
    }
    setOffset("manual", 20, "");
    for (String name : List.of("expired", "renewed")) {
      toEnd(live, name).succeeded();
    }
    toEnd(live, "manual", "--adopt-offsets").succeeded();
    assertFails("deleted up to 15 records", toEnd(live, "overtaken"));
    toEnd(live, "latest", properties("latest", "auto.offset.reset=latest")).succeeded();
    var older = admin.describeTopics(List.of("older")).allTopicNames().get().get("older");
    // As 0.5.0 commits a start at the oldest record.
    setOffset("older", 20, "start of topic " + older.topicId() + " for ");
  }

  @AfterAll
  void stopBrokers() {
    Stream.of(one, two).filter(Objects::nonNull).forEach(KafkaBroker::close);
  }

  @ParameterizedTest
  @FieldSource("PLACED")
  void recordsBelowAnOffsetThatNoRecordLedToAreRead(String name) throws Exception {
    sendKeyed(name, 0, 30, 30);
    Result result = name.equals("older") ? toEnd(live, name, "--adopt-offsets") : toEnd(live, name);
    int before = name.equals("renewed") ? 20 : 5;
    assertEquals(before + 30, live.totals(0, name).get("count").asInt(), result.err());
    assertFails("lost the end of partition " + name, result);
  }

  @ParameterizedTest
  @FieldSource("SETTLED")
  void compactionAtOffsetsThatAreUsedAgainIsAGap(String name) throws Exception {
    if (name.equals("read")) {
      assertFails("lost the end", toEnd(live, name));
    }
    sendKeyed(name, 0, 10, 1);
    compact(name, 10, "two");
    assertFails("deleted up to 9 records", toEnd(live, name));
    toEnd(live, name).succeeded();
  }

  private void setOffset(String name, long offset, String mark) throws Exception {
    var offsets = Map.of(new TopicPartition(name, 0), new OffsetAndMetadata(offset, mark));
    admin.alterConsumerGroupOffsets(group(name), offsets).all().get();
  }
}
