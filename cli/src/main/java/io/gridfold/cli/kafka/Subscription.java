package io.gridfold.cli.kafka;

import io.gridfold.cli.data.Progress;
import io.gridfold.cli.kafka.GroupOffsets.TopicMadeAgain;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Polls, stores, waits for the acknowledgement, keeps the bad records, and only then commits. So a
 * crash, a rebalance or a lost commit merely repeats readings, which count once. The command's
 * thread owns it.
 *
 * @param routineLogs for the routine checks alone, which run on other threads
 * @param end null if it follows the topics until it is stopped
 */
record Subscription(
    GroupOffsets group,
    Logs routineLogs,
    OffsetNotes notes,
    RecordSink sink,
    BadRecordRatio badRatio,
    @Nullable End end,
    BooleanSupplier stopping) {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final Duration ROUTINE = Duration.ofSeconds(10);
  private static final long REPORT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_UNKEPT_BYTES = 32 << 20;

  private interface Step {
    void run() throws IOException, TopicMadeAgain;
  }

  void follow(Consumer<byte[], byte[]> consumer, Offsets offsets)
      throws IOException, TopicMadeAgain {
    long reportNanos = System.nanoTime();
    long busyNanos = reportNanos;
    var refresh = new Errand<GroupOffsets.Answer>(ROUTINE);
    var check = new Errand<Runnable>(ROUTINE);
    for (boolean last = false; !last; ) {
      boolean idle = false;
      try {
        idle = !gather(consumer, offsets) && offsets.isPlaced();
        patiently(offsets::place);
        patiently(() -> check.take().ifPresent(Runnable::run));
        if (check.isDue()) {
          check.start(offsets.sameLogsQuestion(routineLogs));
        }
        last =
            idle
                && end != null
                && !stopping.getAsBoolean()
                && isReached(end, consumer)
                && patiently(offsets::requireSameLogs);
      } catch (OffsetOutOfRangeException e) {
        idle = false;
        patiently(() -> offsets.recover(e));
      }
      sink.flush();
      last |= stopping.getAsBoolean();
      boolean isNearlyAll = badRatio.isNearlyAll(group.hasRead());
      if (!isNearlyAll && awaitsValue()) {
        offsets.publish(sink.seen().matches());
      }
      busyNanos = idle ? busyNanos : System.nanoTime();
      if (!isNearlyAll && !awaitsValue()) {
        sink.keepBadRecords();
        // Members that run to the end wait for each other's commits.
        boolean waits = badRatio.mayBeTurning() && !last && end == null;
        if (!waits) {
          offsets.commit();
        }
        last &= stopping.getAsBoolean() || offsets.isAllCommitted();
      } else if (isNearlyAll && (last || isSettled(idle && hasCaughtUp(consumer)))) {
        throw badRatio.failure();
      } else if (!isNearlyAll && (last || (end != null && idle && isSpent(consumer, busyNanos)))) {
        sink.keepBadRecords();
        throw sink.seen().failure();
      } else if (sink.unkeptBytes() > MAX_UNKEPT_BYTES) {
        sink.keepBadRecords();
      }
      if (!last && System.nanoTime() - reportNanos >= REPORT_NANOS) {
        sink.report();
        notes.save();
        reportNanos = System.nanoTime();
      }
      if (!last) {
        patiently(() -> refresh(refresh));
      }
    }
  }

  private boolean awaitsValue() {
    return sink.holdsRecords() || (sink.seen().hasDoubts() && !badRatio.keepsGoing());
  }

  private boolean isSettled(boolean hasCaughtUp) {
    return badRatio.isSettled(hasCaughtUp)
        || (sink.unkeptBytes() > MAX_UNKEPT_BYTES && !badRatio.hasWorked() && !group.hasRead());
  }

  private void refresh(Errand<GroupOffsets.Answer> errand) throws IOException, TopicMadeAgain {
    if (errand.take().orElse(null) instanceof GroupOffsets.Answer answer) {
      group.refresh(answer);
      notes.save();
    } else if (errand.isDue()) {
      errand.start(group.question());
    }
  }

  /**
   * Takes what the consumer has at hand, up to a full batch, and says whether there was any. Only a
   * count of records bounds a poll, so one that is large enough for small records would not do.
   */
  private boolean gather(Consumer<byte[], byte[]> consumer, Offsets offsets) {
    Duration patience = offsets.isPlaced() ? POLL : POLL.dividedBy(10);
    ConsumerRecords<byte[], byte[]> polled;
    do {
      polled = consumer.poll(sink.hasBatch() ? Duration.ZERO : patience);
      sink.add(polled);
      offsets.advance(polled);
    } while (!polled.isEmpty() && !sink.isFull() && !stopping.getAsBoolean());
    return sink.hasBatch();
  }

  private static boolean isReached(End end, Consumer<?, ?> consumer)
      throws IOException, TopicMadeAgain {
    var reached = new boolean[1];
    return patiently(() -> reached[0] = end.isReached(consumer)) && reached[0];
  }

  /**
   * Another member may yet meet the value. But members that all waited for it would never see each
   * other's commits, so none waits long.
   */
  private boolean isSpent(Consumer<byte[], byte[]> consumer, long busyNanos) {
    return !consumer.assignment().isEmpty()
        && hasCaughtUp(consumer)
        && (consumer.assignment().containsAll(group.topicIds().keySet())
            || System.nanoTime() - busyNanos > 2 * ROUTINE.toNanos());
  }

  /** An empty poll may as well come from a slow link or a broker that is away. */
  private static boolean hasCaughtUp(Consumer<byte[], byte[]> consumer) {
    return consumer.assignment().stream()
        .allMatch(partition -> consumer.currentLag(partition).orElse(1) <= 0);
  }

  /** For a step that comes up again if the brokers are away. Says whether it was done. */
  private static boolean patiently(Step step) throws IOException, TopicMadeAgain {
    try {
      step.run();
      return true;
    } catch (RetriableException e) {
      Progress.say("cannot read the offsets just now: " + e.getMessage());
      return false;
    }
  }
}
