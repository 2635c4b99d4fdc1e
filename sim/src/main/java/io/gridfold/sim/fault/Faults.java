package io.gridfold.sim.fault;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.api.MergeStage;
import io.gridfold.sim.client.Client;
import io.gridfold.sim.cluster.Cluster;
import io.gridfold.sim.cluster.Growing;
import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimNetwork;
import io.gridfold.sim.world.SimNetwork.Weather;
import io.gridfold.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Draws faults at random until stopped, overlapping and often in quick pairs, so that the second
 * hits the recovery from the first. Each seed uses only some kinds. The world owns it.
 */
public final class Faults {
  private record Kind(String name, Runnable inject) {}

  private final Cluster cluster;
  private final World world;
  private final SimNetwork network;
  private final Health health;
  private final DiskLoss diskLoss;
  private final Resizing resizing;
  private final Ambush ambush;
  private final List<Kind> kinds = new ArrayList<>();
  private final long gapNanos;
  private List<Member> ambushed = List.of();
  private boolean stopped;

  public Faults(Cluster cluster, Health health, Client client) {
    this.cluster = cluster;
    this.health = health;
    world = cluster.world();
    network = world.network();
    diskLoss = new DiskLoss(cluster, health);
    resizing = new Resizing(cluster, health, client);
    ambush = new Ambush(world);
    offer("crash", () -> victims().forEach(member -> member.host().crash()));
    offer("power loss", () -> victims().forEach(member -> member.host().losePower()));
    offer("crash at a step", () -> onHosts(host -> host.crashAtStep(steps(), world.chance(0.5))));
    offer("crash on disk", () -> onHosts(host -> host.crashAtDiskCall(steps(), world.chance(0.7))));
    offer("crash before a sync, then power loss", this::crashThenLosePower);
    offer("one kind of message lost", () -> ambush.lose(awhile()));
    offer("some kinds of message late", () -> ambush.delay(victimHosts(), awhile()));
    offer("absence", this::keepAway);
    offer("pause", () -> forAWhile(Host::pause, Host::resume));
    offer("partition", this::partition);
    offer("rough network", this::roughen);
    offer("messages come again, much later", this::echo);
    offer("stalls", () -> forAWhile(host -> host.setStalls(0.05, SECONDS / 4), Faults::unstall));
    offer("clock jump", () -> onHosts(this::upsetClocks));
    offer("full disk", () -> forAWhile(this::fill, host -> host.disk().makeRoom()));
    offer("failed sync", () -> onHosts(host -> host.disk().setFailNextSync(true)));
    offer("merging paused", this::pauseMerging);
    if (cluster.replicas() > 1) {
      offer("disk loss", () -> victims().stream().limit(1).forEach(diskLoss::strike));
      offer("disk loss behind a laggard", diskLoss::strikeBehindLaggard);
      offer("mapped files damaged", () -> victims().stream().limit(1).forEach(diskLoss::rot));
      offer("clone", () -> victims().stream().limit(1).forEach(diskLoss::runClone));
      offer("resizing", resizing::step);
      if (world.seed() % 4 == 0) {
        // The balancer waits for a gap to last, so few tiles would otherwise move under faults.
        resizing.replaceANode();
      }
    }
    gapNanos = world.pick(List.of(400L, 1_000L, 2_000L)) * MILLIS;
    world.after(world.random().nextLong(2 * SECONDS), this::tick);
  }

  /** Has a lone founder's cluster grow. Its disk is spared while that has the only copy. */
  public void grow() {
    Member founder = cluster.members().getFirst();
    var _ = new Growing(cluster, health);
    founder.host().stop(world.chance(0.5));
    offer(
        "disk loss",
        () ->
            victims().stream()
                .filter(victim -> cluster.replicas() > 1 || !victim.equals(founder))
                .limit(1)
                .forEach(diskLoss::strike));
  }

  private void offer(String name, Runnable inject) {
    if (world.chance(0.45)) {
      kinds.add(new Kind(name, inject));
    }
  }

  private void tick() {
    if (!stopped && !kinds.isEmpty()) {
      if (world.chance(0.25)) {
        ambush.await(this::spring);
      } else {
        inject();
      }
      world.after(world.random().nextLong(world.chance(0.3) ? 60 * MILLIS : gapNanos), this::tick);
    }
  }

  private void inject() {
    Kind kind = world.pick(kinds);
    world.trace(() -> "FAULT " + kind.name);
    world.meters().counter("fault " + kind.name, "").accept(1);
    kind.inject.run();
  }

  private void spring(Host sender, Host receiver) {
    if (!stopped) {
      Host host = world.chance(0.5) ? sender : receiver;
      ambushed = cluster.members().stream().filter(node -> node.host().equals(host)).toList();
      world.meters().counter("fault of any kind at a chosen message", "").accept(1);
      inject();
      ambushed = List.of();
    }
  }

  /** Ends every fault that lasts. Drains and lost disks are left for the cluster to finish. */
  public void stop() {
    stopped = true;
    world.trace(() -> "FAULTS END");
    diskLoss.stop();
    ambush.stop();
    network.heal();
    network.setWeather(Weather.CALM);
    for (Member member : cluster.members()) {
      Host host = member.host();
      host.resume();
      host.disarm();
      unstall(host);
      host.disk().makeRoom();
      host.disk().setFailNextSync(false);
      cluster.release(member);
    }
  }

  /** Whether every node that was to be drained has been. */
  public boolean isDoneDraining() {
    return resizing.isDone();
  }

  private List<Member> victims() {
    if (!ambushed.isEmpty()) {
      return ambushed;
    }
    List<Member> all = List.copyOf(cluster.members());
    return switch (world.random().nextInt(10)) {
      case 0 -> all;
      case 1 -> all.stream().filter(_ -> world.chance(0.5)).toList();
      case 2, 3 -> cluster.on(world.pick(cluster.machines()));
      case 4, 5 -> health.inLedger("leader");
      case 6 ->
          cluster.zones().size() > 1
              ? cluster.on(world.pick(cluster.zones()))
              : List.of(world.pick(all));
      default -> List.of(world.pick(all));
    };
  }

  private List<Host> victimHosts() {
    return victims().stream().map(Member::host).toList();
  }

  private void onHosts(Consumer<Host> fault) {
    victimHosts().forEach(fault);
  }

  private void forAWhile(Consumer<Host> fault, Consumer<Host> undo) {
    List<Host> hosts = victimHosts();
    hosts.forEach(fault);
    world.after(awhile(), () -> hosts.forEach(undo));
  }

  /** From less than a hedge to more than it takes to be given up. */
  private long awhile() {
    return world.random().nextLong(world.pick(List.of(100L, 800L, 2_000L, 6_000L)) * MILLIS);
  }

  private int steps() {
    return world.random().nextInt(1, world.chance(0.5) ? 8 : 60);
  }

  /** The restarted process finds bytes and names that are only in the page cache. */
  private void crashThenLosePower() {
    List<Host> hosts = victimHosts();
    hosts.forEach(host -> host.crashBeforeSync(world.random().nextInt(1, 8)));
    world.after(
        world.random().nextLong(2 * SECONDS),
        () -> hosts.stream().filter(_ -> !stopped).forEach(Host::losePower));
  }

  private void keepAway() {
    List<Member> away = victims();
    for (Member member : away) {
      cluster.holdDown(member);
      member.host().losePower();
    }
    world.after(awhile(), () -> away.forEach(cluster::release));
  }

  private void partition() {
    List<Host> side = victimHosts();
    List<Host> others = world.hosts().stream().filter(host -> !side.contains(host)).toList();
    switch (world.random().nextInt(5)) {
      case 0 -> network.block(side, others);
      case 1 -> network.block(others, side);
      case 2 -> {
        List<Host> some = others.stream().filter(_ -> world.chance(0.5)).toList();
        network.block(side, some);
        network.block(some, side);
      }
      default -> network.isolate(side);
    }
    world.after(awhile(), network::heal);
  }

  private void roughen() {
    network.setWeather(
        world.chance(0.6)
            ? Weather.ROUGH
            : new Weather(20 * MILLIS, 0.15, 0.15, 0.05, 4 * SECONDS));
    world.after(awhile(), () -> network.setWeather(Weather.CALM));
  }

  private void echo() {
    network.setEcho(1 + awhile());
    world.after(world.random().nextLong(SECONDS), () -> network.setEcho(0));
  }

  private static void unstall(Host host) {
    host.setStalls(0, 0);
  }

  private void upsetClocks(Host host) {
    long mostMillis = world.pick(List.of(500L, 10_000L, 7_200_000L));
    host.skewWallClock(world.random().nextLong(-mostMillis, mostMillis));
    host.setClockRate(world.random().nextDouble(0.95, 1.5));
  }

  private void fill(Host host) {
    long reserveBytes = cluster.settings().tuning().reserveBytes();
    host.disk().fill(world.chance(0.3) ? 0 : world.random().nextLong(3 * reserveBytes));
  }

  private void pauseMerging() {
    MergeStage stage = world.pick(List.of(MergeStage.values()));
    Duration duration = Duration.ofNanos(awhile());
    victims()
        .forEach(member -> member.service().ifPresent(node -> node.pauseMerging(stage, duration)));
  }
}
