package io.gridfold.peer;

import io.gridfold.env.Loop;
import io.gridfold.env.NodeId;
import io.gridfold.env.Pacer;
import io.gridfold.peer.Peers.GiveUp;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The requests that await a reply, each until it gives up. Owned by the main loop. */
final class Calls {
  private record Call(
      NodeId to,
      long sentAtNanos,
      long timeoutNanos,
      GiveUp giveUp,
      Consumer<@Nullable Reply> done) {}

  private final Loop loop;
  private final Peers peers;
  private final Map<Long, Call> open = new LinkedHashMap<>();
  private final Pacer sweeper;

  Calls(Loop loop, Peers peers) {
    this.loop = loop;
    this.peers = peers;
    sweeper = new Pacer(loop, () -> Peers.PROBE_AFTER_NANOS / 2, this::sweep);
  }

  /** Gives {@code done} the reply to a request that was just sent, or null once it gives up. */
  void await(long id, NodeId to, long timeoutNanos, GiveUp giveUp, Consumer<@Nullable Reply> done) {
    open.put(id, new Call(to, loop.nanoTime(), timeoutNanos, giveUp, done));
    sweeper.later();
  }

  void onReply(Reply reply) {
    if (open.remove(reply.call()) instanceof Call call) {
      call.done.accept(reply);
    }
  }

  private void sweep() {
    var failed = new ArrayList<Call>();
    open.values().removeIf(call -> isOverdue(call) && failed.add(call));
    failed.forEach(call -> call.done.accept(null));
    if (!open.isEmpty()) {
      sweeper.later();
    }
  }

  private boolean isOverdue(Call call) {
    long waitedNanos = loop.nanoTime() - call.sentAtNanos;
    if (waitedNanos > Peers.PROBE_AFTER_NANOS && call.giveUp == GiveUp.WHEN_SILENT) {
      peers.probe(call.to);
      if (peers.isSilent(call.to)) {
        return true;
      }
    }
    return waitedNanos > call.timeoutNanos;
  }
}
