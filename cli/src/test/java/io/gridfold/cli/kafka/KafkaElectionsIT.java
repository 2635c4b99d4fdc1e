package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import io.gridfold.cli.fixture.Gridfold.Result;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;

/**
 * Two replicas lead in turn, each while the other is dead, so they hold different records at the
 * same offsets. The ingest reads only the second one's, and then the first returns.
 */
class KafkaElectionsIT extends KafkaFixture {
  /** The first replica has 10 records in each topic, and the second has so many. */
  private static final Map<String, Integer> SECOND_HAS =
      Map.of("shorter", 4, "equal", 10, "grown", 10, "followed", 10, "untouched", 0);

  @Test
  void recordsOfAnEarlierLeaderThatReturnsAreRead() throws Exception {
    // The groups' own topic must lie on the broker that stays.
    admin.createTopics(List.of(new NewTopic("first", Map.of(0, List.of(1))))).all().get();
    toEnd(live, "first").succeeded();
    try (var one = new KafkaBroker(dir.resolve("one"), broker, 2);
        var two = new KafkaBroker(dir.resolve("two"), broker, 3)) {
      Gridfold.await("both brokers", () -> brokers().containsAll(List.of(2, 3)));
      var topics = new ArrayList<NewTopic>();
      for (String name : SECOND_HAS.keySet()) {
        topics.add(
            new NewTopic(name, Map.of(0, List.of(2, 3)))
                .configs(Map.of("unclean.leader.election.enable", "true")));
      }
      admin.createTopics(topics).all().get();
      two.kill();
      awaitInSync(Set.of(2), SECOND_HAS.keySet());
      SECOND_HAS.keySet().forEach(name -> sendTo(name, 0, 0, 10));

      one.kill();
      two.start();
      awaitInSync(Set.of(3), SECOND_HAS.keySet());
      SECOND_HAS.forEach((name, count) -> sendTo(name, 0, 10, 10 + count));
      Process following = follow("followed");
      for (String name : List.of("shorter", "equal", "grown", "untouched")) {
        toEnd(live, name).succeeded();
      }
      Gridfold.await("the commit", () -> committed(group("followed")) == 10);

      two.kill();
      one.start();
      awaitInSync(Set.of(2), SECOND_HAS.keySet());
      sendTo("grown", 0, 20, 25);
      assertAll(
          () -> assertReadsAgain("shorter", 14),
          () -> assertReadsAgain("equal", 20),
          () -> assertReadsAgain("grown", 25),
          () -> {
            toEnd(live, "untouched").succeeded();
            Samples.assertHolds(10, live, 0, "untouched");
          },
          () -> {
            Gridfold.await(
                "all readings", () -> live.totals(0, "followed").get("count").asInt() == 20);
            following.destroy();
            assertEquals(1, following.waitFor(), log("followed"));
            assertTrue(log("followed").contains("lost the end"), log("followed"));
          });
    }
  }

  @Test
  void anAddedPartitionWithNoLeaderHoldsUpNoOther() throws Exception {
    admin.createTopics(List.of(new NewTopic("split", Map.of(0, List.of(1))))).all().get();
    toEnd(live, "split").succeeded();
    try (var other = new KafkaBroker(dir.resolve("other"), broker, 4)) {
      Gridfold.await("the broker", () -> brokers().contains(4));
      var added = NewPartitions.increaseTo(9, Collections.nCopies(8, List.of(4)));
      admin.createPartitions(Map.of("split", added)).all().get();
      sendTo("split", 8, 10, 20);
      other.kill();
      sendTo("split", 0, 0, 10);
      Gridfold.await("the broker to be fenced", () -> !brokers().contains(4));
      follow("split");
      Gridfold.await("the sound partition", () -> committed(group("split")) == 10);
      other.start();
      Gridfold.await("the others", () -> committed(group("split")) == 20);
      Samples.assertHolds(20, live, 0, "split");
    }
  }

  private void assertReadsAgain(String name, int readings) throws Exception {
    Result result = toEnd(live, name);
    Samples.assertHolds(readings, live, 0, name);
    assertFails("lost the end of partition " + name, result);
    toEnd(live, name).succeeded();
  }
}
