package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.ConsensusMessage.RaftVoteAsk;
import io.gridfold.env.Message;
import io.gridfold.intake.IntakeMessage.Append;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/** A cluster with production's timers under a steady load, and what its clients see of a fault. */
final class Outage {
  final Scene scene;
  final Member leader;

  /** The nodes that clients use. */
  final List<Member> gateways;

  /** Each node that has stood for election since the load began, with its term. */
  final Set<String> candidacies = new HashSet<>();

  long worstWriteMillis;
  long worstQueryMillis;
  private final Set<Host> writers = new HashSet<>();
  private int open;

  Outage(long seed, int nodes) {
    scene = new Scene(seed, Settings.standard(1L << 30), nodes);
    gateways = new ArrayList<>(scene.nodes());
    scene.write(gateways.getFirst(), scene.newReadings(10));
    scene.rig.health().await();
    leader = scene.rig.health().inLedger("leader").getFirst();
    scene.world.network().setSpy(this::see);
    load(500 * MILLIS);
  }

  private void see(Host from, Host to, Message message) {
    if (message instanceof Append) {
      writers.add(to);
    } else if (message instanceof RaftVoteAsk ask) {
      candidacies.add(from + " in term " + ask.term());
    }
  }

  /** Gives the leader, or else another writer of a stream. Clients leave it, and it stays down. */
  Host victim(boolean leads) {
    Member victim =
        gateways.stream()
            .filter(node -> node.equals(leader) ? leads : !leads && writes(node))
            .findFirst()
            .orElseThrow();
    gateways.remove(victim);
    scene.rig.cluster().holdDown(victim);
    return victim.host();
  }

  boolean writes(Member node) {
    return writers.contains(node.host());
  }

  /** Strikes in the middle of the load. */
  void strike(Runnable fault) {
    scene.world.after(50 * MILLIS + scene.world.random().nextLong(50 * MILLIS), fault);
    load(700 * MILLIS);
  }

  /** Sends a write and a query every 4 ms for so long, and notes the slowest. All must succeed. */
  void load(long nanos) {
    worstWriteMillis = 0;
    worstQueryMillis = 0;
    var client = scene.rig.client();
    for (long sent = 0; sent < nanos; sent += 4 * MILLIS) {
      client.write(
          scene.world.pick(gateways),
          scene.dataset.newBatch(scene.newReadings(2)),
          timed(millis -> worstWriteMillis = Math.max(worstWriteMillis, millis)));
      client.aggregate(
          scene.world.pick(gateways),
          scene.dataset,
          List.of(Buckets.of(anyBox())),
          Scrutiny.CUT_ONLY,
          _ -> {},
          timed(millis -> worstQueryMillis = Math.max(worstQueryMillis, millis)));
      scene.world.runFor(4 * MILLIS);
    }
    assertTrue(scene.world.runUntil(() -> open == 0, 5 * SECONDS), "a request has failed");
  }

  void assertWritesWithin(long millis) {
    assertTrue(worstWriteMillis <= millis, "a write took " + worstWriteMillis + " ms");
  }

  /** Brings all nodes back, and checks what each holds. */
  void finish() {
    scene.nodes().forEach(scene.rig.cluster()::release);
    scene.rig.health().await();
    scene.nodes().forEach(scene::export);
    assertTrue(scene.rig.history().check().exact() >= scene.nodes().size());
  }

  /** Its western edge decides which replica is asked. */
  private Box anyBox() {
    return new Box(scene.world.random().nextInt(500_000), 1_000_000, 0, 1_000_000, 0, Box.FOREVER);
  }

  private Outcome timed(LongConsumer tookMillis) {
    long sentAtNanos = scene.world.nowNanos();
    open++;
    return succeeded -> {
      open -= succeeded ? 1 : 0;
      tookMillis.accept((scene.world.nowNanos() - sentAtNanos) / MILLIS);
    };
  }
}
