package io.gridfold.intake.gateway;

import io.gridfold.admission.Flow;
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
import io.gridfold.ledger.map.StreamInfo;
import io.gridfold.peer.Retry;
import io.gridfold.peer.Retry.Verdict;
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
 * Hands batches to random prefixes until one commits them, by the {@link Retry} rule. A batch that
 * a slow prefix commits after all does no harm, because a dataset is a set. In trouble it asks for
 * credit before it sends any rows, so that a thousand gateways cannot fill a writer's network with
 * batches that it turns away. Owned by the main loop.
 */
final class Dispatcher {
  private static final Backoff SWEEP = new Backoff(20 * Tuning.MILLIS, 100 * Tuning.MILLIS);
  private static final long PROBE_NANOS = 50 * Tuning.MILLIS;

  /** Longer than a pause of the collector, since a batch that is sent twice is stored twice. */
  private static final long LULL_NANOS = 100 * Tuning.MILLIS;

  private static final long REMINDER_NANOS = 700 * Tuning.MILLIS;

  /** With less, batches leave streams that are no worse than the rest when all are slow. */
  private static final int TIMES_USUAL = 4;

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

    /** Whether the write's flow is overloaded, and it has waited too long for that. */
    boolean hasWaitedTooLong(Write write);
  }

  /** A flow's last batch that was committed. */
  private record Commit(NodeId writer, long sentAtNanos, long tookNanos) {}

  /** Where a batch stands with its present writer. */
  private enum State {
    /** It has none: it was turned away, or no stream is open. */
    RESTING,
    /** The writer has been asked for credit, and has not been sent the rows. */
    ASKING,
    SENT,
    /** The rows were sent long ago, and the writer has been asked whether it has them. */
    REMINDED,
    /** The writer has answered that it has them, and waits for the tiles. */
    HELD,
    /**
     * Its copies are being withdrawn, since it could no longer be stored in time. This is final.
     */
    RECALLED
  }

  private static final class Flight {
    final Batch batch;
    final Retry retry;
    final Deliveries deliveries = new Deliveries();

    /** One for each prefix that it was given. The last is the present one. */
    final List<Long> ids = new ArrayList<>();

    /** The streams that have been sent its rows, by those ids. */
    final Map<Long, StreamInfo> holders = new LinkedHashMap<>();

    State state = State.RESTING;

    /** The last that it was given. */
    @Nullable StreamInfo stream;

    long restNanos;

    Flight(Batch batch, Retry retry) {
      this.batch = batch;
      this.retry = retry;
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
            () ->
                context.feed().isDozing()
                    ? LULL_NANOS
                    : SWEEP.nanosAfter(context.nowNanos() - dispatchedAtNanos),
            this::sweep);
    context.peers().onDisconnected(this::sweep);
  }

  void dispatch(Batch batch) {
    var flight = new Flight(batch, new Retry(context.peers(), context.nowNanos()));
    if (flights.isEmpty()) {
      pace.onFirstBatch();
    }
    flights.add(flight);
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
    if ((flight.state != State.ASKING
            && flight.state != State.REMINDED
            && flight.state != State.HELD)
        || flight.ids.getLast() != reply.batch()
        || !(flight.stream instanceof StreamInfo stream)) {
      return;
    }
    switch (reply.kind()) {
      case GRANTED -> sendRows(flight, stream);
      case HELD -> flight.state = flight.state == State.ASKING ? State.ASKING : State.HELD;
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
    boolean present = flight.state != State.RESTING && flight.ids.getLast() == appended.batch();
    listener.onLoad(flight.batch.flow(), appended.overloaded());
    prefixes(flight).onWait(appended.stream(), appended.waitNanos());
    flight.holders.remove(appended.batch());
    flight.deliveries.onRefused(appended, context.nowNanos());
    if (cut > 0 && flight.deliveries.isFinal(cut)) {
      forget(flight);
      if (present) {
        Retry retry = flight.retry;
        lastCommits.put(
            flight.batch.flow(), new Commit(writer, retry.sentAtNanos(), retry.waitedNanos()));
        prefixes(flight).onPrompt(appended.stream(), retry.sentAtNanos());
      }
      long earliestCut = flight.deliveries.earliestCut(appended.batch(), cut);
      context
          .freshness()
          .reach(cut, writer, () -> listener.onCommitted(flight.batch, cut, earliestCut));
    } else if (flight.state == State.RECALLED) {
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
   * would then have given up or be left in doubt, so they had better hear that nothing was stored.
   */
  private boolean isOutOfTime(Flight flight, long commitNanos) {
    long atNanos = context.nowNanos() + commitNanos + 2 * LULL_NANOS;
    List<Write> writes = flight.batch.writes();
    return writes.stream().allMatch(listener::hasWaitedTooLong)
        || (context.nowNanos() - fullUntilNanos < 0
            && pace.isMoving()
            && writes.stream().allMatch(write -> atNanos - write.deadlineNanos() > 0));
  }

  private void rest(Flight flight, int stream) {
    flight.state = State.RESTING;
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
    if (flight.batch.writes().stream().anyMatch(write -> write.isOutdated(commands))
        || flight.batch.erased().isOutdated(context.map())) {
      forget(flight);
      listener.onOutdated(flight.batch, flight.deliveries.earliestCut(NO_ID, Long.MAX_VALUE));
      return null;
    }
    if (!context.map().header().pressure().isEmpty()) {
      flight.state = State.RESTING;
      denyIfNowhere(flight);
      return null;
    }
    StreamInfo stream = prefixes(flight).choose(flight.stream, suspect(), queuedBytes(flight));
    flight.stream = stream;
    flight.state = stream == null ? State.RESTING : State.ASKING;
    if (stream != null) {
      flight.retry.onSent(stream.writer());
      flight.ids.add(context.peers().newId());
      byId.put(flight.ids.getLast(), flight);
    }
    return stream;
  }

  /** What this gateway has of the batch's flow at each stream, while its batches are slow. */
  private Map<Integer, Long> queuedBytes(Flight flight) {
    Flow flow = flight.batch.flow();
    if (!(lastCommits.get(flow) instanceof Commit last) || last.tookNanos < LULL_NANOS) {
      return Map.of();
    }
    var bytes = new HashMap<Integer, Long>();
    for (Flight other : flights) {
      if (other.stream instanceof StreamInfo stream && other.batch.flow().equals(flow)) {
        bytes.merge(stream.id(), (long) other.batch.requests().bytes(), Long::sum);
      }
    }
    return bytes;
  }

  /**
   * The leader, while batches are late though no writer is full. If its machine is the slow one,
   * every stream is slow and none stands out, but only its own would take longer than a write may.
   */
  private @Nullable NodeId suspect() {
    long now = context.nowNanos();
    return now - waryUntilNanos < 0 && now - fullUntilNanos >= 0 ? context.view().leader() : null;
  }

  private PrefixChooser prefixes(Flight flight) {
    return choosers.computeIfAbsent(
        flight.batch.flow().urgency(), urgency -> new PrefixChooser(context, urgency));
  }

  private void reassign(Flight flight) {
    if (assign(flight) instanceof StreamInfo stream) {
      askCredit(flight, stream);
    }
  }

  private void askCredit(Flight flight, StreamInfo stream) {
    context.send(
        stream.writer(), new AskCredit(flight.ids.getLast(), stream.id(), flight.batch.flow()));
  }

  private void sendRows(Flight flight, StreamInfo stream) {
    flight.state = State.SENT;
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
    if (flights.isEmpty()) {
      sweeper.callOff();
    }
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
      if (flight.state == State.RECALLED || isOutOfTime(flight, commitNanos)) {
        recall(flight);
      } else if (flight.state != State.RESTING && flight.stream instanceof StreamInfo stream) {
        look(flight, stream);
      } else if (flight.retry.waitedNanos() >= flight.restNanos) {
        reassign(flight);
      }
      sweeper.later();
    }
  }

  /** Twice the last commit's time. One that an election held up must not count in full. */
  private long probeNanos(Flight flight) {
    long mostNanos = PROBE_NANOS + 2 * context.view().cutGapNanos();
    return lastCommits.get(flight.batch.flow()) instanceof Commit last
        ? Math.min(2 * last.tookNanos, mostNanos)
        : mostNanos;
  }

  private void recall(Flight flight) {
    if (flight.state != State.RECALLED) {
      flight.state = State.RECALLED;
      withdraw(flight);
      denyIfNowhere(flight);
    }
  }

  /** Leaves a batch with its writer, or sends it to the next. */
  private void look(Flight flight, StreamInfo stream) {
    Retry retry = flight.retry;
    long slownessNanos = flight.batch.requests().slownessNanos();
    long probeNanos = probeNanos(flight);
    long lateNanos = LULL_NANOS + slownessNanos + patienceNanos(flight);
    // The reply for a stream's last chunk may come after the news that it has closed.
    Verdict verdict =
        !context.map().isOpen(stream.id()) && retry.waitedNanos() >= probeNanos
            ? Verdict.LOST
            : retry.judge(probeNanos, lateNanos, slownessNanos);
    if (retry.take(verdict)) {
      if (verdict == Verdict.LATE) {
        prefixes(flight).onSlow(stream);
      }
      reassign(flight);
    } else if (retry.takeReminder(REMINDER_NANOS + 2 * slownessNanos)) {
      waryUntilNanos = context.nowNanos() + WARY_NANOS;
      if (flight.state == State.ASKING) {
        // Its rows have not gone there, so asking elsewhere costs no more than asking again.
        prefixes(flight).onSlow(stream);
        reassign(flight);
      } else {
        flight.state = flight.state == State.HELD ? State.HELD : State.REMINDED;
        askCredit(flight, stream);
      }
    }
  }

  /**
   * A batch is later than usual once one that left well after it has been committed on another
   * machine. If none has, all writers may be stalled, as in an election. Or else the client waits
   * for each reply, and only a try can tell. So it is also late when its second attempt is owed,
   * unless it waits for the tiles, which it would do anywhere.
   */
  private long patienceNanos(Flight flight) {
    long mostNanos =
        flight.state == State.HELD ? Tuning.REQUEST_NANOS : Retry.OWED_AFTER_NANOS - LULL_NANOS;
    if (!(lastCommits.get(flight.batch.flow()) instanceof Commit last
        && context.map().failApart(last.writer, flight.retry.node()))) {
      return mostNanos;
    }
    long overtakenNanos = context.nowNanos() - last.sentAtNanos + 2 * last.tookNanos;
    long lateNanos = TIMES_USUAL * last.tookNanos;
    if (lateNanos < Tuning.REQUEST_NANOS) {
      // If it leaves at all, it does so while the next writer has twice the usual time.
      lateNanos = Math.min(lateNanos, Tuning.REQUEST_NANOS - 2 * last.tookNanos);
    }
    return Math.min(overtakenNanos, Math.max(lateNanos, mostNanos));
  }
}
