package io.gridfold.intake.stream;

import io.gridfold.admission.Flow;
import io.gridfold.admission.Flow.Urgency;
import io.gridfold.admission.WriteMemory;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.env.Tuning;
import io.gridfold.intake.IntakeMessage.Append;
import io.gridfold.intake.IntakeMessage.AskCredit;
import io.gridfold.intake.IntakeMessage.CreditReply;
import io.gridfold.intake.IntakeMessage.Progress;
import io.gridfold.intake.stream.WriterReplies.Sender;
import io.gridfold.ledger.Context;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The batches that wait at one stream's writer, in a queue for each flow. It asks the tiles for
 * credit only once half of a flow's is spent, so a light load costs few messages. Owned by the main
 * loop.
 */
final class WriterCredits {
  /** A batch that may go into a chunk. */
  record Taken(Sender sender, Append append, FlowQueue.Debt debt) {}

  private final Context context;
  private final int stream;
  private final WriteMemory memory;
  private final WriterReplies replies;
  private final Runnable onReady;
  private final TileProgress progress;
  private final Map<Flow, FlowQueue> queues = new LinkedHashMap<>();
  private final Pacer asker;
  private long sweptAtNanos;

  /** {@code onReady} runs whenever there is a batch to {@link #take}. */
  WriterCredits(
      Context context, int stream, WriteMemory memory, WriterReplies replies, Runnable onReady) {
    this.context = context;
    this.stream = stream;
    this.memory = memory;
    this.replies = replies;
    this.onReady = onReady;
    sweptAtNanos = context.nowNanos();
    progress = new TileProgress(context);
    long gapNanos = Math.min(context.tuning().behindNanos(), Tuning.SECONDS) / 8;
    asker = new Pacer(context.loop(), () -> gapNanos, this::ask);
  }

  void offer(Sender sender, Append append) {
    if (context.nowNanos() - sweptAtNanos > Tuning.SECONDS) {
      sweptAtNanos = context.nowNanos();
      queues.values().removeIf(queue -> queue.isIdle() && !awaitsCopy(queue));
    }
    FlowQueue queue =
        queues.computeIfAbsent(
            append.flow(), flow -> new FlowQueue(context, flow, memory.newWriterShare()));
    if (!queue.holds(sender) && !queue.offer(sender, append)) {
      replies.refuse(sender, queue.isOverloaded());
    }
    if (queue.needsCredit()) {
      asker.soon();
    }
    if (queue.next() != null) {
      onReady.run();
    }
  }

  void onAsk(Sender sender, AskCredit ask) {
    FlowQueue queue = queues.get(ask.flow());
    CreditReply.Kind kind;
    if (queue == null || !queue.holds(sender)) {
      kind = hasRoom(ask.flow()) ? CreditReply.Kind.GRANTED : CreditReply.Kind.DENIED;
    } else if (queue.awaitsTiles()) {
      kind = CreditReply.Kind.HELD;
    } else {
      return;
    }
    replies.tell(sender, kind, queue != null && queue.isOverloaded());
  }

  /** Delayed writes have only the room that live ones leave. */
  private boolean hasRoom(Flow flow) {
    return (!(queues.get(flow) instanceof FlowQueue queue) || queue.hasRoom())
        && (flow.urgency() != Urgency.DELAYED || hasRoom(new Flow(flow.dataset(), Urgency.LIVE)));
  }

  /** Gives a batch up if it still waits. */
  void withdraw(Sender sender, Flow flow) {
    if (queues.get(flow) instanceof FlowQueue queue) {
      queue.giveUp(sender, replies);
    }
  }

  void onProgress(NodeId from, Progress reply) {
    progress.onProgress(from, reply);
    settle();
  }

  /** Takes the batches that have credit, the most urgent first, up to about a size. */
  List<Taken> take(long mostBytes) {
    var taken = new ArrayList<Taken>();
    var inTurn = new ArrayList<>(queues.entrySet());
    inTurn.sort(Comparator.comparing(entry -> entry.getKey().urgency()));
    long leftBytes = mostBytes;
    for (var entry : inTurn) {
      FlowQueue queue = entry.getValue();
      while (leftBytes > 0 && queue.next() instanceof FlowQueue.Waiting next) {
        taken.add(new Taken(next.sender(), next.append(), queue.take()));
        leftBytes -= next.append().bulkBytes();
      }
      if (queue.next() != null) {
        onReady.run();
      } else if (queue.isWaiting()) {
        asker.soon();
      }
    }
    return taken;
  }

  /** Gives up the batches that wait. */
  void close() {
    queues.values().forEach(queue -> queue.close(replies));
    queues.clear();
  }

  /** Forgetting such a queue would give its flow new credit. */
  private boolean awaitsCopy(FlowQueue queue) {
    var tiles = new BitSet();
    queue.addOwedTiles(tiles);
    return tiles.stream().anyMatch(progress::awaitsCopy);
  }

  private void settle() {
    for (FlowQueue queue : queues.values()) {
      queue.settle(progress);
      if (queue.next() != null) {
        onReady.run();
      }
    }
  }

  private void ask() {
    settle();
    var tiles = new BitSet();
    for (FlowQueue queue : queues.values()) {
      if (progress.isCutOff()) {
        queue.onCutOff();
      }
      queue.review(replies);
      if (queue.needsCredit()) {
        queue.addOwedTiles(tiles);
      }
      if (queue.isWaiting()) {
        asker.later();
      }
    }
    progress.ask(stream, tiles, queues.values().stream().anyMatch(FlowQueue::lacksCredit));
  }
}
