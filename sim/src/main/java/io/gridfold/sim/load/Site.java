package io.gridfold.sim.load;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.ledger.map.NodeInfo.MachineShare;
import io.gridfold.node.Node;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.check.Invariant;
import io.gridfold.sim.check.Report;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Hardware;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A cluster on limited cores, with its clients and an operator. The world owns it. */
final class Site implements AutoCloseable {
  /** What has not ended in this long is taken never to end. */
  private static final long PATIENCE_NANOS = 200 * SECONDS;

  private static final int BULK_FACTOR = 5;

  final World world;
  final Size size;
  final Hardware hardware;
  final Rig rig;
  final Dataset dataset;
  final Cities cities;
  final Front front;
  final Balancer balancer;
  final Dashboards dashboards;
  final List<Phase> phases = new ArrayList<>();
  final Report report = new Report();
  Phase phase;

  private final List<Cars> fleets = new ArrayList<>();

  /** Its nodes start warm, unless {@link #startAsRealProcesses} is called at once. */
  Site(World world, Size size) {
    this.world = world;
    this.size = size;
    hardware = new Hardware(world, size.hardware());
    // Nodes that share cores still name three machines, since the checks count copies by those.
    int named = Math.max(3, size.machines());
    rig = Rig.start(world, size.settings(), size.nodes(), named);
    int coresEach = Math.ceilDiv(size.machines() * size.machineCores(), named);
    nodes().forEach(node -> node.setShare(new MachineShare("all", coresEach, size.memoryMib())));
    dataset = rig.history().dataset("speed");
    cities = new Cities(world.random());
    front = new Front(rig, hardware, size);
    balancer = new Balancer(world, nodes(), size);
    phase = new Phase("", world, hardware);
    dashboards = new Dashboards(this);
  }

  List<Member> nodes() {
    return rig.cluster().members();
  }

  /** Gives the nodes other settings, before they start. */
  void resize(Settings settings) {
    nodes().forEach(node -> node.resize(settings));
  }

  Member leader() {
    return rig.health().inLedger("leader").getFirst();
  }

  /**
   * From now on a process starts as a real one does, but if it is not cold, at once and with its
   * code compiled.
   */
  void startAsRealProcesses(boolean cold) {
    hardware.setColdStarts(cold);
  }

  /** From now on a process is ready only once its code is compiled, as a large node is. */
  void warmUpAtStarts() {
    nodes().forEach(member -> member.prepareWith(node -> warmUp(member, node)));
  }

  private void warmUp(Member member, Node node) {
    node.beginWarmUp();
    hardware.threadsOf(member.host()).orElseThrow().warmUp(node::endWarmUp);
  }

  Cars feed(int rowsPerSecond, int secondsBehind) {
    return feed(rowsPerSecond, secondsBehind, size.rowsAWrite());
  }

  private Cars feed(int rowsPerSecond, int secondsBehind, int rowsAWrite) {
    fleets.add(new Cars(this, rowsPerSecond, secondsBehind * SECONDS, rowsAWrite));
    return fleets.getLast();
  }

  /** Stores so much history with no queries beside it, and leaves the feed running. */
  Cars preload(int rowsPerSecond, int seconds) {
    await(() -> nodes().stream().allMatch(Member::isReady), "the cluster does not start");
    Cars bulk = feed(rowsPerSecond, seconds, size.rowsAWrite() * BULK_FACTOR);
    await(bulk::isLevel, "the history is not stored");
    bulk.stop();
    return feed(rowsPerSecond, 0);
  }

  /** Stores so much history, and runs the usual load until it has settled. */
  Cars startUsualLoad(int historySeconds) {
    Cars cars = preload(size.rowsPerSecond(), historySeconds);
    world.runFor(20 * SECONDS);
    dashboards.setRate(size.queriesPerSecond());
    world.runFor(2 * SECONDS);
    run("before", 2);
    return cars;
  }

  Phase begin(String name) {
    phase.end(world, hardware);
    phase = new Phase(name, world, hardware);
    phases.add(phase);
    world.trace(() -> "PHASE " + name);
    return phase;
  }

  Phase run(String name, int seconds) {
    Phase begun = begin(name);
    world.runFor(seconds * SECONDS);
    return begun;
  }

  /**
   * The node gets no requests during the fault, or until it is ready. Returns how long that took.
   */
  long strike(Member node, Runnable fault) {
    balancer.takeAway(node);
    fault.run();
    long endedAtNanos = world.nowNanos();
    await(node::isReady, node + " does not get ready");
    balancer.bringBack(node);
    return world.nowNanos() - endedAtNanos;
  }

  /** Keeps stopped nodes down for a while. */
  void holdDown(List<Member> stopped, int seconds) {
    stopped.forEach(rig.cluster()::holdDown);
    world.runFor(seconds * SECONDS);
    stopped.forEach(rig.cluster()::release);
  }

  void await(BooleanSupplier condition, String complaint) {
    long endNanos = world.nowNanos() + PATIENCE_NANOS;
    do {
      if (world.nowNanos() >= endNanos) {
        throw Invariant.HEALS.broken(complaint);
      }
      world.runFor(100 * MILLIS);
    } while (!condition.getAsBoolean());
  }

  /**
   * Stops the load, waits for all requests to end, asks about everything, and checks the answers.
   */
  void finish() {
    phase.end(world, hardware);
    phase = new Phase("", world, hardware);
    fleets.forEach(Cars::giveUp);
    dashboards.stop();
    await(
        () -> dashboards.haveEnded() && fleets.stream().allMatch(Cars::hasEnded),
        "requests do not end");
    List<Buckets> all = List.of(Buckets.of(Box.ALL));
    rig.insist(
        "a query",
        outcome ->
            rig.client().aggregate(rig.anyNode(), dataset, all, Scrutiny.SCAN, _ -> {}, outcome));
    phases.forEach(each -> each.report(report));
    report.put("answers equal to a scan", rig.history().check().exact());
  }

  @Override
  public void close() {
    hardware.close();
  }
}
