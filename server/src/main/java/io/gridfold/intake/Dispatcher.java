package io.gridfold.intake;

import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.intake.IntakeMessage.Appended;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.StreamInfo;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands batches to random prefixes until one commits them. A batch that a slow prefix commits after
 * all does no harm, because a dataset is a set. Owned by the main loop.
 */
final class Dispatcher {
  private static final long SWEEP_NANOS = 20 * Tuning.MILLIS;
  private static final long PROBE_NANOS = 100 * Tuning.MILLIS;
  private static final long PATIENCE_NANOS = 700 * Tuning.MILLIS;

  private static final class Flight {
    final Batch batch;
    @Nullable StreamInfo stream;
    long sentAtNanos;
    long lengthAtSend;
    long silenceNanos = 2 * Tuning.HEDGE_NANOS;
    long patienceNanos = PATIENCE_NANOS;

    Flight(Batch batch) {
      this.batch = batch;
    }
  }

  private final Context context;
  private final BiConsumer<Batch, Long> onCommitted;
  private final Map<Long, Flight> flights = new LinkedHashMap<>();

  /** Streams that were slow lately, and until when they are passed over. */
  private final Map<Integer, Long> slowUntilNanos = new HashMap<>();

  /** The flights that are with no writer, oldest first. */
  private final TreeMap<Long, Flight> unsent = new TreeMap<>();

  private final SendWindow window;
  private final Pacer sweeper;

  /** When a batch was last committed promptly. */
  private long committedAtNanos;

  /** {@code onCommitted} gets each batch and its cut, once the view has that cut. */
  Dispatcher(Context context, BiConsumer<Batch, Long> onCommitted) {
    this.context = context;
    this.onCommitted = onCommitted;
    window = new SendWindow(context);
    committedAtNanos = context.nowNanos();
    sweeper = new Pacer(context.loop(), () -> SWEEP_NANOS, this::sweep);
  }

  void dispatch(Batch batch) {
    long id = context.peers().newId();
    var flight = new Flight(batch);
    flights.put(id, flight);
    unsent.put(id, flight);
    sendSome();
    sweeper.later();
  }

  void onAppended(NodeId writer, Appended appended) {
    Flight flight = flights.get(appended.batch());
    if (flight == null) {
      return;
    }
    if (appended.cut() > 0) {
      flights.remove(appended.batch());
      unsent.remove(appended.batch());
      recall(flight);
      window.onCommitted(flight.batch.requests().bytes());
      sendSome();
      if (context.nowNanos() - flight.sentAtNanos < PATIENCE_NANOS / 2) {
        committedAtNanos = context.nowNanos();
      }
      context
          .feed()
          .await(appended.cut(), writer, () -> onCommitted.accept(flight.batch, appended.cut()));
    } else if (flight.stream != null && flight.stream.id() == appended.stream()) {
      recall(flight);
      unsent.put(appended.batch(), flight);
      if (context.map().isOpen(appended.stream())) {
        window.onTurnedAway();
      }
    }
  }

  private void recall(Flight flight) {
    if (flight.stream != null) {
      window.onReturned(flight.batch.requests().bytes());
      flight.stream = null;
    }
  }

  /** Oldest first, unless the oldest has too little time left to be worth it. */
  private void sendSome() {
    while (!unsent.isEmpty()
        && window.isOpen()
        && context.map().openStreams().findAny().isPresent()) {
      boolean late =
          unsent
              .firstEntry()
              .getValue()
              .batch
              .all()
              .allMatch(
                  write -> write.deadlineNanos() - context.nowNanos() < Tuning.REQUEST_NANOS / 2);
      var next = late ? unsent.pollLastEntry() : unsent.pollFirstEntry();
      send(next.getKey(), next.getValue());
    }
  }

  private void send(long id, Flight flight) {
    var open = context.map().openStreams().toList();
    var quick =
        open.stream()
            .filter(stream ->
                !context.peers().isSilent(stream.writer())
                    && !slowUntilNanos.containsKey(stream.id()))
            .toList();
    if (quick.isEmpty()) {
      quick = open.stream().filter(stream -> !context.peers().isSilent(stream.writer())).toList();
    }
    var choices = quick.isEmpty() ? open : quick;
    StreamInfo stream = choices.get(context.env().random().nextInt(choices.size()));
    flight.stream = stream;
    flight.sentAtNanos = context.nowNanos();
    flight.lengthAtSend = context.cuts().progress(stream.id()).length();
    window.onSent(flight.batch.requests().bytes());
    context.send(stream.writer(), flight.batch.append(id, stream.id()));
  }

  private void sweep() {
    long now = context.nowNanos();
    slowUntilNanos.values().removeIf(until -> now - until > 0);
    flights
        .entrySet()
        .removeIf(entry -> {
          Flight flight = entry.getValue();
          boolean answered = flight.batch.all().allMatch(write -> write.done().isDone());
          if (answered) {
            recall(flight);
            unsent.remove(entry.getKey());
          } else if (isStuck(entry.getKey(), flight, now)) {
            recall(flight);
            unsent.put(entry.getKey(), flight);
          }
          return answered;
        });
    sendSome();
    if (!flights.isEmpty()) {
      sweeper.later();
    }
  }

  private boolean isStuck(long id, Flight flight, long now) {
    StreamInfo stream = flight.stream;
    if (stream == null) {
      return false;
    }
    long waited = now - flight.sentAtNanos;
    long slowness = flight.batch.requests().slownessNanos();
    if (waited < PROBE_NANOS + 2 * context.view().cutGapNanos()) {
      return false;
    }
    if (waited > flight.patienceNanos + 2 * slowness) {
      boolean first = flight.patienceNanos == PATIENCE_NANOS;
      flight.patienceNanos *= 2;
      boolean moving = context.cuts().progress(stream.id()).length() > flight.lengthAtSend;
      if (moving || (first && now - committedAtNanos > PROBE_NANOS)) {
        // This prefix is getting through, or none is, so another would only add to the load. The
        // batch may have been lost on its way, and its writer ignores it if not.
        context.send(stream.writer(), flight.batch.append(id, stream.id()));
        return false;
      }
      slowUntilNanos.put(stream.id(), now + PATIENCE_NANOS);
      return true;
    }
    context.peers().probe(stream.writer());
    if (context.peers().silentNanos(stream.writer()) > flight.silenceNanos + slowness) {
      // On a busy network every writer seems silent, so each is given longer than the last.
      flight.silenceNanos *= 4;
      return true;
    }
    return !context.map().isOpen(stream.id());
  }
}
