package io.gridfold.cli.data;

import io.gridfold.input.Parsed;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Polls, stores, waits for the acknowledgement, and only then commits. So nothing is in flight when
 * a poll rebalances, and a crash or a lost commit merely repeats readings, which count once. The
 * command's thread owns it.
 */
final class KafkaIngest implements ConsumerRebalanceListener {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration BROKER_PATIENCE = Duration.ofSeconds(15);
  private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int BAD_RECORDS_PER_REPORT = 100;

  private final Uploader uploader;
  private final Packer packer;
  private final String dataset;
  private final RecordReader reader;
  private volatile boolean stopping;
  private boolean assigned;
  private boolean uncommitted;
  private long records;
  private long badRecords;
  private long recordsAtReport;
  private long badRecordsAtReport;
  private long reportNanos = System.nanoTime();

  KafkaIngest(Uploader uploader, String dataset, RecordReader reader) {
    this.uploader = uploader;
    this.packer = new Packer(uploader);
    this.dataset = dataset;
    this.reader = reader;
  }

  void run(Properties properties, List<String> topics, boolean exitAtEnd) throws IOException {
    var stopped = new CompletableFuture<Boolean>();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(stopped)));
    var bytes = new ByteArrayDeserializer();
    try (var consumer = new KafkaConsumer<>(properties, bytes, bytes)) {
      for (String topic : topics) {
        if (consumer.partitionsFor(topic, BROKER_PATIENCE).isEmpty()) {
          throw new IOException("Kafka has no topic " + topic);
        }
      }
      consumer.subscribe(topics, this);
      while (!stopping) {
        boolean idle = step(consumer);
        if (exitAtEnd && idle && isAtEnd(consumer)) {
          break;
        }
      }
      System.out.println("Ingested " + counts() + ".");
    } catch (KafkaException e) {
      throw new IOException(explain(e, properties), e);
    } finally {
      stopped.complete(true);
    }
  }

  /**
   * Kafka puts a wrong password or path several causes deep, and takes a listener of another
   * protocol for one that does not answer.
   */
  private static String explain(KafkaException failure, Properties properties) {
    var text = new StringBuilder("Kafka at " + properties.get("bootstrap.servers"));
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      String message = cause instanceof FileSystemException ? cause.toString() : cause.getMessage();
      if (message != null && text.indexOf(message) < 0) {
        text.append(": ").append(message);
      }
    }
    if (failure instanceof TimeoutException) {
      text.append(". Check that a broker listens there, and that its listener's protocol is ")
          .append(properties.getProperty(KafkaProperties.PROTOCOL, "PLAINTEXT").strip())
          .append(", or set " + KafkaProperties.PROTOCOL + " in --properties");
    }
    return text.toString();
  }

  @Override
  public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    assigned = true;
    Progress.say("assigned partitions: " + partitions);
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
    assigned = false;
  }

  private boolean step(Consumer<byte[], byte[]> consumer) {
    ConsumerRecords<byte[], byte[]> polled = consumer.poll(POLL);
    long nowMillis = System.currentTimeMillis();
    polled.forEach(record -> store(record, nowMillis));
    packer.flush();
    // The markers of transactions move the offsets on too, with no record.
    uncommitted |= !polled.nextOffsets().isEmpty();
    if (uncommitted && assigned) {
      try {
        consumer.commitSync(BROKER_PATIENCE);
        uncommitted = false;
      } catch (CommitFailedException | RebalanceInProgressException | TimeoutException e) {
        Progress.say("offsets are not committed yet, which is safe: " + e.getMessage());
      }
    }
    if (System.nanoTime() - reportNanos >= REPORT_NANOS && records > recordsAtReport) {
      Progress.say(counts());
      reportNanos = System.nanoTime();
      recordsAtReport = records;
      badRecordsAtReport = badRecords;
    }
    return polled.isEmpty();
  }

  private void store(ConsumerRecord<byte[], byte[]> record, long nowMillis) {
    records++;
    if (record.value() == null) {
      return;
    }
    Parsed parsed = reader.read(record.value(), nowMillis);
    packer.add(dataset, parsed.rows());
    if (parsed.rejected() > 0 && ++badRecords - badRecordsAtReport <= BAD_RECORDS_PER_REPORT) {
      Progress.say(
          "bad record at %s-%d offset %d: %s"
              .formatted(
                  record.topic(),
                  record.partition(),
                  record.offset(),
                  ReadOptions.withFlags(parsed.errors().getFirst().message())));
    }
  }

  private boolean isAtEnd(Consumer<byte[], byte[]> consumer) {
    return assigned
        && !uncommitted
        && consumer.endOffsets(consumer.assignment()).entrySet().stream()
            .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
  }

  private String counts() {
    return Progress.count(uploader.acknowledgedRows(), "reading")
        + " from "
        + Progress.count(records, "record")
        + "; "
        + Progress.count(badRecords, "bad record");
  }

  /**
   * On SIGTERM the batch in hand may finish, and leaving the group spares the others a time-out.
   */
  private void stop(CompletableFuture<Boolean> stopped) {
    stopping = true;
    stopped.completeOnTimeout(false, 10, TimeUnit.SECONDS).join();
  }
}
