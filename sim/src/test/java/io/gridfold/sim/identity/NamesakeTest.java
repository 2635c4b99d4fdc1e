package io.gridfold.sim.identity;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.consensus.ConsensusMessage;
import io.gridfold.consensus.ConsensusMessage.RaftAppend;
import io.gridfold.control.health.ControlMessage.TellReach;
import io.gridfold.env.Message;
import io.gridfold.intake.IntakeMessage.ChunkStored;
import io.gridfold.intake.IntakeMessage.StoreChunk;
import io.gridfold.ledger.LeaderMessage;
import io.gridfold.ledger.LedgerMessage;
import io.gridfold.ledger.LedgerMessage.Entries;
import io.gridfold.ledger.LedgerMessage.LedgerImage;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.client.Workload;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.OldDisk;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.SimNetwork.Weather;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes run under one name. */
@Execution(ExecutionMode.CONCURRENT)
class NamesakeTest {
  private static final long SETTING_ASIDE_SEED = 39;

  /** Here only a manifest's origin keeps a tile from being set aside. */
  private static final long ORIGIN_SEED = 328;

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aCloneWaitsUntilTheOriginalStops(int index) {
    var scene = new Scene(index, 4);
    Member original = scene.nodes.get(index);
    Member clone = scene.copy(original, "b", scene.contacts(""));
    scene.assertRefuse(List.of(clone), 5);
    assertTrue(Scene.service(clone).whyUnready().contains(original.host().address()));
    for (Member node : Stream.concat(scene.nodes.stream(), Stream.of(clone)).toList()) {
      assertTrue(scene.warnings(node).contains("Two processes are named " + original.name()));
    }

    // Neither a stall nor the others' restarts let the clone in.
    original.host().pause();
    scene.world.runFor(800 * MILLIS);
    original.host().resume();
    scene.nodes.stream()
        .filter(node -> !node.equals(original))
        .forEach(node -> node.host().reboot());
    scene.assertRefuse(List.of(clone), 5);
    scene.assertServe(scene.nodes);
    assertEquals(1, original.host().starts());

    scene.stop(original);
    scene.assertServe(List.of(clone));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aRestartAfterACrashIsRegisteredInAboutASecond(int index) {
    var scene = new Scene(index, 4);
    Member node = scene.nodes.get(index);
    for (boolean reboots : List.of(true, false)) {
      node.host().stop(reboots);
      scene.world.runUntil(node.host()::isUp, SECONDS);
      assertTrue(scene.world.runUntil(node::isReady, 1_800 * MILLIS));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aProcessWhoseNameWasTakenStopsWhenItIsHeardAgain(int index) {
    var scene = new Scene(index, 4);
    Member original = scene.nodes.get(index);
    Member replacement = scene.twin(original, "b", null, scene.contacts(""));
    scene.world.network().isolate(List.of(original.host()));
    scene.assertServe(List.of(replacement));

    scene.world.network().heal();
    scene.assertRefuse(List.of(original), 5);
    assertEquals(2, original.host().starts());
    assertEquals(1, replacement.host().starts());
    scene.assertServe(List.of(replacement));
  }

  /**
   * One voter stores the leader's entries but hears of no commit, so it still makes a majority with
   * the original. The leader must not make another with the replacement. If it is told that the
   * original is heard, it may hand the lead over before the replacement has the name.
   */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, false", "1, true", "2, true", "3, true"})
  void twoProcessesOfOneNameAreNeverBothInAMajority(int seed, boolean told) {
    var scene = new Scene(seed, 3);
    scene.rig.health().await();
    Member leader = scene.rig.health().inLedger("leader").getFirst();
    Member original = scene.rig.health().inLedger("member").getFirst();
    Member unaware = scene.rig.health().inLedger("member").getLast();
    Member replacement = scene.twin(original, "b", null, scene.contacts(""));
    Set<Host> oldSide = Set.of(original.host(), unaware.host());
    Set<Host> link = Set.of(leader.host(), unaware.host());
    var network = scene.world.network();
    network.setFilter((from, to, message) ->
        oldSide.contains(from) == oldSide.contains(to)
            || (link.containsAll(List.of(from, to))
                && !(message instanceof LedgerMessage)
                && (told || !(message instanceof TellReach))));
    network.setWrapper((to, message) ->
        to.equals(unaware.host()) && message instanceof RaftAppend append
            ? new RaftAppend(append.term(), append.previous(), append.entries(), 0, append.ticket())
            : message);

    for (int i = 0; i < 100; i++) {
      List.of(leader, replacement, unaware).forEach(scene.rig.client()::listDatasets);
      scene.world.runFor(50 * MILLIS);
    }

    scene.call(unaware, Service::datasets).join();
    scene.rig.history().check();
    boolean registered = Scene.service(replacement).clusterId() != null;
    assertTrue(registered || told, "the two processes never both had the name");

    network.setFilter((_, _, _) -> true);
    network.setWrapper((_, message) -> message);
    if (!registered) {
      scene.assertServe(List.of(original, unaware));
      scene.assertRefuse(List.of(replacement), 3);
      scene.stop(original);
    }
    scene.assertServe(List.of(replacement, unaware));
  }

  @Test
  void theSyncsOfAProcessThatHasNotLearnedOfItsReplacementCountForNothing() {
    var scene = new Scene(1, 3);
    Member original = scene.nodes.getLast();
    Member replacement = scene.twin(original, "b", null, scene.contacts(""));
    scene.world.network().isolate(List.of(original.host()));
    scene.assertServe(List.of(replacement));
    scene.stop(replacement);

    // Only the original gets chunks, and it gets no news.
    var confirmed = new ArrayList<Message>();
    scene.world.network().heal();
    scene
        .world
        .network()
        .setFilter((_, to, message) ->
            switch (message) {
              case StoreChunk _ -> to.equals(original.host());
              case ChunkStored _ -> confirmed.add(message);
              case Entries _, LedgerImage _, ConsensusMessage _ -> !to.equals(original.host());
              default -> true;
            });
    var acknowledged = new ArrayList<Boolean>();
    for (int i = 0; i < 30; i++) {
      var reading = new Reading("bus", scene.world.nowMillis(), 0, 0, 1);
      var batch = scene.rig.history().dataset("d").newBatch(List.of(reading));
      scene.rig.client().write(scene.nodes.get(i % 2), batch, acknowledged::add);
      scene.world.runFor(100 * MILLIS);
    }
    scene.world.runFor(5 * SECONDS);
    assertFalse(confirmed.isEmpty());
    assertEquals(Collections.nCopies(30, false), acknowledged);
  }

  /** The peer's new process may not know of this start, and so may still hear an earlier one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStartDoesNotCountOnTheAnswerOfAPeersEarlierProcess(boolean reboots) {
    var scene = new Scene(1, 3);
    Host emptied = scene.nodes.get(0).host();
    Host restarted = scene.nodes.get(1).host();
    Host steady = scene.nodes.get(2).host();
    var unheard = new HashSet<>(Set.of(steady));
    scene
        .world
        .network()
        .setFilter((from, to, message) ->
            !(message instanceof ConsensusMessage.BootAnswer
                && to.equals(emptied)
                && unheard.contains(from)));
    emptied.crash();
    emptied.disk().wipe();
    scene.world.runFor(3 * SECONDS);

    unheard.add(restarted);
    restarted.stop(reboots);
    scene.world.runFor(3 * SECONDS);
    unheard.remove(steady);
    assertFalse(scene.world.runUntil(scene.nodes.getFirst()::isReady, 3 * SECONDS));

    unheard.clear();
    scene.rig.health().await();
    scene.assertServe(scene.nodes);
  }

  /**
   * A limit of the guarantees: the replaced process and the emptied member see just what a pair
   * with one empty disk sees. Of three, the third member knows better.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyInAPairDoesAReplacedProcessCountAsAnOldDisk(boolean pair) {
    var scene = new Scene(1, 3);
    Member original = scene.nodes.get(0);
    Member emptied = scene.nodes.get(1);
    Member third = scene.nodes.get(2);
    if (pair) {
      scene.stop(third);
      scene.rig.health().awaitPair(scene.world.nowNanos());
    }
    scene.world.network().isolate(List.of(original.host()));
    Member twin = scene.copy(original, "b", scene.contacts(""));
    scene.assertServe(List.of(twin));
    scene.call(twin, service -> service.create("newer")).join();

    scene.nodes.forEach(scene.rig.cluster()::unwatch);
    List.of(twin, third).forEach(scene::stop);
    emptied.host().reboot();
    emptied.host().disk().wipe();
    scene.world.network().heal();
    scene.world.runFor(30 * SECONDS);
    var listed = scene.call(emptied, Service::datasets);
    assertEquals(pair, !listed.isCompletedExceptionally());
    assertTrue(!pair || listed.join().datasets().size() == 1);
  }

  /** That one has rebooted, and needs the original's answer to its roll call. */
  @Test
  void aRunningOriginalSaysWhatToDoWhenOnlyOneMemberKnowsOfItsLostTwin() {
    var scene = new Scene(1, 3);
    // A process that began on an empty folder has no history to guard.
    scene.nodes.forEach(node -> node.host().reboot());
    scene.rig.health().await();
    Member witness = scene.rig.health().inLedger("leader").getFirst();
    Member original = scene.rig.health().inLedger("member").getFirst();
    Member unaware = scene.rig.health().inLedger("member").getLast();
    var network = scene.world.network();
    network.isolate(List.of(original.host()));
    network.setFilter((_, _, message) -> !(message instanceof LeaderMessage.Join));
    Member twin = scene.copy(original, "b", scene.contacts(""));
    scene.world.runFor(2 * SECONDS);
    network.isolate(List.of(unaware.host()));
    network.setFilter((_, _, _) -> true);
    scene.world.runFor(SECONDS);

    scene.rig.cluster().remove(twin);
    witness.host().reboot();
    network.heal();
    network.isolate(List.of(unaware.host()));
    scene.world.runFor(10 * SECONDS);
    assertTrue(original.waitsWith("never made"), Scene.service(original)::whyUnready);

    network.heal();
    OldDisk.watch(scene.world, original);
    scene.rig.health().await();
    scene.assertServe(scene.nodes);
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(1, 60).filter(seed -> seed != SETTING_ASIDE_SEED);
  }

  /** Its checkpoint is newer than its note of the chain, and the twin has replaced its stamp. */
  @Test
  void aNodeThatGetsItsNameBackKeepsATilesSecondCopy() {
    everyPromiseHoldsWhileTwinsTakeTheNameFromEachOther(SETTING_ASIDE_SEED);
    everyPromiseHoldsWhileTwinsTakeTheNameFromEachOther(ORIGIN_SEED);
  }

  /**
   * Most partitions leave each twin with a share of the others, which is when both could be part of
   * a majority. The history, the audit and the healing are the judges.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyPromiseHoldsWhileTwinsTakeTheNameFromEachOther(long seed) {
    var scene = new Scene(seed, seed % 3 == 0 ? 4 : 3);
    World world = scene.world;
    Member original = world.pick(scene.nodes);
    SimDisk.Image image = world.chance(0.7) ? original.host().disk().snapshot() : null;
    Member twin = scene.twin(original, "b", image, scene.contacts(""));
    var workload = new Workload(scene.rig.cluster(), scene.rig.client(), scene.rig.history());
    for (int step = 0; step < 12; step++) {
      strike(world, original.host(), twin.host());
      for (int asks = world.random().nextInt(1, 40); asks > 0; asks--) {
        scene.rig.client().write(twin, workload.newBatch(), Outcome.IGNORE);
        scene.rig.client().listDatasets(world.pick(scene.nodes));
        world.runFor(world.random().nextLong(200 * MILLIS));
      }
      world.hosts().forEach(Host::resume);
    }
    world.network().heal();
    world.network().setWeather(Weather.CALM);
    workload.stop();
    scene.rig.history().check();
    scene.rig.cluster().remove(twin);
    OldDisk.watch(world, original);
    scene.rig.health().await();
    scene.assertServe(scene.nodes);
  }

  private static void strike(World world, Host original, Host twin) {
    Host one = world.chance(0.5) ? original : twin;
    Host other =
        world.pick(world.hosts().stream().filter(host -> !host.id().equals(one.id())).toList());
    world.network().heal();
    switch (world.random().nextInt(8)) {
      case 0, 1 -> world.network().isolate(List.of(one));
      case 2 -> one.pause();
      case 3 -> {
        world.network().setWeather(world.chance(0.5) ? Weather.ROUGH : Weather.CALM);
        one.skewWallClock(world.random().nextLong(-100_000, 100_000));
        // Only a start with no voucher takes its number from the clock.
        one.reboot();
      }
      case 4 -> {
        world.network().isolate(List.of(one));
        world.runFor(world.random().nextLong(2 * SECONDS));
        split(world, one, other);
      }
      case 5 -> {
        split(world, one, other);
        world.hosts().stream().filter(host -> !host.id().equals(one.id())).forEach(Host::losePower);
      }
      default -> split(world, one, other);
    }
  }

  private static void split(World world, Host one, Host other) {
    world.network().heal();
    world.network().isolate(List.of(one, other));
  }
}
