package io.gridfold.sim.consensus;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.consensus.Consensus;
import io.gridfold.consensus.ConsensusMessage.RaftAppend;
import io.gridfold.consensus.Group;
import io.gridfold.consensus.RaftEntry;
import io.gridfold.env.NodeId;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.SimNetwork.Weather;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * One seeded run: random faults and changes of voters under load, then healing, after which the
 * group must commit, take its last voters, and hold the whole history on each of them.
 */
final class Storm {
  private static final long STORM_NANOS = 15 * SECONDS;
  private static final String LOG = "ledger/log";

  final Cluster cluster;
  private final World world;
  private final Map<Host, List<SimDisk.Image>> images = new HashMap<>();

  /** A group that is ever down to one voter keeps one copy, so its disks are left alone. */
  private int fewestVoters;

  private int usualVoters = 3;

  private List<Host> wanted;
  private boolean growing;
  private boolean raging = true;

  /** The one host whose disk has lost something and which has not caught up since. */
  private Host victim;

  private int victimMustApply;
  int damages;

  Storm(long seed) {
    this(seed, seed % 10 == 0 ? 1 : seed % 10 == 1 ? 2 : 3, (int) (seed / 10 % 4));
  }

  Storm(long seed, int founders, int spares) {
    cluster = new Cluster(seed, founders, founders + spares);
    world = cluster.world;
    fewestVoters = Math.min(founders, 2);
    wanted = cluster.hosts.subList(0, founders);
    cluster.snapshotEvery = world.pick(List.of(3, 20, 200));
    world.network().setEncoding(seed % 7 == 0);
  }

  /** Also keeps the voters changing, and strikes within milliseconds of the steps of a swap. */
  Storm aimedAtSwaps() {
    strikeAt(group -> group.step() != null);
    repeat(500, this::wantOtherVoters);
    return this;
  }

  /** As {@link #aimedAtSwaps}, mostly among five voters, and to and from fewer. */
  Storm aimedAtFive() {
    usualVoters = 5;
    return aimedAtSwaps().fenced();
  }

  /** Also tells hosts that peers cannot be dialled, whether they run or not. */
  Storm withFalseAlarms() {
    repeat(
        30,
        () ->
            world
                .network()
                .reportDisconnected(world.pick(cluster.hosts), world.pick(cluster.hosts)));
    return this;
  }

  Storm fenced() {
    cluster.fenced = true;
    return this;
  }

  /**
   * Has a lone founder grow with its seeds, and strikes at each step. Its disk may then go back to
   * the time when it was alone.
   */
  Storm aimedAtGrowth() {
    List<Host> grown = cluster.hosts.stream().limit(3).toList();
    cluster.seeds = Cluster.ids(grown.subList(1, grown.size()));
    fewestVoters = 2;
    growing = true;
    strikeAt(_ -> true);
    world.after(upTo(3_000), () -> wanted = grown);
    return this;
  }

  /** Whether the founder is still the only one that can be trusted to hold every commit. */
  private boolean isGrowing() {
    growing &=
        !(cluster.tape(cluster.hosts.getFirst()) instanceof Tape tape
            && tape.consensus != null
            && tape.consensus.known().step() == null
            && tape.consensus.known().voters().size() > 1);
    return growing;
  }

  /** Also keeps dropping a voter that is away and taking it back, and strikes at each step. */
  Storm aimedAtPairs() {
    strikeAt(_ -> true);
    repeat(1_000, this::dropAVoter);
    return this;
  }

  private void dropAVoter() {
    Host away = world.pick(cluster.hosts);
    wanted = cluster.others(away);
    world.network().isolate(List.of(away));
    world.after(
        upTo(2_000),
        () -> {
          if (raging) {
            world.network().heal();
            wanted = cluster.hosts;
          }
        });
  }

  private void strikeAt(Predicate<Group> chosen) {
    var seen = new HashSet<Group>();
    cluster.filter =
        (_, _, message) -> {
          if (message instanceof RaftAppend append) {
            for (RaftEntry entry : append.entries()) {
              if (entry.group() != null && chosen.test(entry.group()) && seen.add(entry.group())) {
                strikeSoon();
              }
            }
          }
          return true;
        };
  }

  private void strikeSoon() {
    while (world.chance(0.6)) {
      world.after(
          upTo(world.chance(0.7) ? 4 : 500),
          () -> {
            if (raging) {
              strike();
            }
          });
    }
  }

  void run() {
    for (Host host : cluster.hosts) {
      images.put(host, new ArrayList<>(List.of(host.disk().snapshot())));
      host.setClockRate(world.random().nextDouble(0.9, 1.1));
      host.onStop(
          () -> world.after(upTo(world.chance(0.7) ? 100 : 2_000), () -> cluster.start(host)));
      world.after(upTo(300), () -> cluster.start(host));
    }
    repeat(world.pick(List.of(8, 30, 200)), cluster::offer);
    repeat(world.pick(List.of(150, 600, 2_000)), this::strike);
    repeat(200, this::chores);
    world.runFor(STORM_NANOS);
    heal();
    cluster.commit(3);
    cluster.changeVoters(wanted);
    cluster.commit(3);
    cluster.awaitCaughtUp(wanted);
  }

  private void chores() {
    Host host = world.pick(cluster.hosts);
    images.get(host).add(host.disk().snapshot());
    cluster.leaders().forEach(l -> cluster.tape(l).consensus.changeVoters(Cluster.ids(wanted)));
    checkVictim();
  }

  /** It has recovered once it has caught up, or is no voter and is in no doubt about that. */
  private void checkVictim() {
    if (victim == null || !victim.isUp()) {
      return;
    }
    Tape tape = cluster.tape(victim);
    NodeId id = victim.id();
    if (tape.counted && tape.count >= victimMustApply) {
      victim = null;
    } else if (!tape.voters.contains(id)
        && (!tape.voters.isEmpty() || !cluster.founders.contains(id))) {
      cluster.leaders().stream()
          .map(cluster::tape)
          .filter(l -> l.count >= victimMustApply && !l.voters.contains(id))
          .findFirst()
          .ifPresent(leader -> witness(victim, leader.consensus.known()));
    }
  }

  /** What a node does before it is ready, which these hosts have no ledger to do by themselves. */
  private void witness(Host host, Group present) {
    Consensus consensus = cluster.tape(host).consensus;
    if (consensus.known().index() >= present.index()) {
      victim = null;
      return;
    }
    host.run(() -> consensus.remember(present));
    int damagesBefore = damages;
    world.after(
        MILLIS,
        () -> {
          if (damages == damagesBefore && consensus.known().index() >= present.index()) {
            victim = null;
          }
        });
  }

  private void strike() {
    List<Host> leaders = cluster.leaders();
    Host host = world.pick(!leaders.isEmpty() && world.chance(0.4) ? leaders : cluster.hosts);
    List<Host> other = List.of(world.pick(cluster.hosts));
    switch (world.random().nextInt(17)) {
      case 0 -> host.crash();
      case 1 -> host.losePower();
      case 2 -> host.crashAtStep(world.random().nextInt(1, 20), world.chance(0.7));
      case 3 -> host.crashAtDiskCall(world.random().nextInt(1, 12), world.chance(0.7));
      case 4 -> undoLater(host::pause, host::resume);
      case 5 -> undoLater(() -> world.network().isolate(List.of(host)), world.network()::heal);
      case 6 -> undoLater(() -> world.network().block(List.of(host), other), world.network()::heal);
      case 7 -> undoLater(() -> world.network().block(other, List.of(host)), world.network()::heal);
      case 8 -> world.network().setWeather(world.chance(0.6) ? Weather.ROUGH : Weather.CALM);
      case 9 ->
          undoLater(() -> host.disk().fill(world.random().nextInt(600)), host.disk()::makeRoom);
      case 10 -> host.disk().setFailNextSync(true);
      case 11 -> cluster.hosts.stream().filter(_ -> world.chance(0.8)).forEach(Host::losePower);
      case 12, 13 -> wantOtherVoters();
      default -> damage(host);
    }
  }

  private void wantOtherVoters() {
    if (isGrowing()) {
      return;
    }
    var shuffled = new ArrayList<>(cluster.hosts);
    Collections.shuffle(shuffled, world.random());
    int size = world.chance(0.7) ? usualVoters : world.random().nextInt(fewestVoters, 4);
    wanted = shuffled.subList(0, Math.min(size, shuffled.size()));
  }

  private void damage(Host host) {
    if (fewestVoters == 1
        || (isGrowing() && host.equals(cluster.hosts.getFirst()))
        || (victim != null && !victim.equals(host))) {
      return;
    }
    victim = host;
    // Two more, since the commands that are in flight may have been committed on its word.
    victimMustApply = cluster.history.size() + 3;
    damages++;
    if (world.chance(0.5)) {
      host.losePower();
    } else {
      host.crash();
    }
    List<SimDisk.Image> old = images.get(host);
    switch (world.random().nextInt(5)) {
      case 0 -> host.disk().wipe();
      case 1 -> host.disk().flipBit(LOG);
      case 2 -> host.disk().loseFile(LOG);
      case 3 -> host.disk().rollBack(old.getLast());
      default -> host.disk().rollBack(world.pick(old));
    }
  }

  private void heal() {
    raging = false;
    world.network().heal();
    world.network().setWeather(Weather.CALM);
    for (Host host : cluster.hosts) {
      host.resume();
      host.disk().makeRoom();
      host.disk().setFailNextSync(false);
      host.crashAtStep(0, false);
      cluster.start(host);
    }
    world.runFor(SECONDS);
  }

  private void undoLater(Runnable fault, Runnable undo) {
    fault.run();
    world.after(upTo(2_000), undo);
  }

  private void repeat(int gapMillis, Runnable action) {
    world.after(
        upTo(2 * gapMillis),
        () -> {
          if (raging) {
            action.run();
            repeat(gapMillis, action);
          }
        });
  }

  private long upTo(int millis) {
    return world.random().nextLong(millis * MILLIS);
  }
}
