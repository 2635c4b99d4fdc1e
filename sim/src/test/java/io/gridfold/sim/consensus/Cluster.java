package io.gridfold.sim.consensus;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.Consensus;
import io.gridfold.consensus.ConsensusMessage;
import io.gridfold.consensus.ConsensusMessage.RaftAccept;
import io.gridfold.consensus.ConsensusMessage.RaftAppend;
import io.gridfold.env.Env;
import io.gridfold.env.Message;
import io.gridfold.env.NodeId;
import io.gridfold.identity.FencedRaft;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimNetwork;
import io.gridfold.sim.world.World;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Hosts that run nothing but consensus, and a client that proposes to whoever claims to lead. */
final class Cluster {
  static final long ELECTION_NANOS = 300 * MILLIS;

  final World world;
  final History history;
  final List<Host> hosts;
  final List<NodeId> founders;
  int snapshotEvery = 20;
  int snapshotBytes = 64;
  int commandBytes = Long.BYTES;

  /** Whether starts are numbered and passed on, without which five voters are not safe. */
  boolean fenced;

  List<NodeId> absent = List.of();
  List<NodeId> seeds = List.of();
  SimNetwork.Filter filter = (_, _, _) -> true;
  private final Map<Host, Tape> tapes = new HashMap<>();
  private long nextCommand;

  Cluster(long seed, int founderCount, int hostCount) {
    world = new World(seed);
    history = new History(world);
    for (int i = 0; i < hostCount; i++) {
      world.addHost("n" + i);
    }
    hosts = world.hosts();
    founders = ids(hosts.subList(0, founderCount));
    world.network().setFilter(this::observe);
  }

  static List<NodeId> ids(List<Host> hosts) {
    return hosts.stream().map(Host::id).sorted().toList();
  }

  private boolean observe(Host from, Host to, Message message) {
    if (message instanceof RaftAppend append) {
      history.led(from, append.term());
    } else if (message instanceof RaftAccept accept && accept.settled() && !accept.blank()) {
      tape(from).counted = true;
    }
    return filter.passes(from, to, message);
  }

  Tape tape(Host host) {
    return tapes.get(host);
  }

  Cluster startAll() {
    hosts.forEach(this::start);
    return this;
  }

  void start(Host host) {
    if (host.isUp()) {
      return;
    }
    var tape = new Tape(host, history, snapshotBytes);
    tapes.put(host, tape);
    List<NodeId> given = founders.contains(host.id()) ? founders : List.of();
    var options =
        new Consensus.Options(
            host.id(), given, ELECTION_NANOS, snapshotEvery, absent, true, Long.MAX_VALUE, false);
    host.start(env -> {
      tape.consensus =
          fenced ? FencedRaft.start(env, options, tape) : startBare(env, options, tape);
      env.network().onDisconnected(tape.consensus::onDisconnected);
      tape.consensus.setSeeds(founders.contains(host.id()) ? seeds : List.of());
      if (history.size() == 0) {
        tape.consensus.found();
      }
    });
  }

  private static Consensus startBare(Env env, Consensus.Options options, Tape tape) {
    Consensus consensus = Consensus.start(env, options, tape, env.network()::send);
    env.network().listen((from, _, message) -> consensus.receive(from, (ConsensusMessage) message));
    return consensus;
  }

  List<Host> leaders() {
    return hosts.stream().filter(host -> host.isUp() && tape(host).leads()).toList();
  }

  Host leader() {
    await("a leader", () -> leaders().size() == 1);
    return leaders().getFirst();
  }

  /** The founders besides this one. */
  List<Host> others(Host host) {
    return hosts.stream().filter(h -> !h.equals(host) && founders.contains(h.id())).toList();
  }

  CompletableFuture<Boolean> propose(Host host) {
    return tape(host).propose(nextCommand++, commandBytes);
  }

  /** Keeps up to two commands in flight on each leader. */
  void offer() {
    for (Host leader : leaders()) {
      if (tape(leader).inFlight < 2) {
        var _ = propose(leader);
      }
    }
  }

  /** Commits this many commands more, one at a time. */
  void commit(int count) {
    long endNanos = world.nowNanos() + 30 * SECONDS;
    for (int done = 0; done < count; ) {
      assertTrue(world.nowNanos() < endNanos, "no progress");
      Host leader = leader();
      CompletableFuture<Boolean> result = propose(leader);
      await("a result", () -> result.isDone() || !leader.isUp());
      done += result.getNow(false) ? 1 : 0;
    }
  }

  /** Asks for these voters until every one of them shows them. */
  void changeVoters(List<Host> voters) {
    List<NodeId> wanted = ids(voters);
    BooleanSupplier shown = () -> voters.stream().allMatch(v -> tape(v).voters.equals(wanted));
    for (int tries = 0; tries < 150; tries++) {
      leaders().forEach(leader -> tape(leader).consensus.changeVoters(wanted));
      if (world.runUntil(shown, 200 * MILLIS)) {
        return;
      }
    }
    throw new AssertionError("no progress: never made voters of " + wanted);
  }

  void awaitCaughtUp(List<Host> members) {
    await(
        members + " to catch up",
        () -> members.stream().allMatch(h -> tape(h).count == history.size() && tape(h).counted));
  }

  void await(String what, BooleanSupplier condition) {
    assertTrue(world.runUntil(condition, 30 * SECONDS), "no progress: waited for " + what);
  }
}
