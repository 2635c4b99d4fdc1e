package io.gridfold.intake.gateway;

import io.gridfold.api.Refusal;
import io.gridfold.env.HeapShare;
import io.gridfold.env.MemoryAccount;
import io.gridfold.env.NodeId;
import io.gridfold.env.Tuning;
import io.gridfold.intake.IntakeMessage.AskWriteLimit;
import io.gridfold.intake.IntakeMessage.WriteLimit;
import io.gridfold.ledger.Context;
import io.gridfold.ledger.map.NodeInfo;
import io.gridfold.peer.Peers;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps a write within what the smallest node takes. It travels as one message, and any node may
 * have to hold that. The nodes are asked only when a large write comes, and one that does not
 * answer keeps the limit that it last gave. If it has given none, the memory that it registered
 * with decides. Owned by the main loop.
 */
final class WriteLimits {
  /** Any node takes this much. */
  private static final long SAFE_BYTES = 4 << 20;

  private static final long FRESH_NANOS = 5 * Tuning.SECONDS;
  private static final long ANSWER_NANOS = 500 * Tuning.MILLIS;

  private final Context context;
  private final long ownBytes;

  private final Map<NodeId, Long> given = new LinkedHashMap<>();

  private final List<Runnable> waiting = new ArrayList<>();
  private long staleAtNanos;
  private int unanswered;

  WriteLimits(Context context) {
    this.context = context;
    ownBytes = context.tuning().bytesFor(HeapShare.WRITE_QUEUES);
    staleAtNanos = context.nowNanos();
  }

  void onAsk(NodeId from, AskWriteLimit ask) {
    context.send(from, new WriteLimit(ask.call(), ownBytes));
  }

  /** Runs the write, or refuses it if it is too large. */
  void check(Rows rows, Consumer<Refusal> refuse, Runnable write) {
    if (rows.heapBytes() <= SAFE_BYTES) {
      write.run();
      return;
    }
    if (unanswered == 0 && context.nowNanos() - staleAtNanos >= 0) {
      staleAtNanos = context.nowNanos() + FRESH_NANOS;
      context.map().nodes().stream().filter(NodeInfo::isUp).map(NodeInfo::id).forEach(this::ask);
    }
    if (unanswered > 0) {
      waiting.add(() -> decide(rows, refuse, write));
    } else {
      decide(rows, refuse, write);
    }
  }

  private void ask(NodeId node) {
    unanswered++;
    context
        .peers()
        .call(
            node,
            AskWriteLimit::new,
            WriteLimit.class,
            ANSWER_NANOS,
            Peers.GiveUp.AT_TIMEOUT,
            limit -> {
              if (limit != null) {
                given.put(node, limit.bytes());
              }
              if (--unanswered == 0) {
                var due = List.copyOf(waiting);
                waiting.clear();
                due.forEach(Runnable::run);
              }
            });
  }

  private boolean hasLeft(NodeId node) {
    return !(context.map().node(node) instanceof NodeInfo info)
        || info.health() == NodeInfo.Health.GIVEN_UP
        || (info.draining() && !info.isUp());
  }

  private long limitOf(NodeInfo node) {
    if (given.get(node.id()) instanceof Long bytes) {
      return bytes;
    }
    return node.share() instanceof NodeInfo.MachineShare share
        ? HeapShare.WRITE_QUEUES.of(new MemoryAccount(share.memoryMib()).memoryBytes())
        : Long.MAX_VALUE;
  }

  private void decide(Rows rows, Consumer<Refusal> refuse, Runnable write) {
    given.keySet().removeIf(this::hasLeft);
    var least =
        context.map().nodes().stream()
            .filter(node -> !hasLeft(node.id()))
            .map(node -> Map.entry(node.id(), limitOf(node)))
            .filter(limit -> limit.getValue() < ownBytes)
            .min(Map.Entry.comparingByValue())
            .orElse(null);
    if (least == null || rows.heapBytes() <= least.getValue()) {
      write.run();
      return;
    }
    refuse.accept(
        new Refusal(
            Refusal.Reason.TOO_LARGE,
            "the memory of the smallest node, "
                + least.getKey()
                + ", takes "
                + least.getValue()
                + " bytes of rows in one request, at 28 bytes a row plus its sensor, which is "
                + rows.size() * least.getValue() / rows.heapBytes()
                + " rows like these; send it in parts, or raise that node's --memory"));
  }
}
