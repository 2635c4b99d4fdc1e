package io.gridfold.peer;

import io.gridfold.env.Loop;
import io.gridfold.env.Message;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Calls whose replies are pages of rows or files, which come one after another at the link's pace.
 * Such a call gives up when nothing moves, not after a fixed time: a reply to an earlier call
 * starts its wait afresh, and it waits twice as long as the peer's pages have lately taken. Replies
 * that come too late teach that time too. Owned by the main loop.
 */
public final class BulkCalls {
  /** The wait on a quick link, and for a peer that does not answer probes. */
  public static final long LEAST_NANOS = Tuning.SECONDS;

  private static final long MOST_NANOS = 30 * Tuning.SECONDS;
  private static final long LONGEST_QUEUE_NANOS = 4 * MOST_NANOS;

  /**
   * So many time-outs in a row are put down to lost messages. Each further one doubles the wait.
   */
  private static final int QUICK_TRIES = 3;

  private static final class Call {
    /** Null once it has given up. */
    @Nullable Runnable giveUp;

    long sinceNanos;
  }

  private static final class Source {
    /** In the order of sending, with those that have given up but may yet be answered. */
    final List<Call> calls = new ArrayList<>();

    long pageNanos;
    long timedAtNanos;
    int timeOuts;

    long waitNanos() {
      long leastNanos = LEAST_NANOS << Math.clamp(timeOuts - QUICK_TRIES, 0, 5);
      return Math.min(Math.max(2 * pageNanos, leastNanos), MOST_NANOS);
    }
  }

  private final Loop loop;
  private final Peers peers;
  private final Peers.GiveUp patience;
  private final Map<NodeId, Source> sources = new LinkedHashMap<>();
  private final Pacer sweeper;

  public BulkCalls(Loop loop, Peers peers) {
    this(loop, peers, Peers.GiveUp.AT_TIMEOUT);
  }

  /** Calls that any of several peers can answer may also give up as soon as theirs is silent. */
  public BulkCalls(Loop loop, Peers peers, Peers.GiveUp patience) {
    this.patience = patience;
    this.loop = loop;
    this.peers = peers;
    sweeper = new Pacer(loop, () -> Peers.PROBE_AFTER_NANOS, this::sweep);
  }

  /** Sends a request, and gives its reply, or null once it gives up. */
  public <R extends Reply> void call(
      NodeId to, LongFunction<Message> request, Class<R> replyType, Consumer<@Nullable R> done) {
    Source source = sources.computeIfAbsent(to, _ -> new Source());
    var call = new Call();
    call.giveUp = () -> done.accept(null);
    call.sinceNanos = loop.nanoTime();
    source.calls.add(call);
    sweeper.later();
    peers.call(
        to,
        request,
        replyType,
        LONGEST_QUEUE_NANOS,
        Peers.GiveUp.AT_TIMEOUT,
        reply -> {
          end(source, call, reply != null);
          if (call.giveUp != null) {
            done.accept(reply);
          }
        });
  }

  private void end(Source source, Call call, boolean answered) {
    int place = source.calls.indexOf(call);
    if (place < 0) {
      return;
    }
    source.calls.remove(place);
    long now = loop.nanoTime();
    if (answered) {
      source.timeOuts = 0;
      if (now - call.sinceNanos > source.pageNanos || now - source.timedAtNanos > MOST_NANOS) {
        source.pageNanos = now - call.sinceNanos;
        source.timedAtNanos = now;
      }
      source.calls.subList(place, source.calls.size()).forEach(later -> later.sinceNanos = now);
    }
  }

  private void sweep() {
    var failed = new ArrayList<Runnable>();
    sources.forEach((node, source) -> sweep(node, source, failed));
    failed.forEach(Runnable::run);
  }

  private void sweep(NodeId node, Source source, List<Runnable> failed) {
    long now = loop.nanoTime();
    boolean hasty = patience == Peers.GiveUp.WHEN_SILENT;
    long probeNanos = hasty ? Peers.PROBE_AFTER_NANOS : LEAST_NANOS / 2;
    boolean silent = hasty ? peers.isSilent(node) : peers.silentNanos(node) > probeNanos;
    long waitNanos = !silent ? source.waitNanos() : hasty ? probeNanos : LEAST_NANOS;
    boolean timedOut = false;
    for (Call call : source.calls) {
      if (!(call.giveUp instanceof Runnable giveUp)) {
        continue;
      }
      sweeper.later();
      if (now - call.sinceNanos > waitNanos) {
        failed.add(giveUp);
        call.giveUp = null;
        timedOut = true;
      } else if (now - call.sinceNanos > probeNanos) {
        peers.probe(node);
      }
    }
    if (timedOut) {
      source.timeOuts = silent ? 0 : source.timeOuts + 1;
    }
    // A late reply from a peer that was silent says nothing about its link.
    source.calls.removeIf(call -> silent && call.giveUp == null);
  }
}
