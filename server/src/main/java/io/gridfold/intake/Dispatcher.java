package io.gridfold.intake;

import io.gridfold.env.Backoff;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.intake.IntakeMessage.Appended;
import io.gridfold.intake.IntakeMessage.AskCredit;
import io.gridfold.intake.IntakeMessage.CreditReply;
import io.gridfold.intake.IntakeMessage.Withdraw;
import io.gridfold.ledger.AdminCommands;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.StreamInfo;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hands batches to random prefixes until one commits them. A batch that a slow prefix commits after
 * all does no harm, because a dataset is a set. In trouble it asks for credit before it sends any
 * rows, so that a thousand gateways cannot fill a writer's network with batches that it turns away.
 * Owned by the main loop.
 */
final class Dispatcher {
  private static final Backoff SWEEP = new Backoff(20 * Tuning.MILLIS, 100 * Tuning.MILLIS);
  private static final Backoff PROBE_AGAIN = new Backoff(0, Tuning.SECONDS);
  private static final long PROBE_NANOS = 50 * Tuning.MILLIS;

  /** Longer than a pause of the collector, since a batch that is sent twice is stored twice. */
  private static final long LULL_NANOS = 100 * Tuning.MILLIS;

  private static final long TIMEOUT_NANOS = 700 * Tuning.MILLIS;

  private static final long NO_ID = -1;
  private static final long WARY_NANOS = 5 * Tuning.SECONDS;

  /** Hears what becomes of the batches. */
  interface Listener {
    /**
     * The view has the cut that added the batch. Another copy may count from {@code earliestCut},
     * if that is lower.
     */
    void onCommitted(Batch batch, long cut, long earliestCut);

    /** It has an outdated write. No cut below {@code earliestCut} has it. */
    void onOutdated(Batch batch, long earliestCut);

    /** Its flow is overloaded or there is no room, and no cut will add it. */
    void onDenied(Batch batch);

    /** A writer has said whether the flow is overloaded. */
    void onLoad(Flow flow, boolean overloaded);
  }

  /** A flow's last batch that was committed. */
  private record Commit(int stream, NodeId writer, long sentAtNanos, long tookNanos) {}

  private static final class Flight {
    final Batch batch;
    final Deliveries deliveries = new Deliveries();

    /** One for each prefix that it was given. The last is the present one. */
    final List<Long> ids = new ArrayList<>();

    /** The streams that have been sent its rows, by those ids. */
    final Map<Long, StreamInfo> holders = new LinkedHashMap<>();

    /** Null while it is with no writer. */
    @Nullable StreamInfo stream;

    @Nullable StreamInfo lastStream;
    long sentAtNanos;
    long probedAtNanos;
    long lengthAtSend;
    long timeoutNanos = TIMEOUT_NANOS;
    long restNanos;
    boolean awaitsCredit;

    /** Whether its copies have been withdrawn, since it could no longer be stored in time. */
    boolean recalled;

    /** Whether its writer has said, when last asked, that it waits for the tiles. */
    boolean held;

    /** Whether it is overdue, and has stayed only because no other stream seemed quicker. */
    boolean restless;

    Flight(Batch batch) {
      this.batch = batch;
    }
  }

  private final Context context;
  private final AdminCommands commands;
  private final Listener listener;
  private final Set<Flight> flights = new LinkedHashSet<>();
  private final Map<Long, Flight> byId = new HashMap<>();
  private final Map<Flow, Commit> lastCommits = new HashMap<>();

  /** A stream that keeps a backfill waiting may be quick for live writes. */
  private final Map<Flow.Urgency, PrefixChooser> choosers = new EnumMap<>(Flow.Urgency.class);

  private final Pacer sweeper;
  private final CutPace pace;
  private long dispatchedAtNanos;

  /** Until then even new batches ask for credit, because one was late or turned away. */
  private long waryUntilNanos;

  /** Until then lateness is put down to overload, because a batch was turned away. */
  private long fullUntilNanos;

  Dispatcher(Context context, AdminCommands commands, Listener listener) {
    this.context = context;
    this.commands = commands;
    this.listener = listener;
    waryUntilNanos = context.nowNanos();
    fullUntilNanos = context.nowNanos();
    pace = new CutPace(context);
    context
        .view()
        .onAdvance(() -> {
          if (!flights.isEmpty()) {
            pace.onCut();
          }
        });
    sweeper =
        new Pacer(
            context.loop(),
            () -> SWEEP.nanosAfter(context.nowNanos() - dispatchedAtNanos),
            this::sweep);
    context.peers().onDisconnected(this::sweep);
  }

  void dispatch(Batch batch) {
    var flight = new Flight(batch);
    if (flights.isEmpty()) {
      pace.onFirstBatch();
    }
    flights.add(flight);
    context.peers().onFirstTries(1);
    dispatchedAtNanos = context.nowNanos();
    StreamInfo stream = assign(flight);
    if (stream != null && context.nowNanos() - waryUntilNanos < 0) {
      askCredit(flight, stream);
    } else if (stream != null) {
      sendRows(flight, stream);
    }
    sweeper.later();
  }

  void onCreditReply(CreditReply reply) {
    Flight flight = byId.get(reply.batch());
    if (flight == null) {
      return;
    }
    listener.onLoad(flight.batch.flow(), reply.overloaded());
    if (!flight.awaitsCredit
        || flight.recalled
        || flight.ids.getLast() != reply.batch()
        || !(flight.stream instanceof StreamInfo stream)) {
      return;
    }
    switch (reply.kind()) {
      case GRANTED -> sendRows(flight, stream);
      case HELD -> flight.held = true;
      case DENIED -> {
        rest(flight, reply.stream());
        if (reply.overloaded()) {
          denyIfNowhere(flight);
        }
      }
    }
  }

  void onAppended(NodeId writer, Appended appended) {
    Flight flight = byId.get(appended.batch());
    if (flight == null) {
      return;
    }
    long cut = appended.cut();
    boolean present = flight.stream != null && flight.ids.getLast() == appended.batch();
    listener.onLoad(flight.batch.flow(), appended.overloaded());
    flight.holders.remove(appended.batch());
    flight.deliveries.onRefused(appended, context.nowNanos());
    if (cut > 0 && flight.deliveries.isFinal(cut)) {
      forget(flight);
      if (present) {
        long tookNanos = context.nowNanos() - flight.sentAtNanos;
        lastCommits.put(
            flight.batch.flow(),
            new Commit(appended.stream(), writer, flight.sentAtNanos, tookNanos));
        prefixes(flight).onPrompt(appended.stream(), flight.sentAtNanos);
      }
      long earliestCut = flight.deliveries.earliestCut(appended.batch(), cut);
      context.feed().await(cut, writer, () -> listener.onCommitted(flight.batch, cut, earliestCut));
    } else if (flight.recalled) {
      onTurnedAway(appended.stream());
      denyIfNowhere(flight);
    } else if (present) {
      rest(flight, appended.stream());
    }
  }

  private void denyIfNowhere(Flight flight) {
    if (!flight.deliveries.mayBeAdded()) {
      forget(flight);
      listener.onDenied(flight.batch);
    }
  }

  /**
   * Whether a batch that waits for full writers would by now be committed too late. Its clients
   * would then be left in doubt, so they had better hear that nothing was stored.
   */
  private boolean isOutOfTime(Flight flight, long commitNanos) {
    long atNanos = context.nowNanos() + commitNanos + 2 * LULL_NANOS;
    return context.nowNanos() - fullUntilNanos < 0
        && pace.isMoving()
        && flight.batch.writes().stream().allMatch(write -> atNanos - write.deadlineNanos() > 0);
  }

  private void rest(Flight flight, int stream) {
    flight.stream = null;
    if (context.map().isOpen(stream)) {
      flight.restNanos = Math.max(LULL_NANOS, 2 * flight.restNanos);
    }
    onTurnedAway(stream);
  }

  /**
   * An open stream's writer is full if it refuses a batch, or still has no credit for one that is
   * recalled. The others may be too.
   */
  private void onTurnedAway(int stream) {
    if (context.map().isOpen(stream)) {
      waryUntilNanos = context.nowNanos() + WARY_NANOS;
      fullUntilNanos = waryUntilNanos;
    }
  }

  /**
   * Gives the batch a prefix, if one is open and there is room. A horizon that falls closes every
   * stream, and so do full disks. So a write that they shut out gets no further than this.
   */
  private @Nullable StreamInfo assign(Flight flight) {
    if (flight.batch.writes().stream().anyMatch(write -> write.isOutdated(commands))) {
      forget(flight);
      listener.onOutdated(flight.batch, flight.deliveries.earliestCut(NO_ID, Long.MAX_VALUE));
      return null;
    }
    if (!context.map().header().pressure().isEmpty()) {
      flight.stream = null;
      denyIfNowhere(flight);
      return null;
    }
    StreamInfo stream = prefixes(flight).choose(flight.lastStream);
    flight.lastStream = stream;
    flight.stream = stream;
    flight.restless = false;
    flight.sentAtNanos = context.nowNanos();
    flight.probedAtNanos = flight.sentAtNanos;
    if (stream != null) {
      flight.ids.add(context.peers().newId());
      byId.put(flight.ids.getLast(), flight);
      flight.lengthAtSend = context.cuts().progress(stream.id()).length();
    }
    return stream;
  }

  private PrefixChooser prefixes(Flight flight) {
    return choosers.computeIfAbsent(flight.batch.flow().urgency(), _ -> new PrefixChooser(context));
  }

  private void reassign(Flight flight) {
    if (assign(flight) instanceof StreamInfo stream) {
      askCredit(flight, stream);
    }
  }

  private void askCredit(Flight flight, StreamInfo stream) {
    flight.awaitsCredit = true;
    flight.held = false;
    context.send(
        stream.writer(), new AskCredit(flight.ids.getLast(), stream.id(), flight.batch.flow()));
  }

  private void sendRows(Flight flight, StreamInfo stream) {
    flight.awaitsCredit = false;
    long id = flight.ids.getLast();
    flight.holders.put(id, stream);
    flight.deliveries.onSent(
        id, context.view().cut(), context.map().header().catalogCut(), context.nowNanos());
    context.send(stream.writer(), flight.batch.append(id, stream.id()));
  }

  /** A copy that still waits for credit would only add to the load that it waits for. */
  private void forget(Flight flight) {
    flights.remove(flight);
    flight.ids.forEach(byId::remove);
    withdraw(flight);
  }

  private void withdraw(Flight flight) {
    flight.holders.forEach((id, stream) ->
        context.send(stream.writer(), new Withdraw(id, stream.id(), flight.batch.flow())));
  }

  private void sweep() {
    lastCommits.values().removeIf(last -> context.nowNanos() - last.sentAtNanos > WARY_NANOS);
    flights.stream()
        .filter(flight -> flight.batch.writes().stream().allMatch(one -> one.done().isDone()))
        .toList()
        .forEach(this::forget);
    long commitNanos = pace.commitNanos();
    for (Flight flight : List.copyOf(flights)) {
      long waitedNanos = context.nowNanos() - flight.sentAtNanos;
      if (flight.recalled || isOutOfTime(flight, commitNanos)) {
        recall(flight);
      } else if (flight.stream == null) {
        if (waitedNanos >= flight.restNanos) {
          reassign(flight);
        }
      } else if (context.peers().isDisconnected(flight.stream.writer())) {
        reassign(flight);
      } else if (waitedNanos >= lateAfterNanos(flight)) {
        chase(flight, flight.stream, waitedNanos);
      }
      sweeper.later();
    }
  }

  /** Twice the last commit's time. One that an election held up must not count in full. */
  private long lateAfterNanos(Flight flight) {
    long mostNanos = PROBE_NANOS + 2 * context.view().cutGapNanos();
    return lastCommits.get(flight.batch.flow()) instanceof Commit last
        ? Math.min(2 * last.tookNanos, mostNanos)
        : mostNanos;
  }

  private void recall(Flight flight) {
    if (!flight.recalled) {
      flight.recalled = true;
      withdraw(flight);
      denyIfNowhere(flight);
    }
  }

  /** Sends a late batch again if that can help. */
  private void chase(Flight flight, StreamInfo stream, long waitedNanos) {
    long slownessNanos = flight.batch.requests().slownessNanos();
    if (context.nowNanos() - flight.probedAtNanos > PROBE_AGAIN.nanosAfter(waitedNanos)) {
      flight.probedAtNanos = context.nowNanos();
      context.peers().probe(stream.writer());
    }
    if (!context.map().isOpen(stream.id())
        || isWorthLeaving(stream.writer(), waitedNanos, slownessNanos)) {
      reassign(flight);
    } else if (isOvertaken(flight, stream, slownessNanos)
        || (flight.restless && isStuck(flight, stream, waitedNanos))) {
      prefixes(flight).onSlow(stream);
      reassign(flight);
    } else if (waitedNanos > flight.timeoutNanos + 2 * slownessNanos) {
      // One whose rows have not gone there yet can leave at no cost.
      if (!flight.holders.containsKey(flight.ids.getLast())
          || isStuck(flight, stream, waitedNanos)) {
        prefixes(flight).onSlow(stream);
        reassign(flight);
      } else {
        // Its next time-out would leave no time for a second try, so every sweep looks again.
        flight.restless = mayLeave(flight);
        // Another prefix would only add to the load, but the batch may have been lost on its way.
        askCredit(flight, stream);
      }
      waryUntilNanos = context.nowNanos() + WARY_NANOS;
      flight.timeoutNanos *= 2;
    }
  }

  /**
   * A writer that answers probes is merely slow, and keeps its batches. One that has only just
   * fallen silent may soon go on, so a batch leaves it only out of the budget for retries.
   */
  private boolean isWorthLeaving(NodeId writer, long waitedNanos, long slownessNanos) {
    long silentNanos = context.peers().silentNanos(writer);
    return context.peers().isSilent(writer)
        && (silentNanos > Math.max(LULL_NANOS + slownessNanos, waitedNanos / 2)
            || (silentNanos > Math.max(slownessNanos, waitedNanos / 3)
                && context.peers().mayRetry()));
  }

  /** Whether another stream has taken a far shorter time over a later batch of the same flow. */
  private boolean isOvertaken(Flight flight, StreamInfo stream, long slownessNanos) {
    return lastCommits.get(flight.batch.flow()) instanceof Commit last
        && last.stream != stream.id()
        && last.sentAtNanos - flight.sentAtNanos > LULL_NANOS + slownessNanos + 2 * last.tookNanos;
  }

  /** Whether the batch has waited long, and not because of the tiles. */
  private static boolean mayLeave(Flight flight) {
    return flight.timeoutNanos > TIMEOUT_NANOS && !flight.held;
  }

  /** Whether the batch may leave, and its stream has stood still or may be slow alone. */
  private boolean isStuck(Flight flight, StreamInfo stream, long waitedNanos) {
    return mayLeave(flight)
        && (context.cuts().progress(stream.id()).length() == flight.lengthAtSend
            || othersMayBeQuick(flight, stream, waitedNanos));
  }

  /**
   * Nothing overtakes the batch of a client that waits for each reply. So an earlier one speaks for
   * the other streams, and if there is none and none is on its way, only a try can tell.
   */
  private boolean othersMayBeQuick(Flight flight, StreamInfo stream, long waitedNanos) {
    return (lastCommits.get(flight.batch.flow()) instanceof Commit last
            && context.map().failApart(last.writer, stream.writer()))
        ? 4 * last.tookNanos < waitedNanos
        : flights.stream()
            .allMatch(other ->
                other.stream == null
                    || !context.map().failApart(other.stream.writer(), stream.writer()));
  }
}
