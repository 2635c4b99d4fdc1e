package io.gridfold.sim.steps;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.client.Workload;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Writes and queries at a steady pace through the nodes that are not at fault, in turn. Every query
 * must be answered, and acknowledgements may pause only as long as an election and marking a node
 * down take together. The world owns it.
 */
final class Probes {
  private static final long GAP_NANOS = 150 * MILLIS;
  private static final long LONGEST_PAUSE_NANOS = 2 * SECONDS;

  private final Rig rig;
  private final World world;
  private final Workload batches;
  private final Predicate<Member> isSound;
  private final Set<Member> beenReady = new HashSet<>();
  private long acknowledgedNanos;
  private long longestPauseNanos;
  private long successes;
  private int turn;
  private boolean demanding = true;
  private boolean stopped;

  /** Makes the dataset, and starts. */
  Probes(Rig rig, Predicate<Member> isSound) {
    this.rig = rig;
    this.isSound = isSound;
    world = rig.world();
    batches = new Workload(rig.cluster(), rig.client(), rig.history());
    batches.stop();
    Batch first = batches.newBatch();
    rig.insist("the first write", outcome -> rig.client().write(rig.anyNode(), first, outcome));
    acknowledgedNanos = world.nowNanos();
    probe();
  }

  /** From now on, requests may fail. Answers are still checked. */
  void excuse() {
    demanding = false;
  }

  /** Requests that are sent from now on must succeed again. */
  void demandAgain() {
    demanding = true;
    acknowledgedNanos = world.nowNanos();
  }

  void stop() {
    stopped = true;
  }

  /** How many writes and queries have succeeded. */
  long successes() {
    return successes;
  }

  long longestPauseNanos() {
    return longestPauseNanos;
  }

  /** Runs the world until every node has acknowledged a write, and all readings are read back. */
  void checkAllServe() {
    checkServe(List.copyOf(rig.cluster().members()));
  }

  void checkServe(List<Member> nodes) {
    for (Member node : nodes) {
      Batch batch = batches.newBatch();
      rig.insist("a write via " + node, outcome -> rig.client().write(node, batch, outcome));
    }
    rig.insist("an export", outcome -> rig.client().exportAll(world.pick(nodes), outcome));
  }

  private void probe() {
    if (stopped) {
      return;
    }
    if (demanding) {
      longestPauseNanos = Math.max(longestPauseNanos, world.nowNanos() - acknowledgedNanos);
      demand(longestPauseNanos <= LONGEST_PAUSE_NANOS, "no write was acknowledged for 2 s");
    }
    rig.cluster().members().stream().filter(Member::isReady).forEach(beenReady::add);
    List<Member> sound =
        rig.cluster().members().stream().filter(isSound.and(beenReady::contains)).toList();
    send(sound.get(turn++ % sound.size()));
    world.after(GAP_NANOS, this::probe);
  }

  private void send(Member node) {
    boolean excused = !demanding;
    Batch batch = batches.newBatch();
    rig.client()
        .write(
            node,
            batch,
            acknowledged -> {
              successes += acknowledged ? 1 : 0;
              acknowledgedNanos = acknowledged ? world.nowNanos() : acknowledgedNanos;
            });
    rig.client()
        .aggregate(
            node,
            batch.dataset(),
            List.of(Buckets.of(Box.ALL)),
            Scrutiny.WITNESS,
            _ -> {},
            answered -> {
              successes += answered ? 1 : 0;
              demand(answered || excused || !isSound.test(node), node + " failed a query");
            });
  }

  private void demand(boolean holds, String complaint) {
    if (demanding && !holds) {
      world.fail(Invariant.ONE_FAULT_STOPS_NOTHING.broken(complaint));
    }
  }
}
