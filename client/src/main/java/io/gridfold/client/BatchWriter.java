package io.gridfold.client;

import io.gridfold.client.RejectedReadingsException.Rejection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gathers readings into batches and sends several at once. Once {@link #flush} or {@link #close}
 * has returned, each reading is durable or was taken by the listener. If a batch fails for good,
 * every later call throws: add everything since the last flush to a new writer, which is always
 * safe. A call that is interrupted throws, and what was added is still sent. Thread-safe, through
 * its own lock, which no thread holds while it waits.
 */
public final class BatchWriter implements AutoCloseable {
  /**
   * How to batch.
   *
   * @param linger the longest that a reading waits for its batch to fill
   * @param maxInFlight with this many batches unacknowledged, {@link #add} waits
   * @param onRejected told of each reading that is bad, erased or past the retention, and why, on a
   *     sending thread; the others are stored. It may add readings. If it throws, as the default
   *     does, the next flush throws {@link RejectedReadingsException}, and so does the next flush
   *     of the thread that added the reading
   */
  public record Settings(
      int batchRows, Duration linger, int maxInFlight, BiConsumer<Reading, String> onRejected) {
    private static final int MAX_BATCH_ROWS = 50_000;

    public static final Settings DEFAULTS =
        new Settings(
            1000,
            Duration.ofMillis(50),
            8,
            (reading, why) -> {
              throw new GridfoldException(400, why + ", in " + reading, null);
            });

    public Settings {
      if (batchRows < 1 || batchRows > MAX_BATCH_ROWS || linger.toMillis() < 1) {
        throw new IllegalArgumentException(
            "a batch has 1 to %d rows and lingers 1 ms or more, not %d and %s"
                .formatted(MAX_BATCH_ROWS, batchRows, linger));
      }
      if (maxInFlight < 1) {
        throw new IllegalArgumentException(
            "at least 1 write must be in flight, not " + maxInFlight);
      }
    }

    public Settings withOnRejected(BiConsumer<Reading, String> listener) {
      return new Settings(batchRows, linger, maxInFlight, listener);
    }
  }

  private record Added(Reading reading, Rejections.Account adder) {}

  private final BatchSender sender;
  private final Settings settings;
  private final Rejections rejections;
  private final ExecutorService threads = Executors.newCachedThreadPool(Transport::daemon);
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Transport::daemon);
  private final List<Added> waiting = new ArrayList<>();

  /** How many of the waiting readings go as soon as they can, even in a batch that is not full. */
  private int due;

  private int inFlight;
  private boolean closed;
  private @Nullable Throwable failure;

  @SuppressWarnings("FutureReturnValueIgnored") // a failed batch is kept for the next call
  BatchWriter(Gridfold cluster, String dataset, Settings settings) {
    sender = new BatchSender(cluster, dataset);
    this.settings = settings;
    rejections = new Rejections(settings.onRejected());
    long millis = settings.linger().toMillis();
    timer.scheduleWithFixedDelay(this::sendAll, millis, millis, TimeUnit.MILLISECONDS);
  }

  /** Waits while the cluster is behind, or another thread flushes. */
  public synchronized void add(Reading reading) {
    Objects.requireNonNull(reading, "the reading is null");
    var added = new Added(reading, rejections.account());
    if (rejections.isListening()) {
      // It must not wait, since its own batch holds one of the places.
      waiting.add(added);
      return;
    }
    try {
      await(() -> !rejections.isAnyFlushing());
    } finally {
      // An interrupted call's reading is sent, whichever wait it was in.
      if (failure == null) {
        queue(added);
      }
    }
    await(() -> waiting.size() < settings.batchRows());
  }

  private void queue(Added added) {
    if (closed) {
      throw new IllegalStateException("the writer is closed");
    }
    waiting.add(added);
    dispatch();
  }

  /**
   * Returns once every reading added so far is acknowledged.
   *
   * @throws RejectedReadingsException once the others are, if some could not be stored
   */
  public synchronized void flush() {
    refuseListener();
    rejections.beginFlush();
    try {
      dispatch();
      await(this::isIdle);
      rejections.throwIfAny();
    } finally {
      rejections.endFlush();
      notifyAll();
    }
  }

  /** Flushes, and ends the writer's threads. If it is interrupted, call it again. */
  @Override
  public synchronized void close() {
    refuseListener();
    closed = true;
    timer.shutdown();
    flush();
  }

  private void refuseListener() {
    if (rejections.isListening()) {
      throw new IllegalStateException("onRejected cannot flush or close: it would wait for itself");
    }
  }

  private boolean isIdle() {
    return waiting.isEmpty() && inFlight == 0;
  }

  private void await(BooleanSupplier condition) {
    try {
      while (failure == null && !condition.getAsBoolean()) {
        wait();
      }
    } catch (InterruptedException e) {
      throw GridfoldException.interrupted(e);
    }
    if (failure != null) {
      // A new exception each time, since try-with-resources cannot suppress one with itself.
      int status = failure instanceof GridfoldException refusal ? refusal.status() : 0;
      throw new GridfoldException(status, String.valueOf(failure.getMessage()), failure);
    }
  }

  private synchronized void sendAll() {
    due = waiting.size();
    dispatch();
  }

  private void dispatch() {
    if (closed || rejections.isAnyFlushing()) {
      due = waiting.size();
    }
    while (failure == null
        && inFlight < settings.maxInFlight()
        && (due > 0 || waiting.size() >= settings.batchRows())) {
      List<Added> head = waiting.subList(0, Math.min(waiting.size(), settings.batchRows()));
      List<Added> batch = List.copyOf(head);
      threads.execute(() -> send(batch));
      head.clear();
      due = Math.max(0, due - batch.size());
      inFlight++;
    }
    if (failure != null || (closed && isIdle())) {
      timer.shutdown();
      threads.shutdownNow();
    }
  }

  private void send(List<Added> batch) {
    try {
      List<Reading> readings = batch.stream().map(Added::reading).toList();
      sender
          .send(readings)
          .forEach((index, why) ->
              rejections.report(new Rejection(readings.get(index), why), batch.get(index).adder()));
      ended(null);
    } catch (Throwable e) {
      ended(e);
    }
  }

  private synchronized void ended(@Nullable Throwable cause) {
    failure = failure == null ? cause : failure;
    inFlight--;
    dispatch();
    notifyAll();
  }
}
