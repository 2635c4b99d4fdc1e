package io.gridfold.intake.stream;

import io.gridfold.admission.WriteMemory;
import io.gridfold.env.NodeId;
import io.gridfold.intake.IntakeMessage.Append;
import io.gridfold.intake.IntakeMessage.AskCredit;
import io.gridfold.intake.IntakeMessage.ChunkStored;
import io.gridfold.intake.IntakeMessage.CreditReply;
import io.gridfold.intake.IntakeMessage.Progress;
import io.gridfold.intake.IntakeMessage.Withdraw;
import io.gridfold.intake.stream.WriterReplies.Sender;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.cut.ChunkRef;
import io.gridfold.ledger.cut.CutLog;
import io.gridfold.ledger.map.StreamInfo;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a writer for each open stream that the map gives this node. Registering closes the streams
 * of earlier starts, so a writer always begins at chunk 0. Owned by the main loop.
 */
public final class StreamWriters {
  private final Context context;
  private final WriteMemory memory;
  private final Map<Integer, StreamWriter> writers = new TreeMap<>();
  private final WriterReplies replies;
  private long seenCut;
  private @Nullable NodeId seenLeader;

  public StreamWriters(Context context, WriteMemory memory) {
    this.memory = memory;
    this.context = context;
    replies = new WriterReplies(context);
    context.view().onAdvance(this::advance);
  }

  public void onAppend(NodeId gateway, Append append) {
    var sender = new Sender(gateway, append.batch(), append.stream());
    withWriter(
        sender, writer -> writer.append(sender, append), () -> replies.refuse(sender, false));
  }

  public void onAskCredit(NodeId gateway, AskCredit ask) {
    var sender = new Sender(gateway, ask.batch(), ask.stream());
    withWriter(
        sender,
        writer -> writer.onAskCredit(sender, ask),
        () -> replies.tell(sender, CreditReply.Kind.DENIED, false));
  }

  public void onWithdraw(NodeId gateway, Withdraw withdraw) {
    if (writers.get(withdraw.stream()) instanceof StreamWriter writer) {
      writer.credits.withdraw(
          new Sender(gateway, withdraw.batch(), withdraw.stream()), withdraw.flow());
    }
  }

  public void onProgress(NodeId from, Progress progress) {
    if (writers.get(progress.ask().stream()) instanceof StreamWriter writer) {
      writer.credits.onProgress(from, progress);
    }
  }

  /** Turns the batch away unless this node writes that stream. */
  private void withWriter(Sender sender, Consumer<StreamWriter> then, Runnable turnAway) {
    if (replies.repeat(sender)) {
      return;
    }
    StreamInfo stream = context.map().stream(sender.stream());
    if (stream != null
        && stream.open()
        && stream.writer().equals(context.self())
        && context.view().isRegistered()) {
      then.accept(
          writers.computeIfAbsent(
              stream.id(), _ -> new StreamWriter(context, stream, memory, replies)));
    } else {
      turnAway.run();
    }
  }

  public void onStored(NodeId replica, ChunkStored stored) {
    StreamWriter writer = writers.get(stored.key().stream());
    if (writer != null) {
      writer.onStored(replica, stored.key().index());
    }
  }

  private void advance() {
    if (!writers.isEmpty()) {
      settle();
    }
    seenCut = context.view().cut();
    if (!Objects.equals(seenLeader, context.view().leader())) {
      seenLeader = context.view().leader();
      writers.values().forEach(writer -> writer.report(true));
    }
  }

  private void settle() {
    writers.forEach(
        (stream, writer) -> writer.settleBelow(context.cuts().progress(stream).trimmed(), 0));
    for (CutLog.Cut cut : context.cuts().after(seenCut)) {
      for (ChunkRef chunk : cut.chunks()) {
        StreamWriter writer = writers.get(chunk.key().stream());
        if (writer != null) {
          writer.settleBelow(chunk.key().index() + 1, cut.number());
        }
      }
    }
    writers
        .entrySet()
        .removeIf(entry -> {
          boolean open = context.map().isOpen(entry.getKey());
          if (!open) {
            if (seenCut < context.view().trim()) {
              // A snapshot skipped cuts, and the map forgets a closed stream once they are trimmed.
              entry.getValue().settleBelow(Long.MAX_VALUE, 0);
            }
            entry.getValue().close();
          }
          return !open;
        });
  }
}
