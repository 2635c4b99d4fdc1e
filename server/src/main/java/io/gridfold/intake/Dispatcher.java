package io.gridfold.intake;

import io.gridfold.env.Backoff;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.intake.IntakeMessage.Appended;
import io.gridfold.intake.IntakeMessage.AskRoom;
import io.gridfold.intake.IntakeMessage.Room;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.StreamInfo;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands batches to random prefixes until one commits them. A batch that a slow prefix commits after
 * all does no harm, because a dataset is a set. In trouble it asks for room before it sends any
 * rows, so that a thousand gateways cannot fill a writer's network with batches that it turns away.
 * Owned by the main loop.
 */
final class Dispatcher {
  private static final Backoff SWEEP = new Backoff(20 * Tuning.MILLIS, 100 * Tuning.MILLIS);
  private static final Backoff PROBE_AGAIN = new Backoff(0, Tuning.SECONDS);
  private static final long PROBE_NANOS = 50 * Tuning.MILLIS;

  /** Longer than a pause of the collector, since a batch that is sent twice is stored twice. */
  private static final long LULL_NANOS = 100 * Tuning.MILLIS;

  private static final long PATIENCE_NANOS = 700 * Tuning.MILLIS;

  private static final long WARY_NANOS = 5 * Tuning.SECONDS;

  private static final class Flight {
    final long id;
    final Batch batch;

    /** Null while it is with no writer. */
    @Nullable StreamInfo stream;

    long sentAtNanos;
    long probedAtNanos;
    long lengthAtSend;
    long patienceNanos = PATIENCE_NANOS;
    long restNanos;
    boolean awaitsRoom;

    Flight(long id, Batch batch) {
      this.id = id;
      this.batch = batch;
    }
  }

  private final Context context;
  private final BiConsumer<Batch, Long> onCommitted;
  private final Map<Long, Flight> flights = new LinkedHashMap<>();
  private final PrefixChooser prefixes;
  private final Pacer sweeper;
  private long dispatchedAtNanos;

  /** When a batch was last committed promptly. */
  private long committedAtNanos;

  /** Until then even new batches ask for room, because one was late or turned away. */
  private long waryUntilNanos;

  /** {@code onCommitted} gets each batch and its cut, once the view has that cut. */
  Dispatcher(Context context, BiConsumer<Batch, Long> onCommitted) {
    this.context = context;
    this.onCommitted = onCommitted;
    prefixes = new PrefixChooser(context);
    committedAtNanos = context.nowNanos();
    waryUntilNanos = context.nowNanos();
    sweeper =
        new Pacer(
            context.loop(),
            () -> SWEEP.nanosAfter(context.nowNanos() - dispatchedAtNanos),
            this::sweep);
  }

  void dispatch(Batch batch) {
    var flight = new Flight(context.peers().newId(), batch);
    flights.put(flight.id, flight);
    dispatchedAtNanos = context.nowNanos();
    StreamInfo stream = assign(flight);
    if (stream != null && context.nowNanos() - waryUntilNanos < 0) {
      askRoom(flight, stream);
    } else if (stream != null) {
      sendRows(flight, stream);
    }
    sweeper.later();
  }

  void onRoom(Room room) {
    if (flights.get(room.batch()) instanceof Flight flight
        && flight.awaitsRoom
        && flight.stream instanceof StreamInfo stream
        && stream.id() == room.stream()) {
      sendRows(flight, stream);
    }
  }

  void onAppended(NodeId writer, Appended appended) {
    Flight flight = flights.get(appended.batch());
    if (flight == null) {
      return;
    }
    if (appended.cut() > 0) {
      flights.remove(flight.id);
      if (context.nowNanos() - flight.sentAtNanos < PATIENCE_NANOS / 2) {
        committedAtNanos = context.nowNanos();
      }
      context
          .feed()
          .await(appended.cut(), writer, () -> onCommitted.accept(flight.batch, appended.cut()));
    } else if (flight.stream != null && flight.stream.id() == appended.stream()) {
      flight.stream = null;
      if (context.map().isOpen(appended.stream())) {
        // Its writer is full, and the others may be too.
        flight.restNanos = Math.max(LULL_NANOS, 2 * flight.restNanos);
        waryUntilNanos = context.nowNanos() + WARY_NANOS;
      }
    }
  }

  /** Gives the batch a prefix, if one is open. */
  private @Nullable StreamInfo assign(Flight flight) {
    StreamInfo stream = prefixes.choose();
    flight.stream = stream;
    flight.sentAtNanos = context.nowNanos();
    flight.probedAtNanos = flight.sentAtNanos;
    if (stream != null) {
      flight.lengthAtSend = context.cuts().progress(stream.id()).length();
    }
    return stream;
  }

  private void reassign(Flight flight) {
    if (assign(flight) instanceof StreamInfo stream) {
      askRoom(flight, stream);
    }
  }

  private void askRoom(Flight flight, StreamInfo stream) {
    flight.awaitsRoom = true;
    boolean late = flight.restNanos > 2 * LULL_NANOS;
    context.send(
        stream.writer(),
        new AskRoom(flight.id, stream.id(), flight.batch.requests().bytes(), late));
  }

  private void sendRows(Flight flight, StreamInfo stream) {
    flight.awaitsRoom = false;
    context.send(stream.writer(), flight.batch.append(flight.id, stream.id()));
  }

  private void sweep() {
    flights.values().removeIf(flight -> flight.batch.all().allMatch(one -> one.done().isDone()));
    for (Flight flight : flights.values()) {
      long waitedNanos = context.nowNanos() - flight.sentAtNanos;
      if (flight.stream == null) {
        if (waitedNanos >= flight.restNanos) {
          reassign(flight);
        }
      } else if (waitedNanos >= PROBE_NANOS + 2 * context.view().cutGapNanos()) {
        chase(flight, flight.stream, waitedNanos);
      }
      sweeper.later();
    }
  }

  /** Sends a late batch again if that can help. */
  private void chase(Flight flight, StreamInfo stream, long waitedNanos) {
    long slownessNanos = flight.batch.requests().slownessNanos();
    if (context.nowNanos() - flight.probedAtNanos > PROBE_AGAIN.nanosAfter(waitedNanos)) {
      flight.probedAtNanos = context.nowNanos();
      context.peers().probe(stream.writer());
    }
    boolean gone =
        context.peers().isSilent(stream.writer())
            && context.peers().silentNanos(stream.writer())
                > Math.max(LULL_NANOS + slownessNanos, waitedNanos / 2);
    if (gone || !context.map().isOpen(stream.id())) {
      reassign(flight);
    } else if (waitedNanos > flight.patienceNanos + 2 * slownessNanos) {
      if (isSlowerThanOthers(flight, stream)) {
        prefixes.passOver(stream, PATIENCE_NANOS);
        reassign(flight);
      } else {
        // Another prefix would only add to the load, but the batch may have been lost on its way.
        askRoom(flight, stream);
      }
      waryUntilNanos = context.nowNanos() + WARY_NANOS;
      flight.patienceNanos *= 2;
    }
  }

  /** Whether the stream stands still while another is getting through, or has stood for long. */
  private boolean isSlowerThanOthers(Flight flight, StreamInfo stream) {
    return context.cuts().progress(stream.id()).length() == flight.lengthAtSend
        && (flight.patienceNanos > PATIENCE_NANOS
            || context.nowNanos() - committedAtNanos <= LULL_NANOS);
  }
}
