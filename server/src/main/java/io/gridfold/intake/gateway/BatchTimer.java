package io.gridfold.intake.gateway;

import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.ledger.Beat;
import io.gridfold.ledger.Context;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Says when a gateway makes its batches. A cut costs messages, syncs and wake-ups whatever its
 * size, so writes that overlap wait for the next beat. Every gateway takes that from its wall
 * clock, so all send together; clocks that differ only cost more cuts.
 *
 * <p>Waiting gains nothing once every client is waiting too. So while no write comes before the
 * last batch is answered, the next batch goes as soon as it has as many writes. Owned by the main
 * loop.
 */
final class BatchTimer {
  /** One overlap by chance starts no beat, and a few batches without one do not end it. */
  private static final int OVERLAP_LOAD = 2;

  private static final int MOST_LOAD = 4 * OVERLAP_LOAD;

  /** Makes batches of all the writes that wait. */
  interface Batcher {
    void makeBatches(boolean onBeat);
  }

  private final Context context;
  private final Batcher batcher;
  private final Pacer prompt;
  private final Pacer beat;
  private Future<?> lastWaiting = CompletableFuture.completedFuture(null);
  private Future<?> lastSent = lastWaiting;
  private int waitingWrites;
  private int sentWrites;
  private long sentAtNanos;
  private long sentAtCut;

  /** Whether other gateways' writes were committed while the last batch was on its way. */
  private boolean metOthers;

  /**
   * Falls with each batch. It rises with each write that comes before the last batch is answered,
   * or within a beat of one that overlapped with another gateway's.
   */
  private int load;

  BatchTimer(Context context, Batcher batcher) {
    this.context = context;
    this.batcher = batcher;
    sentAtNanos = context.nowNanos();
    prompt =
        new Pacer(
            context.loop(),
            () -> Math.min(context.view().cutGapNanos() / 3, 5 * Tuning.MILLIS),
            () -> send(false));
    beat = new Pacer(context.loop(), this::nanosUntilBeat, () -> send(true));
  }

  /** Takes the answer to a write that has begun to wait. */
  void onWrite(Future<?> answer) {
    if (!lastSent.isDone() || (metOthers && context.nowNanos() - sentAtNanos < Beat.LOADED_NANOS)) {
      load = Math.min(MOST_LOAD, load + OVERLAP_LOAD);
    } else if (waitingWrites == 0 && context.nowNanos() - sentAtNanos > 3 * Beat.LOADED_NANOS) {
      load = 0;
      sentWrites = 0;
    }
    lastWaiting = answer;
    waitingWrites++;

    // A large cluster's cuts are a beat apart as it is.
    if ((load > OVERLAP_LOAD || waitingWrites < sentWrites)
        && context.view().cutGapNanos() < Beat.LOADED_NANOS) {
      beat.later();
    } else {
      prompt.soon();
    }
  }

  /** Takes the cut that has added a batch. */
  void onCommitted(long cut) {
    int chunks =
        context.cuts().after(sentAtCut).stream()
            .takeWhile(since -> since.number() <= cut)
            .mapToInt(since -> since.chunks().size())
            .sum();
    metOthers = chunks > sentWrites;
  }

  @SuppressWarnings("JavaInstantGetSecondsGetNano")
  private long nanosUntilBeat() {
    return Beat.LOADED_NANOS - context.env().wallClock().instant().getNano() % Beat.LOADED_NANOS;
  }

  private void send(boolean onBeat) {
    if (waitingWrites > 0) {
      load = Math.max(0, load - 1);
      lastSent = lastWaiting;
      sentWrites = waitingWrites;
      sentAtNanos = context.nowNanos();
      sentAtCut = context.view().cut();
      waitingWrites = 0;
      batcher.makeBatches(onBeat);
    }
  }
}
