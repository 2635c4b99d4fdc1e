package io.gridfold.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * Gathers readings into batches and sends several at once. Readings are durable once {@link #flush}
 * or {@link #close} has returned. If a batch fails for good, every later call throws: add
 * everything since the last flush to a new writer, which is always safe. Thread-safe, through its
 * own lock.
 */
public final class BatchWriter implements AutoCloseable {
  /**
   * How to batch.
   *
   * @param linger the longest that a reading waits for its batch to fill
   * @param maxInFlight with this many batches unacknowledged, {@link #add} waits
   * @param onRejected told of each bad reading and why, on a sending thread; the rest of its batch
   *     is stored. If it throws, as the default does, the writer fails
   */
  public record Settings(
      int batchRows, Duration linger, int maxInFlight, BiConsumer<Reading, String> onRejected) {
    /** Keeps a batch of the longest readings below the 32 MiB that a node takes. */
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
    }

    public Settings withOnRejected(BiConsumer<Reading, String> listener) {
      return new Settings(batchRows, linger, maxInFlight, listener);
    }
  }

  private final Gridfold cluster;
  private final String dataset;
  private final Settings settings;
  private final Pipeline pipeline;
  private final ScheduledExecutorService timer;
  private List<Reading> batch = new ArrayList<>();
  private boolean closed;

  @SuppressWarnings("FutureReturnValueIgnored") // the pipeline keeps the failure for the next call
  BatchWriter(Gridfold cluster, String dataset, Settings settings) {
    this.cluster = cluster;
    this.dataset = dataset;
    this.settings = settings;
    pipeline = new Pipeline(settings.maxInFlight());
    timer = Executors.newSingleThreadScheduledExecutor(Pipeline::daemon);
    long millis = settings.linger().toMillis();
    timer.scheduleWithFixedDelay(this::sendBatch, millis, millis, TimeUnit.MILLISECONDS);
  }

  /** Waits while the cluster is behind. */
  public synchronized void add(Reading reading) {
    if (closed) {
      throw new IllegalStateException("the writer is closed");
    }
    pipeline.throwIfFailed();
    batch.add(reading);
    if (batch.size() >= settings.batchRows()) {
      sendBatch();
    }
  }

  /** Returns once every reading added so far is acknowledged. */
  public synchronized void flush() {
    sendBatch();
    pipeline.await();
  }

  /** Flushes, and ends the writer's threads. */
  @Override
  public synchronized void close() {
    if (!closed) {
      closed = true;
      try {
        flush();
      } finally {
        batch.clear();
        timer.shutdownNow();
        pipeline.close();
      }
    }
  }

  private synchronized void sendBatch() {
    if (!batch.isEmpty()) {
      List<Reading> full = batch;
      pipeline.submit(() -> send(full));
      batch = new ArrayList<>();
    }
  }

  /**
   * A reply lists 100 bad rows at most, so the rest of the batch goes again to learn the others.
   */
  private void send(List<Reading> readings) {
    for (List<Reading> rest = readings; !rest.isEmpty(); ) {
      WriteResult result = cluster.write(dataset, rest, "skip");
      int judged = 0;
      for (WriteResult.BadRow error : result.errors()) {
        judged = (int) error.line();
        settings.onRejected().accept(rest.get(judged - 1), error.message());
      }
      rest =
          result.rejected() > result.errors().size()
              ? rest.subList(judged, rest.size())
              : List.of();
    }
  }
}
