package io.gridfold.intake;

import io.gridfold.env.Backoff;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.intake.IntakeMessage.Appended;
import io.gridfold.intake.IntakeMessage.AskRoom;
import io.gridfold.intake.IntakeMessage.Room;
import io.gridfold.ledger.AdminCommands;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.StreamInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjLongConsumer;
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

  private static final long NO_ID = -1;
  private static final long WARY_NANOS = 5 * Tuning.SECONDS;

  /** Hears of each batch that is stored, once the view has its cut. */
  interface Listener {
    /** Another copy of the batch may count from {@code earliestCut}, if that is below the cut. */
    void onCommitted(Batch batch, long cut, long earliestCut);
  }

  private static final class Flight {
    final Batch batch;
    final Deliveries deliveries = new Deliveries();

    /** One for each prefix that it was given. The last is the present one. */
    final List<Long> ids = new ArrayList<>();

    /** Null while it is with no writer. */
    @Nullable StreamInfo stream;

    long sentAtNanos;
    long probedAtNanos;
    long lengthAtSend;
    long patienceNanos = PATIENCE_NANOS;
    long restNanos;
    boolean awaitsRoom;

    Flight(Batch batch) {
      this.batch = batch;
    }
  }

  private final Context context;
  private final AdminCommands commands;
  private final ObjLongConsumer<Batch> takeBack;
  private final Listener listener;
  private final Set<Flight> flights = new LinkedHashSet<>();
  private final Map<Long, Flight> byId = new HashMap<>();
  private final PrefixChooser prefixes;
  private final Pacer sweeper;
  private long dispatchedAtNanos;

  /** When a batch was last committed promptly. */
  private long committedAtNanos;

  /** Until then even new batches ask for room, because one was late or turned away. */
  private long waryUntilNanos;

  /** {@code takeBack} gets a batch with an outdated write, and the lowest cut that may have it. */
  Dispatcher(
      Context context, AdminCommands commands, ObjLongConsumer<Batch> takeBack, Listener listener) {
    this.context = context;
    this.commands = commands;
    this.takeBack = takeBack;
    this.listener = listener;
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
    var flight = new Flight(batch);
    flights.add(flight);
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
    if (byId.get(room.batch()) instanceof Flight flight
        && flight.awaitsRoom
        && flight.ids.getLast() == room.batch()
        && flight.stream instanceof StreamInfo stream) {
      sendRows(flight, stream);
    }
  }

  void onAppended(NodeId writer, Appended appended) {
    Flight flight = byId.get(appended.batch());
    if (flight == null) {
      return;
    }
    long cut = appended.cut();
    flight.deliveries.onRefused(appended, context.nowNanos());
    if (cut > 0 && flight.deliveries.isFinal(cut)) {
      forget(flight);
      if (context.nowNanos() - flight.sentAtNanos < PATIENCE_NANOS / 2) {
        committedAtNanos = context.nowNanos();
      }
      long earliestCut = flight.deliveries.earliestCut(appended.batch(), cut);
      context.feed().await(cut, writer, () -> listener.onCommitted(flight.batch, cut, earliestCut));
    } else if (flight.stream != null && flight.ids.getLast() == appended.batch()) {
      flight.stream = null;
      if (context.map().isOpen(appended.stream())) {
        // Its writer is full, and the others may be too.
        flight.restNanos = Math.max(LULL_NANOS, 2 * flight.restNanos);
        waryUntilNanos = context.nowNanos() + WARY_NANOS;
      }
    }
  }

  /**
   * Gives the batch a prefix, if one is open. A horizon that falls closes every stream, so an
   * outdated write gets no further than this.
   */
  private @Nullable StreamInfo assign(Flight flight) {
    if (flight.batch.all().anyMatch(write -> commands.isOutdatedWrite(write.seenAdminCut()))) {
      forget(flight);
      takeBack.accept(flight.batch, flight.deliveries.earliestCut(NO_ID, Long.MAX_VALUE));
      return null;
    }
    StreamInfo stream = prefixes.choose();
    flight.stream = stream;
    flight.sentAtNanos = context.nowNanos();
    flight.probedAtNanos = flight.sentAtNanos;
    if (stream != null) {
      flight.ids.add(context.peers().newId());
      byId.put(flight.ids.getLast(), flight);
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
        new AskRoom(flight.ids.getLast(), stream.id(), flight.batch.requests().bytes(), late));
  }

  private void sendRows(Flight flight, StreamInfo stream) {
    flight.awaitsRoom = false;
    long id = flight.ids.getLast();
    flight.deliveries.onSent(
        id, context.view().cut(), context.map().header().catalogCut(), context.nowNanos());
    context.send(stream.writer(), flight.batch.append(id, stream.id()));
  }

  private void forget(Flight flight) {
    flights.remove(flight);
    flight.ids.forEach(byId::remove);
  }

  private void sweep() {
    flights.stream()
        .filter(flight -> flight.batch.all().allMatch(one -> one.done().isDone()))
        .toList()
        .forEach(this::forget);
    for (Flight flight : List.copyOf(flights)) {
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
