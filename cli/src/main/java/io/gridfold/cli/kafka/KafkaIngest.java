package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Polls, stores, waits for the acknowledgement, keeps the bad records, and only then commits. So
 * nothing is in flight when a poll rebalances, and a crash or a lost commit merely repeats
 * readings, which count once. The command's thread owns it.
 */
final class KafkaIngest {
  private static final String GROUP = "group.id";
  private static final String RESET = "auto.offset.reset";
  private static final Duration POLL = Duration.ofMillis(200);
  private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_UNKEPT_BYTES = 32 << 20;

  private final Properties properties;
  private final Group group;
  private final RecordSink sink;
  private final BadRecordRatio badRatio;
  private final boolean startsAtOldest;
  private volatile boolean stopping;

  KafkaIngest(Properties properties, Group group, RecordSink sink, BadRecordRatio badRatio) {
    this.properties = properties;
    this.group = group;
    this.sink = sink;
    this.badRatio = badRatio;
    properties.putIfAbsent(GROUP, group.defaultName());
    startsAtOldest = properties.getProperty(RESET, "earliest").strip().equals("earliest");
    if (startsAtOldest) {
      // Kafka's own reset would not tell that it had passed over deleted records.
      properties.setProperty(RESET, "none");
    }
  }

  void run(List<String> topics, boolean exitAtEnd) throws IOException {
    var stopped = new CompletableFuture<Boolean>();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(stopped)));
    try (var consumer = consumer(properties)) {
      Offsets offsets = start(consumer, partitions(consumer, topics));
      consumer.subscribe(topics, offsets);
      follow(consumer, offsets, exitAtEnd);
      sink.summarize();
      if (offsets.gone() > 0) {
        throw new IOException(
            "Kafka had deleted up to "
                + Progress.count(offsets.gone(), "record")
                + " before they were read. The others are stored");
      }
    } catch (KafkaException e) {
      throw new IOException(explain(e, properties), e);
    } finally {
      stopped.complete(true);
    }
  }

  private static Consumer<byte[], byte[]> consumer(Properties properties) {
    var bytes = new ByteArrayDeserializer();
    return new KafkaConsumer<>(properties, bytes, bytes);
  }

  private static Set<TopicPartition> partitions(Consumer<?, ?> consumer, List<String> topics)
      throws IOException {
    var partitions = new HashSet<TopicPartition>();
    for (String topic : topics) {
      var found = consumer.partitionsFor(topic, Offsets.BROKER_TIMEOUT);
      if (found.isEmpty()) {
        throw new IOException("Kafka has no topic " + topic);
      }
      found.forEach(info -> partitions.add(new TopicPartition(topic, info.partition())));
    }
    return partitions;
  }

  /**
   * The offsets of the group without a cluster in its name may be another cluster's, so a new
   * default group reads from the oldest record. One that is set to start later must not skip what
   * came since that group stopped.
   */
  private Offsets start(Consumer<?, ?> consumer, Set<TopicPartition> partitions)
      throws IOException {
    String name = properties.getProperty(GROUP).strip();
    Progress.say("consumer group: " + name);
    var offsets = new Offsets(consumer, name, group, partitions);
    if (!startsAtOldest
        && name.equals(group.defaultName())
        && !offsets.neverCommitted().isEmpty()) {
      var earlier = new Properties();
      earlier.putAll(properties);
      earlier.setProperty(GROUP, group.nameWithoutCluster());
      earlier.remove("client.id");
      try (var reader = consumer(earlier)) {
        offsets.inherit(Offsets.committed(reader, offsets.neverCommitted()));
      }
    }
    return offsets;
  }

  private void follow(Consumer<byte[], byte[]> consumer, Offsets offsets, boolean exitAtEnd)
      throws IOException {
    long reportNanos = System.nanoTime();
    for (boolean last = false; !last; ) {
      boolean idle;
      try {
        ConsumerRecords<byte[], byte[]> polled = consumer.poll(POLL);
        sink.store(polled);
        offsets.advance(polled.nextOffsets());
        idle = polled.isEmpty();
        last = stopping || (exitAtEnd && idle && offsets.isAtEnd());
      } catch (InvalidOffsetException e) {
        if (!startsAtOldest) {
          throw e;
        }
        offsets.rewind(e);
        continue;
      }
      if (!badRatio.isNearlyAll(offsets.groupHasCommitted())) {
        commit(offsets);
        last &= stopping || offsets.isAllCommitted();
      } else if (last || badRatio.isSettled(idle) || sink.unkeptBytes() > MAX_UNKEPT_BYTES) {
        throw badRatio.failure();
      }
      if (System.nanoTime() - reportNanos >= REPORT_NANOS) {
        sink.report();
        offsets.requireOwn();
        reportNanos = System.nanoTime();
      }
    }
  }

  private void commit(Offsets offsets) throws IOException {
    sink.keepBadRecords();
    if (!startsAtOldest) {
      offsets.pinStarts();
    }
    offsets.commit();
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

  /**
   * On SIGTERM the batch in hand may finish, and leaving the group spares the others a time-out.
   */
  private void stop(CompletableFuture<Boolean> stopped) {
    stopping = true;
    stopped.completeOnTimeout(false, 10, TimeUnit.SECONDS).join();
  }
}
