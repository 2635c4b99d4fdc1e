package io.gridfold.cli.kafka;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.data.Samples;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** What the ingest fetches beside its consumer. */
class KafkaFetchesIT extends KafkaFixture {
  private static final int RECORDS = 1_000;
  private static final int RECORD_BYTES = 4_000;

  @Test
  void smallFetchesOfSeveralPartitionsCostOneFurtherCopyOfATransactionalTopic() throws Exception {
    createTopic("small");
    toEnd(live, "small").succeeded();
    var text = new StringSerializer();
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address(), "transactional.id", "small");
    try (var producer = new KafkaProducer<>(settings, text, text)) {
      producer.initTransactions();
      for (int first = 0; first < RECORDS; first += 20) {
        producer.beginTransaction();
        for (int n = first; n < first + 20; n++) {
          var _ =
              producer.send(
                  new ProducerRecord<>(
                      "small", n % 2, null, Samples.json(n) + " ".repeat(RECORD_BYTES)));
        }
        producer.commitTransaction();
      }
    }
    long before = broker.writtenBytes();
    toEnd(live, "small", properties("small", "max.partition.fetch.bytes=32768")).succeeded();
    long sent = broker.writtenBytes() - before;
    assertTrue(sent < 4L * RECORDS * RECORD_BYTES, sent + " bytes");
    Samples.assertHolds(RECORDS, live, 0, "small");
  }
}
