package io.gridfold.bench.load;

import io.gridfold.bench.oracle.Receipts;
import io.gridfold.bench.workload.Batch;
import io.gridfold.bench.workload.Fleet;
import io.gridfold.bench.workload.World;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends the readings of some fleets, one for each dataset, in order: history as fast as it is
 * taken, then each request when it is due. One thread sends at a time; the target's threads take
 * the replies.
 */
public final class Feed {
  private static final int MOST_UNACKNOWLEDGED = 100_000;
  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(10);

  /**
   * The shape of the requests.
   *
   * @param rows new readings in a live request
   * @param bulkRows new readings in a request of history, of which {@code bulkWrites} are in flight
   * @param repeatShare readings sent again, for each new one
   * @param keepsReceipts false for a feed that runs for ever and is not checked
   */
  public record Settings(
      int rows, int bulkRows, int bulkWrites, double repeatShare, boolean keepsReceipts) {
    public Settings {
      if (rows < 1 || bulkRows < 1 || bulkWrites < 1) {
        throw new IllegalArgumentException(
            "rows and writes in flight must be 1 or more, not %d, %d and %d"
                .formatted(rows, bulkRows, bulkWrites));
      }
    }
  }

  private final Traffic traffic;
  private final World world;
  private final List<Source> sources;
  private final Settings settings;
  private final Semaphore bulkRoom;
  private final Semaphore liveRoom = new Semaphore(MOST_UNACKNOWLEDGED);
  private final AtomicLong sentReadings = new AtomicLong();
  private volatile long nextDueMillis;
  private volatile boolean abandoned;
  private volatile @Nullable Throwable refusal;

  /** Sends a fleet's next request, and says whether there was one. */
  private interface Turn {
    boolean take(Source source, long due) throws InterruptedException;
  }

  public Feed(Traffic traffic, World world, List<Fleet> fleets, Settings settings) {
    this.traffic = traffic;
    this.world = world;
    this.sources = fleets.stream().map(fleet -> new Source(fleet, settings)).toList();
    this.settings = settings;
    this.bulkRoom = new Semaphore(settings.bulkWrites());
    this.nextDueMillis =
        fleets.stream().mapToLong(Fleet::originMillis).min().orElse(Long.MAX_VALUE);
  }

  public long nextDueMillis() {
    return nextDueMillis;
  }

  /** Sends history up to a time that may move on meanwhile. No query may have started. */
  public void loadHistory(LongSupplier untilMillis) throws InterruptedException {
    inOrder(
        source -> source.dueMillisAfter(source.bulkRows),
        (source, dueMillis) -> {
          if (dueMillis >= untilMillis.getAsLong()) {
            return false;
          }
          sendHistory(source, source.bulkRows);
          return true;
        });
    // What many fleets have left would otherwise be one burst of live requests.
    for (Source source : sources) {
      long endMillis = untilMillis.getAsLong();
      int slots = 0;
      while (slots + source.rows <= source.bulkRows
          && source.dueMillisAfter(slots + source.rows) < endMillis) {
        slots += source.rows;
      }
      if (slots > 0) {
        sendHistory(source, slots);
      }
    }
  }

  private void sendHistory(Source source, int slots) throws InterruptedException {
    bulkRoom.acquire();
    start(
        source,
        write(source.takeHistory(world, slots), BULK_TIMEOUT),
        Clock.nanos(),
        bulkRoom,
        _ -> {});
  }

  public void awaitHistory() throws InterruptedException {
    bulkRoom.acquire(settings.bulkWrites());
    bulkRoom.release(settings.bulkWrites());
    throwIfRefused();
  }

  /** Sends each request when its last reading is due, until the thread is interrupted. */
  public void runLive() throws InterruptedException {
    inOrder(
        Source::liveDueNanos,
        (source, dueNanos) -> {
          Clock.sleepUntil(dueNanos);
          liveRoom.acquire();
          Write write = write(source.take(world, source.rows), traffic.patience().write());
          start(
              source,
              write,
              dueNanos,
              liveRoom,
              receipt(source, write).andThen(_ -> write.timeSince(dueNanos)));
          return true;
        });
  }

  /**
   * Sends old readings beside the queries, as fast as they are taken, up to a time that may move.
   */
  public void runBackfill(LongSupplier untilMillis) throws InterruptedException {
    inOrder(
        source -> source.dueMillisAfter(source.rows),
        (source, dueMillis) -> {
          if (dueMillis >= untilMillis.getAsLong()) {
            return false;
          }
          sendLate(source, source.rows);
          return true;
        });
  }

  /**
   * Sends all that the cars have stored, due evenly over a time, and waits until it is
   * acknowledged.
   */
  public void sendStored(Duration within) throws InterruptedException {
    long startNanos = Clock.nanos();
    inOrder(
        source ->
            startNanos
                + (long) ((double) source.sentSlots() / source.storedSlots() * within.toNanos()),
        (source, dueNanos) -> {
          long left = source.storedSlots() - source.sentSlots();
          if (left == 0) {
            return false;
          }
          Clock.sleepUntil(dueNanos);
          sendLate(source, (int) Math.min(source.rows, left));
          return true;
        });
    awaitHistory();
  }

  private void sendLate(Source source, int slots) throws InterruptedException {
    bulkRoom.acquire();
    throwIfRefused();
    var write = new Write(traffic, source.take(world, slots), BULK_TIMEOUT, true, () -> abandoned);
    start(source, write, Clock.nanos(), bulkRoom, receipt(source, write));
  }

  /** Gives the turn to the fleet that is due first, until that one has nothing to send. */
  private void inOrder(ToLongFunction<Source> due, Turn turn) throws InterruptedException {
    var waiting = new PriorityQueue<Source>(Comparator.comparingLong(due));
    waiting.addAll(sources);
    for (Source next = waiting.poll();
        next != null && turn.take(next, due.applyAsLong(next));
        next = waiting.poll()) {
      waiting.add(next);
    }
  }

  public long sentReadings() {
    return sentReadings.get();
  }

  /** No thread may be sending. */
  public List<Receipts> receipts() {
    return sources.stream().map(Source::receipts).toList();
  }

  /** Stops retrying the requests that are in flight. */
  public void abandon() {
    abandoned = true;
  }

  /** Waits for the requests in flight, and stops retrying those that are left then. */
  public void finish(Duration patience) throws InterruptedException {
    long deadlineNanos = Clock.nanos() + patience.toNanos();
    var _ = liveRoom.tryAcquire(MOST_UNACKNOWLEDGED, patience.toNanos(), TimeUnit.NANOSECONDS);
    var _ =
        bulkRoom.tryAcquire(
            settings.bulkWrites(), deadlineNanos - Clock.nanos(), TimeUnit.NANOSECONDS);
    try {
      throwIfRefused();
    } finally {
      abandon();
    }
  }

  /** Throws if the store has said that a request is wrong, which no retry mends. */
  private void throwIfRefused() {
    Throwable cause = refusal;
    if (cause != null) {
      throw new IllegalStateException(cause.getMessage(), cause);
    }
  }

  private Write write(Batch batch, Duration timeout) {
    throwIfRefused();
    return new Write(traffic, batch, timeout, false, () -> abandoned);
  }

  private Consumer<Write.Acknowledgement> receipt(Source source, Write write) {
    if (!settings.keepsReceipts()) {
      return _ -> {};
    }
    int request = source.book.sent(write.floorCut());
    return acknowledgement -> source.book.acknowledged(request, acknowledgement);
  }

  private void start(
      Source source,
      Write write,
      long dueNanos,
      Semaphore room,
      Consumer<Write.Acknowledgement> then) {
    Batch batch = write.batch();
    sentReadings.addAndGet(batch.slots());
    nextDueMillis = source.dueMillisAfter(0);
    var _ =
        write
            .send(dueNanos)
            .whenComplete((acknowledgement, failure) -> {
              if (failure == null) {
                source.repeats.acknowledged(batch.firstSlot(), batch.slots());
                then.accept(acknowledgement);
              } else if (!abandoned) {
                refusal = failure;
              }
              room.release();
            });
  }
}
