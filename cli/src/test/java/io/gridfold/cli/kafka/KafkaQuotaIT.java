package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertFalse;

import io.gridfold.cli.data.Samples;
import io.gridfold.cli.fixture.Gridfold.Result;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** A user's quota covers both the consumer and the fetches that explain transactions' markers. */
class KafkaQuotaIT extends KafkaFixture {
  private static final int RECORDS = 1_000;

  @Test
  void aTransactionalTopicIsReadOnceUnderAQuota() throws Exception {
    admin.createTopics(List.of(new NewTopic("rationed", 1, (short) 1))).all().get();
    toEnd(live, "rationed").succeeded();

    // The broker measures over ten seconds, in which the topic then fits once but not twice.
    double bytesPerSecond = Math.floor(RECORDS * Samples.json(RECORDS).length() / 7.0);
    var everyUser = new ClientQuotaEntity(Collections.singletonMap(ClientQuotaEntity.USER, null));
    var rate = new ClientQuotaAlteration.Op("consumer_byte_rate", bytesPerSecond);
    admin
        .alterClientQuotas(List.of(new ClientQuotaAlteration(everyUser, List.of(rate))))
        .all()
        .get();

    var text = new StringSerializer();
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address(), "transactional.id", "rationed");
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      producer.initTransactions();
      for (int first = 0; first < RECORDS; first += 100) {
        producer.beginTransaction();
        for (int n = first; n < first + 100; n++) {
          var _ = producer.send(new ProducerRecord<>("rationed", Samples.json(n)));
        }
        producer.commitTransaction();
      }
    }
    Result ingest = toEnd(live, "rationed");
    ingest.succeeded();
    assertFalse(ingest.err().contains("read again"), ingest.err());
    Samples.assertHolds(RECORDS, live, 0, "rationed");
  }
}
