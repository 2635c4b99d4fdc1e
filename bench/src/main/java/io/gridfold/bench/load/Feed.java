package io.gridfold.bench.load;

import io.gridfold.bench.oracle.Receipts;
import io.gridfold.bench.workload.Batch;
import io.gridfold.bench.workload.Fleet;
import io.gridfold.bench.workload.World;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one fleet's readings in order: history as fast as it is taken, then each request when it is
 * due. One thread sends at a time; the target's threads take the replies.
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
  private final Fleet fleet;
  private final Settings settings;
  private final Repeats repeats;
  private final ReceiptBook book = new ReceiptBook();
  private final Semaphore bulkRoom;
  private final Semaphore liveRoom = new Semaphore(MOST_UNACKNOWLEDGED);
  private volatile long nextSlot;
  private volatile long historySlots;
  private volatile boolean abandoned;
  private volatile @Nullable Throwable refusal;

  public Feed(Traffic traffic, World world, Fleet fleet, Settings settings) {
    this.traffic = traffic;
    this.world = world;
    this.fleet = fleet;
    this.settings = settings;
    this.repeats = new Repeats(settings.repeatShare());
    this.bulkRoom = new Semaphore(settings.bulkWrites());
  }

  public long nextDueMillis() {
    return fleet.dueMillis(nextSlot);
  }

  /** Sends history up to a time that may move on meanwhile. No query may have started. */
  public void loadHistory(LongSupplier untilMillis) throws InterruptedException {
    while (fleet.dueMillis(nextSlot + settings.bulkRows()) < untilMillis.getAsLong()) {
      bulkRoom.acquire();
      start(
          nextWrite(settings.bulkRows(), BULK_TIMEOUT),
          settings.bulkRows(),
          Clock.nanos(),
          bulkRoom,
          _ -> {});
      historySlots = nextSlot;
    }
  }

  public void awaitHistory() throws InterruptedException {
    bulkRoom.acquire(settings.bulkWrites());
    bulkRoom.release(settings.bulkWrites());
    throwIfRefused();
  }

  /** Sends each request when its last reading is due, until the thread is interrupted. */
  public void runLive() throws InterruptedException {
    while (true) {
      long dueNanos =
          fleet.originMillis() * 1_000_000
              + fleet.dueNanosAfterOrigin(nextSlot + settings.rows() - 1);
      Clock.sleepUntil(dueNanos);
      liveRoom.acquire();
      Write write = nextWrite(settings.rows(), traffic.patience().write());
      start(
          write,
          settings.rows(),
          dueNanos,
          liveRoom,
          receipt(write).andThen(_ -> write.timeSince(dueNanos)));
    }
  }

  /**
   * Sends old readings beside the queries, as fast as they are taken, up to a time that may move.
   */
  public void runBackfill(LongSupplier untilMillis) throws InterruptedException {
    while (fleet.dueMillis(nextSlot + settings.rows()) < untilMillis.getAsLong()) {
      bulkRoom.acquire();
      Write write = nextWrite(settings.rows(), BULK_TIMEOUT);
      start(write, settings.rows(), Clock.nanos(), bulkRoom, receipt(write));
    }
  }

  public long sentReadings() {
    return nextSlot;
  }

  public Receipts receipts() {
    return book.receipts(fleet, historySlots, settings.rows());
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
      abandoned = true;
    }
  }

  /** Throws if the store has said that a request is wrong, which no retry mends. */
  private void throwIfRefused() {
    Throwable cause = refusal;
    if (cause != null) {
      throw new IllegalStateException(cause.getMessage(), cause);
    }
  }

  private Write nextWrite(int slots, Duration timeout) {
    throwIfRefused();
    var batch = new Batch(world, fleet, nextSlot, slots, repeats.pick(slots));
    return new Write(traffic, batch, timeout, () -> abandoned);
  }

  private Consumer<Write.Acknowledgement> receipt(Write write) {
    if (!settings.keepsReceipts()) {
      return _ -> {};
    }
    int request = book.sent(write.floorCut());
    return acknowledgement -> book.acknowledged(request, acknowledgement);
  }

  private void start(
      Write write, int slots, long dueNanos, Semaphore room, Consumer<Write.Acknowledgement> then) {
    long firstSlot = nextSlot;
    nextSlot = firstSlot + slots;
    var _ =
        write
            .send(dueNanos)
            .whenComplete((acknowledgement, failure) -> {
              if (failure == null) {
                repeats.acknowledged(firstSlot, slots);
                then.accept(acknowledgement);
              } else {
                refusal = failure;
              }
              room.release();
            });
  }
}
