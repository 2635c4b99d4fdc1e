package io.gridfold.intake.gateway;

import io.gridfold.admission.Flow.Urgency;
import io.gridfold.env.Backoff;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.StreamInfo;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Draws an open stream at random, passing over silent and slow ones. A slow one gets a single batch
 * now and then, until it commits a few in a row in time. One whose node is short of cores is drawn
 * less often, which relieves that node at once and copies nothing. Owned by the main loop.
 */
final class PrefixChooser {
  private static final Backoff TRY_AGAIN = new Backoff(Tuning.SECONDS, 10 * Tuning.SECONDS);

  /** A writer that stalls again and again is prompt with a batch that comes as a stall ends. */
  private static final int PROMPT_IN_A_ROW = 3;

  /** A writer is busier than another if its searches wait so many times as long, past the noise. */
  private static final double BUSIER = 1.4;

  private static final long NOISE_NANOS = Tuning.MILLIS / 2;

  /** One batch in so many stays with a busy writer, whose replies then say when it has room. */
  private static final int STAYING = 20;

  private static final class Slow {
    final long sinceNanos;
    long restsUntilNanos;
    int prompt;

    Slow(long nowNanos) {
      sinceNanos = nowNanos;
      rest(nowNanos);
    }

    /** Each rest is as long as all before it, since a try delays a whole beat's writes. */
    void rest(long nowNanos) {
      restsUntilNanos = nowNanos + TRY_AGAIN.nanosAfter(3 * (nowNanos - sinceNanos));
    }
  }

  private final Context context;
  private final Map<Integer, Slow> slow = new HashMap<>();
  private final Map<Integer, Long> waitNanos = new HashMap<>();

  /**
   * Old rows may have only each writer's least credit, as while a tile is copied. Random draws
   * would use up one writer's and leave the others'.
   */
  private final boolean inTurn;

  private int turn = -1;
  private List<StreamInfo> open = List.of();
  private long listedAtCut;

  PrefixChooser(Context context, Urgency urgency) {
    this.context = context;
    inTurn = !urgency.isRecent();
  }

  /** Takes how long searches wait for a core on the node of the stream's writer. */
  void onWait(int stream, long nanos) {
    waitNanos.put(stream, nanos);
  }

  void onSlow(StreamInfo stream) {
    slow.computeIfAbsent(stream.id(), _ -> new Slow(context.nowNanos())).prompt = 0;
  }

  /** Takes a commit that no other stream had overtaken. */
  void onPrompt(int stream, long sentAtNanos) {
    if (slow.get(stream) instanceof Slow was && sentAtNanos - was.sinceNanos > 0) {
      was.restsUntilNanos = context.nowNanos();
      if (++was.prompt == PROMPT_IN_A_ROW) {
        slow.remove(stream);
      }
    }
  }

  /**
   * Null if no stream is open. A batch that has {@code left} a stream has no time for a second slow
   * one, so it avoids that one's machine. A {@code suspect}'s machine comes after the other sound
   * ones. Of two draws it takes the stream with the shorter queue, or one writer would be idle
   * while batches ran out of time at another.
   */
  @Nullable StreamInfo choose(
      @Nullable StreamInfo left, @Nullable NodeId suspect, Map<Integer, Long> queuedBytes) {
    if (listedAtCut != context.map().changedAt()) {
      listedAtCut = context.map().changedAt();
      open = context.map().openStreams().toList();
      slow.keySet().removeIf(stream -> !context.map().isOpen(stream));
      waitNanos.keySet().removeIf(stream -> !context.map().isOpen(stream));
    }
    if (open.isEmpty()) {
      return null;
    }
    StreamInfo drawn = inTurn ? takeTurn() : drawCalm();
    if (rank(drawn, left, suspect) > 0) {
      var byRank =
          open.stream()
              .collect(
                  Collectors.groupingBy(
                      stream -> rank(stream, left, suspect), TreeMap::new, Collectors.toList()));
      drawn = draw(byRank.firstEntry().getValue());
    }
    if (queuedBytes.get(drawn.id()) instanceof Long bytes
        && draw(open) instanceof StreamInfo other
        && queuedBytes.getOrDefault(other.id(), 0L) < bytes
        && rank(other, left, suspect) == 0) {
      drawn = other;
    }
    if (slow.get(drawn.id()) instanceof Slow was) {
      was.rest(context.nowNanos());
    }
    return drawn;
  }

  private StreamInfo takeTurn() {
    turn = turn < 0 ? context.env().random().nextInt(open.size()) : (turn + 1) % open.size();
    return open.get(turn);
  }

  /** Where all the writers hold every chunk, another one would spare a node little. */
  private StreamInfo drawCalm() {
    StreamInfo drawn = draw(open);
    if (open.size() > drawn.replicas().size() && context.env().random().nextInt(STAYING) > 0) {
      return calmer(calmer(drawn, draw(open)), draw(open));
    }
    return drawn;
  }

  private StreamInfo calmer(StreamInfo drawn, StreamInfo other) {
    long othersNanos = waitNanos.getOrDefault(other.id(), 0L) + NOISE_NANOS;
    return waitNanos.getOrDefault(drawn.id(), 0L) > BUSIER * othersNanos ? other : drawn;
  }

  private StreamInfo draw(List<StreamInfo> streams) {
    return streams.get(context.env().random().nextInt(streams.size()));
  }

  private int rank(StreamInfo stream, @Nullable StreamInfo left, @Nullable NodeId suspect) {
    boolean doubtful =
        (slow.get(stream.id()) instanceof Slow was && context.nowNanos() - was.restsUntilNanos < 0)
            || (left != null && !context.map().failApart(stream.writer(), left.writer()));
    boolean suspected = suspect != null && !context.map().failApart(stream.writer(), suspect);
    return context.peers().isSilent(stream.writer()) ? 3 : doubtful ? 2 : suspected ? 1 : 0;
  }
}
