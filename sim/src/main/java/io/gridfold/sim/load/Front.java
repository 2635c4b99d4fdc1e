package io.gridfold.sim.load;

import static io.gridfold.env.Tuning.MILLIS;

import io.gridfold.admission.RefusalHold;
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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Stands in for a node's HTTP server: a client loop reads each request, and writes its reply. */
record Front(Rig rig, Hardware hardware, Size size, Map<Member, RefusalHold> holds) {
  Front(Rig rig, Hardware hardware, Size size) {
    this(rig, hardware, size, new HashMap<>());
  }

  void write(Member node, Batch batch, int rows, Consumer<Reply> then) {
    serve(
        node,
        size.writeWeight(),
        then,
        (threads, reply) -> {
          Service service = node.service().orElseThrow();
          long arrivedAtNanos = rig.world().nowNanos();
          Consumer<Reply> held =
              given -> {
                if (given == Reply.OVERLOADED) {
                  refuseLate(node, arrivedAtNanos, reply);
                } else {
                  reply.accept(given);
                }
              };
          if (service.isStarting()) {
            rig.world().after(RefusalHold.LEAST_NANOS, () -> reply.accept(Reply.UNAVAILABLE));
          } else if (service.isFullOfWrites(batch.dataset().name())) {
            held.accept(Reply.OVERLOADED);
          } else {
            threads.spend(Cost.ROW_PARSED, rows);
            rig.client().write(node, batch, new Hearing(held));
          }
        });
  }

  /** As the real endpoint does, for each of the requests that the write stands for. */
  private void refuseLate(Member node, long arrivedAtNanos, Consumer<Reply> reply) {
    long now = rig.world().nowNanos();
    RefusalHold hold = holds.computeIfAbsent(node, _ -> new RefusalHold(now));
    long nanos = 0;
    for (int i = 0; i < size.writeWeight(); i++) {
      nanos = hold.nextNanos(now);
    }
    rig.world()
        .after(Math.max(0, arrivedAtNanos + nanos - now), () -> reply.accept(Reply.OVERLOADED));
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
