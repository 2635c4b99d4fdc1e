package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KafkaOutageIT extends KafkaFixture {
  @Test
  void aRunThatWaitsForItsEndOutlastsAnOutage() throws Exception {
    createTopic("away");
    try (var producer =
        producer(Map.of("transactional.id", "away", "transaction.timeout.ms", 600_000))) {
      producer.initTransactions();
      producer.beginTransaction();
      sendKeyed(producer, "away", 0, 5, 5);
      Process ingest =
          follow("away", "--exit-at-end", properties("away", "default.api.timeout.ms=15000"));
      Gridfold.await("the wait", () -> log("away").contains("an open transaction"));
      broker.kill();
      Gridfold.await("a time-out", () -> !ingest.isAlive() || log("away").contains("just now"));
      broker.start();
      assertTrue(ingest.isAlive(), log("away"));
      producer.commitTransaction();
      Gridfold.await("its end", () -> !ingest.isAlive());
      assertEquals(0, ingest.exitValue(), log("away"));
    }
    Samples.assertHolds(5, live, 0, "away");
  }
}
