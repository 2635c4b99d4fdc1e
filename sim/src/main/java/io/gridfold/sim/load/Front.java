package io.gridfold.sim.load;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.api.Refusal;
import io.gridfold.api.Service;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.client.Client;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Cost;
import io.gridfold.sim.world.Hardware;
import io.gridfold.sim.world.NodeThreads;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Stands in for a node's HTTP server: a client loop reads each request, and writes its reply. */
record Front(Rig rig, Hardware hardware, Size size) {
  /** A write that is refused unread is told so this late, as the real endpoint does. */
  private static final long REFUSAL_NANOS = 500 * MILLIS;

  void write(Member node, Batch batch, int rows, Consumer<Reply> then) {
    serve(
        node,
        size.writeWeight(),
        then,
        (threads, reply) -> {
          Service service = node.service().orElseThrow();
          if (service.isStarting() || service.isFullOfWrites(batch.dataset().name())) {
            Reply refusal = service.isStarting() ? Reply.UNAVAILABLE : Reply.OVERLOADED;
            rig.world().after(REFUSAL_NANOS, () -> reply.accept(refusal));
          } else {
            threads.spend(Cost.ROW_PARSED, rows);
            long refusedAtNanos = rig.world().nowNanos() + REFUSAL_NANOS;
            Consumer<Reply> held =
                given -> {
                  long leftNanos = refusedAtNanos - rig.world().nowNanos();
                  if (given == Reply.OVERLOADED && leftNanos > 0) {
                    rig.world().after(leftNanos, () -> reply.accept(given));
                  } else {
                    reply.accept(given);
                  }
                };
            rig.client().write(node, batch, new Hearing(held));
          }
        });
  }

  void ask(
      Member node,
      Dataset dataset,
      List<Buckets> parts,
      Client.Scrutiny scrutiny,
      Consumer<Reply> then) {
    serve(
        node,
        1,
        then,
        (_, reply) ->
            rig.client().aggregate(node, dataset, parts, scrutiny, _ -> {}, new Hearing(reply)));
  }

  private void serve(
      Member node,
      int weight,
      Consumer<Reply> then,
      BiConsumer<NodeThreads, Consumer<Reply>> endpoint) {
    if (!(hardware.threadsOf(node.host()).orElse(null) instanceof NodeThreads threads)
        || threads.isLaunching()) {
      rig.world().after(MILLIS, () -> then.accept(Reply.SILENT));
      return;
    }
    threads.onRequest(loop -> {
      threads.spend(Cost.HTTP_MESSAGE, weight);
      endpoint.accept(
          threads,
          reply ->
              loop.execute(() -> {
                threads.spend(Cost.HTTP_MESSAGE, weight);
                rig.world().after(0, () -> then.accept(reply));
              }));
    });
  }

  private record Hearing(Consumer<Reply> reply) implements Client.Outcome {
    @Override
    public void ended(boolean succeeded) {
      reply.accept(succeeded ? Reply.DONE : Reply.UNAVAILABLE);
    }

    @Override
    public void refused(Refusal.Reason reason) {
      reply.accept(reason == Refusal.Reason.OVERLOADED ? Reply.OVERLOADED : Reply.UNAVAILABLE);
    }
  }
}
