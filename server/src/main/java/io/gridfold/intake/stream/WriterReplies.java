package io.gridfold.intake.stream;

import io.gridfold.env.FadingMean;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.intake.IntakeMessage.Appended;
import io.gridfold.intake.IntakeMessage.CreditReply;
import io.gridfold.ledger.Context;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Tells gateways what became of their batches, and remembers that for longer than a request lasts.
 * So a batch that comes again gets the same reply, and is not stored twice. One that it has refused
 * stays out for good, since its clients may have been told that nothing was stored. Owned by the
 * main loop.
 */
final class WriterReplies {
  private static final long MEMORY_NANOS = Tuning.REQUEST_NANOS + Tuning.SECONDS;

  /** One copy of a batch. */
  record Sender(NodeId gateway, long batch, int stream) {
    /**
     * A gateway's ids rise from a random one, so this stands for some hours of one of its starts.
     */
    private Sender series() {
      return new Sender(gateway, batch >>> Integer.SIZE, stream);
    }
  }

  private record Sent(Appended reply, long atNanos) {}

  private final Context context;
  private final LinkedHashMap<Sender, Sent> sent = new LinkedHashMap<>();

  /**
   * For each series, the last refused batch that has left {@link #sent}. No client waits for an
   * earlier one.
   */
  private final Map<Sender, Long> refusedThrough = new HashMap<>();

  private final FadingMean waitNanos = new FadingMean(2.0 * Tuning.SECONDS);
  private long sampledAtNanos;

  WriterReplies(Context context) {
    this.context = context;
    sampledAtNanos = context.nowNanos();
  }

  /** Gives the cut that added the batch, or 0 if one did but is no longer known. */
  void added(Sender sender, long cut, boolean overloaded) {
    send(sender, new Appended(sender.batch, sender.stream, cut, 0, overloaded, usualWaitNanos()));
  }

  /** Promises that no cut has added this copy, or ever will. */
  void refuse(Sender sender, boolean overloaded) {
    send(
        sender,
        new Appended(
            sender.batch,
            sender.stream,
            0,
            context.view().incarnation(),
            overloaded,
            usualWaitNanos()));
  }

  void tell(Sender sender, CreditReply.Kind kind, boolean overloaded) {
    context.send(sender.gateway, new CreditReply(sender.batch, sender.stream, kind, overloaded));
  }

  /** Sends the batch's reply again, and says whether it had one or is too old for any. */
  boolean repeat(Sender sender) {
    Sent before = sent.get(sender);
    if (before != null) {
      context.send(sender.gateway, before.reply);
    }
    return before != null
        || (refusedThrough.get(sender.series()) instanceof Long last && sender.batch <= last);
  }

  private long usualWaitNanos() {
    long now = context.nowNanos();
    waitNanos.add(
        (double) context.env().queryLoops().load().waitNanos(), (double) (now - sampledAtNanos));
    sampledAtNanos = now;
    return (long) waitNanos.get();
  }

  private void send(Sender sender, Appended reply) {
    long now = context.nowNanos();
    while (!sent.isEmpty() && now - sent.firstEntry().getValue().atNanos > MEMORY_NANOS) {
      var oldest = sent.pollFirstEntry();
      if (oldest.getValue().reply.refusedBy() > 0) {
        keepOut(oldest.getKey());
      }
    }
    sent.put(sender, new Sent(reply, now));
    context.send(sender.gateway, reply);
  }

  private void keepOut(Sender refused) {
    if (!refusedThrough.containsKey(refused.series())) {
      int nextStream = context.map().header().nextIds().stream();
      refusedThrough
          .keySet()
          .removeIf(one -> one.stream < nextStream && !context.map().isOpen(one.stream));
    }
    refusedThrough.merge(refused.series(), refused.batch, Math::max);
  }
}
