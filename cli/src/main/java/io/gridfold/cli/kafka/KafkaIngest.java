package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import io.gridfold.cli.kafka.GroupOffsets.TopicMadeAgain;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** One run, from its first contact with Kafka to its exit status. The command's thread owns it. */
final class KafkaIngest {
  private final Properties properties;
  private final Group group;
  private final Holdings holdings;
  private final boolean adoptsOffsets;
  private final RecordSink sink;
  private final BadRecordRatio badRatio;
  private final FirstStart firstStart;
  private final Gaps gaps = new Gaps();
  private volatile boolean stopping;

  KafkaIngest(
      Properties properties,
      Group group,
      Holdings holdings,
      boolean adoptsOffsets,
      RecordSink sink,
      BadRecordRatio badRatio) {
    this.adoptsOffsets = adoptsOffsets;
    this.holdings = holdings;
    this.properties = properties;
    this.group = group;
    this.sink = sink;
    this.badRatio = badRatio;
    firstStart = new FirstStart(properties.getProperty(FirstStart.KEY, "earliest").strip());
    // Kafka's own reset would pass over records without a word.
    properties.setProperty(FirstStart.KEY, "none");
    properties.setProperty("group.id", group.name());
  }

  void run(List<String> topics, boolean exitAtEnd, Path notesFolder) throws IOException {
    var stopped = new CompletableFuture<Boolean>();
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(stopped)));
    try {
      try (Closeable _ = sink::secureBadRecords) {
        ingest(topics, exitAtEnd, notesFolder);
      }
      sink.summarize();
      gaps.requireNone();
    } catch (IOException | RuntimeException e) {
      if (stopping) {
        halt(e);
      }
      throw e;
    } finally {
      stopped.complete(true);
    }
  }

  private void ingest(List<String> topics, boolean exitAtEnd, Path notesFolder) throws IOException {
    try (var first = consumer();
        var brokers = connect(first, topics);
        var calls = new LeaderCalls(properties);
        var routineCalls = new LeaderCalls(properties)) {
      Progress.say("consumer group: " + group.name());
      var notes = new OffsetNotes(notesFolder, group, brokers.clusterId(), topics);
      var committed = new GroupOffsets(brokers, group, notes, holdings, adoptsOffsets);
      var logs = new Logs(brokers, calls);
      committed.open(firstStart, logs);
      var compaction = new Compaction(logs, gaps);
      var starts = new Starts(notes, gaps, brokers::mayCompact);
      for (var consumer = first; ; consumer = consumer()) {
        try (var open = consumer) {
          End end = exitAtEnd ? new End(logs, committed) : null;
          var offsets = new Offsets(open, logs, committed, starts, compaction);
          open.subscribe(topics, offsets);
          new Subscription(
                  committed,
                  new Logs(brokers, routineCalls),
                  notes,
                  sink,
                  badRatio,
                  end,
                  () -> stopping)
              .follow(open, offsets);
          return;
        } catch (TopicMadeAgain e) {
          // A consumer that has met the old topic's leader epochs ignores the new one's leaders.
          gaps.madeAgain(e.topic());
        } finally {
          notes.save();
        }
      }
    } catch (KafkaException e) {
      throw new IOException(explain(e, properties), e);
    } catch (OutOfMemoryError e) {
      throw new IOException(
          "the records of one poll do not fit in memory. Lower max.poll.records or fetch.max.bytes in"
              + " --properties, or raise -Xmx in GRIDFOLD_JAVA_OPTS",
          e);
    }
  }

  private Consumer<byte[], byte[]> consumer() {
    var bytes = new ByteArrayDeserializer();
    return new KafkaConsumer<>(properties, bytes, bytes);
  }

  /** The consumer asks first, since it alone may be set to create a topic. */
  private Brokers connect(Consumer<?, ?> consumer, List<String> topics) throws IOException {
    for (String topic : topics) {
      if (consumer.partitionsFor(topic, GroupOffsets.BROKER_TIMEOUT).isEmpty()) {
        throw new IOException("Kafka has no topic " + topic);
      }
    }
    return new Brokers(properties, topics);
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
    if (!stopped.completeOnTimeout(false, 10, TimeUnit.SECONDS).join()) {
      try {
        gaps.requireNone();
      } catch (IOException e) {
        halt(e);
      }
    }
  }

  /** After a signal, only this can still set the exit status. */
  private static void halt(Exception failure) {
    Progress.say("gridfold ingest kafka: " + failure.getMessage());
    Runtime.getRuntime().halt(1);
  }
}
