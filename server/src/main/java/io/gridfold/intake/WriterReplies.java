package io.gridfold.intake;

import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.intake.IntakeMessage.Appended;
import io.gridfold.intake.IntakeMessage.CreditReply;
import io.gridfold.ledger.Context;
import java.util.LinkedHashMap;

/**
 * Tells gateways what became of their batches, and remembers that for longer than a request lasts.
 * So a batch that comes again gets the same reply, and is not stored twice. Owned by the main loop.
 */
final class WriterReplies {
  private static final long MEMORY_NANOS = Tuning.REQUEST_NANOS + Tuning.SECONDS;

  /** One copy of a batch. */
  record Sender(NodeId gateway, long batch, int stream) {}

  private record Sent(Appended reply, long atNanos) {}

  private final Context context;
  private final LinkedHashMap<Sender, Sent> sent = new LinkedHashMap<>();

  WriterReplies(Context context) {
    this.context = context;
  }

  /** Gives the cut that added the batch, or 0 if one did but is no longer known. */
  void added(Sender sender, long cut, boolean overloaded) {
    send(sender, new Appended(sender.batch, sender.stream, cut, 0, overloaded));
  }

  /** Promises that no cut has added this copy, or ever will. */
  void refuse(Sender sender, boolean overloaded) {
    send(
        sender,
        new Appended(sender.batch, sender.stream, 0, context.view().incarnation(), overloaded));
  }

  void tell(Sender sender, CreditReply.Kind kind, boolean overloaded) {
    context.send(sender.gateway, new CreditReply(sender.batch, sender.stream, kind, overloaded));
  }

  /** Sends the batch's reply again, and says whether it had one. */
  boolean repeat(Sender sender) {
    Sent before = sent.get(sender);
    if (before != null) {
      context.send(sender.gateway, before.reply);
    }
    return before != null;
  }

  private void send(Sender sender, Appended reply) {
    long now = context.nowNanos();
    while (!sent.isEmpty() && now - sent.firstEntry().getValue().atNanos > MEMORY_NANOS) {
      sent.pollFirstEntry();
    }
    sent.put(sender, new Sent(reply, now));
    context.send(sender.gateway, reply);
  }
}
