package io.gridfold.intake;

import io.gridfold.api.Refusal;
import io.gridfold.api.Refusal.Reason;
import io.gridfold.api.Service;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.intake.IntakeMessage.Appended;
import io.gridfold.ledger.AdminCommands;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.Dataset;
import io.gridfold.ledger.Refusals;
import io.gridfold.ledger.Tiling;
import io.gridfold.reading.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Takes clients' writes: admits or refuses each, gathers them into batches, and acknowledges them
 * once a majority of the ledger's voters know their cut. Owned by the main loop.
 */
public final class WriteGateway {
  private final Context context;
  private final AdminCommands commands;
  private final DatasetCreator creator;
  private final Dispatcher dispatcher;
  private final TrafficSampler sampler;
  private final BackfillPace pace;

  private final WriteWindow window;

  private final ArrayDeque<Write> queued = new ArrayDeque<>();

  private final Pacer batcher;
  private final Pacer sweeper;
  private final RecentHorizons horizons;
  private final LongConsumer rowsCounter;
  private final LongConsumer expiredCounter;
  private final LongConsumer resentCounter;
  private volatile boolean full;

  public WriteGateway(
      Context context, AdminCommands commands, TrafficSampler sampler, BackfillPace pace) {
    this.context = context;
    this.commands = commands;
    this.sampler = sampler;
    this.pace = pace;
    window =
        new WriteWindow(
            this::leastWindowBytes, context.tuning().memoryBytes() / 32, context.nowNanos());
    creator = new DatasetCreator(context.loop(), commands, this::enqueue);
    dispatcher =
        new Dispatcher(
            context,
            commands,
            (batch, earliestCut) ->
                batch
                    .all()
                    .filter(write -> !write.done().isDone())
                    .forEach(write -> enqueue(write.maybeAddedAt(earliestCut))),
            (batch, cut, earliestCut) ->
                context.freshness().confirm(cut, () -> acknowledge(batch, cut, earliestCut)));
    batcher = new Pacer(context.loop(), () -> context.view().cutGapNanos() / 3, this::makeBatches);
    sweeper = new Pacer(context.loop(), () -> 50 * Tuning.MILLIS, this::sweep);
    rowsCounter =
        context.counter(
            "gridfold_rows_acknowledged_total", "Rows that this node has acknowledged.");
    expiredCounter =
        context.counter(
            "gridfold_rows_expired_total",
            "Rows that came past their retention, and were not stored.");
    resentCounter =
        context.counter(
            "gridfold_writes_resent_total", "Writes that were acknowledged with an earliest cut.");
    horizons = new RecentHorizons(context);
  }

  public void write(
      String dataset, Rows rows, long seenAdminCut, CompletableFuture<Service.Written> done) {
    var write =
        new Write(dataset, rows, seenAdminCut, context.nowNanos() + Tuning.REQUEST_NANOS, done);
    OptionalLong turnNanos = pace.turnNanos(rows);
    if (turnNanos.isEmpty()) {
      refuse(write, "old readings are arriving faster than the queries leave time for");
    } else if (turnNanos.getAsLong() > 0) {
      context.loop().schedule(turnNanos.getAsLong(), () -> admit(write));
    } else {
      admit(write);
    }
  }

  /** All gateways' windows together can shrink to a few dozen pages, however many they are. */
  private long leastWindowBytes() {
    return Math.min(
        2 << 20, 64L * context.tuning().pageBytes() / Math.max(1, context.map().nodes().size()));
  }

  private void refuse(Write write, String why) {
    write.done().completeExceptionally(Refusals.unlessStalled(context, Reason.OVERLOADED, why));
  }

  /** Whether a write would be refused as overload. Any thread may ask. */
  public boolean isFull() {
    return full;
  }

  public void onAbandoned() {
    window.onAbandoned(context.nowNanos());
  }

  private void admit(Write write) {
    String pressure = context.map().header().pressure();
    if (!pressure.isEmpty() && context.freshness().isInTouch()) {
      refuse(write, pressure);
    } else if (window.admit(write, context.nowNanos())) {
      sweeper.later();
      enqueue(write);
    } else {
      refuse(write, Service.TOO_MANY_WRITES);
    }
    noteRoom();
  }

  public void onAppended(NodeId writer, Appended appended) {
    dispatcher.onAppended(writer, appended);
  }

  public void onRoom(IntakeMessage.Room room) {
    dispatcher.onRoom(room);
  }

  private void enqueue(Write write) {
    queued.add(write);
    batcher.soon();
  }

  private void makeBatches() {
    while (!queued.isEmpty()) {
      var writes = new TreeMap<Integer, List<Write>>();
      var tilings = new HashMap<Integer, Tiling>();
      for (long room = context.tuning().pageBytes(); room > 0 && !queued.isEmpty(); ) {
        Write write = queued.remove();
        Dataset dataset =
            context.view().isRegistered() ? context.map().dataset(write.dataset()) : null;
        if (commands.isOutdatedWrite(write.seenAdminCut())) {
          refuseOutdated(write);
        } else if (dataset == null) {
          creator.createFor(write);
        } else {
          writes.computeIfAbsent(dataset.id(), _ -> new ArrayList<>()).add(write);
          tilings.put(dataset.id(), context.map().tiling(dataset.id()));
          sampler.see(dataset.id(), write.rows());
          room -= write.rows().heapBytes();
        }
      }
      if (!writes.isEmpty()) {
        int nextTile = context.map().header().nextIds().tile();
        context
            .loop()
            .offload(
                context.env().foreground(),
                () -> Batch.of(writes, tilings, nextTile),
                dispatcher::dispatch);
      }
    }
  }

  /** Only a write that no batch may have added can be said to have stored nothing. */
  private static void refuseOutdated(Write write) {
    write
        .done()
        .completeExceptionally(
            write.mayBeAdded()
                ? new Refusal(
                    Reason.UNAVAILABLE, "an admin command ran during the write; send it again")
                : AdminCommands.outdated());
  }

  private void acknowledge(Batch batch, long cut, long earliestCut) {
    batch
        .writes()
        .forEach((dataset, writes) ->
            writes.forEach(write -> acknowledge(write, dataset, cut, earliestCut)));
    updateWindow();
  }

  private void acknowledge(Write write, int dataset, long cut, long earliestCut) {
    if (write.done().isDone()) {
      return;
    }
    if (!horizons.knows(cut)) {
      // Nobody here can say what had expired, so the write needs a newer cut.
      enqueue(write.maybeAddedAt(earliestCut));
      return;
    }
    OptionalLong horizon = horizons.at(cut, dataset);
    if (horizon.isEmpty()) {
      // The dataset was deleted first, so the write comes after that and creates it anew.
      enqueue(earliestCut < cut ? write.maybeAddedAt(earliestCut) : write);
      return;
    }
    int expired = write.rowsBefore(horizon.getAsLong());
    long earliest = Math.min(earliestCut, write.earliestCut());
    rowsCounter.accept(write.rows().size() - expired);
    expiredCounter.accept(expired);
    resentCounter.accept(earliest < cut ? 1 : 0);
    write.done().complete(new Service.Written(cut, earliest, expired));
  }

  private void updateWindow() {
    window.update(context.nowNanos());
    noteRoom();
  }

  private void noteRoom() {
    full = window.isFull() && context.freshness().canCommit();
  }

  private void sweep() {
    for (Write write : window.pastDeadline(context.nowNanos())) {
      write
          .done()
          .completeExceptionally(
              Refusals.unlessStalled(
                  context,
                  Reason.UNAVAILABLE,
                  "the write was not confirmed in time; send it again"));
    }
    updateWindow();
    if (!window.isEmpty()) {
      sweeper.later();
    }
  }
}
