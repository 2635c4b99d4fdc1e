package io.gridfold.intake;

import io.gridfold.env.NodeId;
import io.gridfold.intake.IntakeMessage.Append;
import io.gridfold.intake.IntakeMessage.Appended;
import io.gridfold.intake.IntakeMessage.AskRoom;
import io.gridfold.intake.IntakeMessage.ChunkStored;
import io.gridfold.ledger.ChunkRef;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.CutLog;
import io.gridfold.ledger.StreamInfo;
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
  private final Map<Integer, StreamWriter> writers = new TreeMap<>();
  private long seenCut;
  private @Nullable NodeId seenLeader;

  public StreamWriters(Context context) {
    this.context = context;
    context.view().onAdvance(this::advance);
  }

  public void onAppend(NodeId gateway, Append append) {
    withWriter(gateway, append.batch(), append.stream(), writer -> writer.append(gateway, append));
  }

  public void onAskRoom(NodeId gateway, AskRoom ask) {
    withWriter(gateway, ask.batch(), ask.stream(), writer -> writer.onAskRoom(gateway, ask));
  }

  /** Turns the batch away unless this node writes that stream. */
  private void withWriter(NodeId gateway, long batch, int streamId, Consumer<StreamWriter> then) {
    StreamInfo stream = context.map().stream(streamId);
    if (stream != null
        && stream.open()
        && stream.writer().equals(context.self())
        && context.view().isRegistered()) {
      then.accept(writers.computeIfAbsent(streamId, _ -> new StreamWriter(context, stream)));
    } else {
      context.send(gateway, new Appended(batch, streamId, 0));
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
            entry.getValue().close();
          }
          return !open;
        });
  }
}
