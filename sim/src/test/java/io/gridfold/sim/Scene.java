package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.ClusterStatus;
import io.gridfold.env.Message;
import io.gridfold.merge.MergeMessage;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.client.Questions;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/** A healthy cluster with one dataset, on which a test stages one sequence of events. */
final class Scene {
  static final Message NOTHING = new MergeMessage.Slices(0, List.of());

  final World world;
  final Rig rig;
  final Dataset dataset;
  private final Questions questions;

  Scene(long seed, Settings settings, int nodes) {
    this(seed, settings, nodes, nodes);
  }

  Scene(long seed, Settings settings, int nodes, int machines) {
    this(Rig.start(new World(seed), settings, nodes, machines));
  }

  Scene(Rig rig) {
    this.rig = rig;
    world = rig.world();
    rig.health().await();
    dataset = rig.history().dataset("d");
    questions = new Questions(world);
  }

  /** Settings under which the dataset's first tile stays its only one. */
  static Settings oneTile() {
    return Settings.tiny().with("tileMaxRows", 1L << 20).with("tileRowsPerSecond", 1 << 20);
  }

  /** Busy tiles get slabs that are not mostly overhead, and that stay for the whole test. */
  static Settings withSlabs(Settings settings) {
    return settings
        .with("binRows", 256)
        .with("recentMillis", 3_600_000L)
        .with("hotBytes", 16L << 20);
  }

  List<Member> nodes() {
    return List.copyOf(rig.cluster().members());
  }

  Member node(String name) {
    return nodes().stream().filter(node -> node.name().equals(name)).findAny().orElseThrow();
  }

  ClusterStatus status() {
    return rig.health().latest().orElseThrow();
  }

  /** The nodes of the first tile. */
  List<Member> replicas() {
    rig.health().await(() -> !status().tiles().isEmpty(), "no tile is made");
    return status().tiles().getFirst().replicas().stream().map(this::node).toList();
  }

  List<Reading> newReadings(int count) {
    var random = world.random();
    return Stream.generate(() ->
            new Reading(
                "car" + random.nextInt(50),
                world.nowMillis(),
                random.nextInt(1_000_000),
                random.nextInt(1_000_000),
                random.nextInt(1_000)))
        .limit(count)
        .toList();
  }

  /** Writes until it is acknowledged. */
  void write(Member node, List<Reading> readings) {
    Batch batch = dataset.newBatch(readings);
    rig.insist("a write", outcome -> rig.client().write(node, batch, outcome));
  }

  /** Offers 200 readings a second for so long, whatever becomes of them. */
  void feed(Member node, long nanos) {
    for (long end = world.nowNanos() + nanos; world.nowNanos() < end; world.runFor(50 * MILLIS)) {
      rig.client().write(node, dataset.newBatch(newReadings(10)), Outcome.IGNORE);
    }
  }

  /** Makes cuts that touch only another dataset. */
  void passCuts(Member node, int count) {
    for (int i = 0; i < count; i++) {
      rig.client()
          .write(node, rig.history().dataset("other").newBatch(newReadings(1)), Outcome.IGNORE);
      world.runFor(50 * MILLIS);
    }
  }

  /** Asks about everything, and about some boxes whose edges cross cells. */
  void ask(Member node) {
    var parts = new ArrayList<>(List.of(Buckets.of(Box.ALL)));
    Stream.generate(() -> questions.next(dataset)).limit(4).forEach(parts::add);
    rig.insist(
        "a query",
        outcome ->
            rig.client().aggregate(node, dataset, parts, Scrutiny.WITNESS, _ -> {}, outcome));
  }

  void export(Member node) {
    rig.insist("an export", outcome -> rig.client().exportAll(node, outcome));
  }

  /** Nodes ignore these messages from now on, even those that they send to themselves. */
  void swallow(BiPredicate<Host, Message> lost) {
    world.network().setWrapper((to, message) -> lost.test(to, message) ? NOTHING : message);
  }

  void awaitTrim() {
    long cut = rig.history().highestCut();
    rig.health()
        .await(
            () -> status().cut() >= cut && status().bufferBytes() == 0,
            "the buffer is not trimmed");
  }

  /** Ends the faults, and checks the disks, each node's answers and all the earlier ones. */
  void finish() {
    swallow((_, _) -> false);
    nodes().forEach(rig.cluster()::release);
    rig.health().await();
    write(rig.anyNode(), newReadings(1));
    awaitTrim();
    rig.audit().checkHealed();
    nodes().forEach(this::export);
    nodes().forEach(this::ask);
    assertTrue(rig.history().check().exact() >= 2 * nodes().size());
  }
}
