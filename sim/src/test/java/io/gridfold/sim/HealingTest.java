package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Export;
import io.gridfold.control.health.ControlMessage;
import io.gridfold.intake.IntakeMessage;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What random seeds have found, staged so that it does not depend on what a seed does. */
class HealingTest {
  private final World world = new World(1);

  @Test
  void aDrainedNodeStaysDrainedThroughARestart() {
    Rig rig = start(4, 4);
    Member node = rig.cluster().members().getLast();
    drain(rig, node);
    rig.cluster().holdDown(node);
    node.host().crash();
    world.runFor(5 * SECONDS);
    rig.cluster().release(node);
    world.runFor(5 * SECONDS);
    assertTrue(rig.health().shows(node, "drained"));
  }

  @Test
  void aNodeRejoinsThoughAllItsSeedsHaveLeft() {
    Rig rig = start(7, 7);
    for (Member founder : List.copyOf(rig.cluster().members().subList(0, 3))) {
      drain(rig, founder);
      rig.cluster().remove(founder);
    }
    Member node =
        rig.cluster().members().stream()
            .filter(each -> !rig.health().inLedger("leader", "member").contains(each))
            .findAny()
            .orElseThrow();
    node.host().crash();
    node.host().disk().wipe();
    world.runFor(5 * SECONDS);
    assertTrue(node.isReady());
  }

  @Test
  void copiesOnOneMachineAcknowledgeNothing() {
    Rig rig = start(9, 3);
    Member leader = rig.health().inLedger("leader").getFirst();
    write(rig, leader, Outcome.IGNORE);
    world.runFor(SECONDS);
    List<String> near = rig.cluster().on(leader.machine()).stream().map(Member::name).toList();
    // The other machines still vote, but they are given up and store no chunk.
    world
        .network()
        .setFilter((from, to, message) ->
            near.containsAll(List.of(from.toString(), to.toString()))
                || !(message instanceof ControlMessage || message instanceof IntakeMessage));
    world.runFor(6 * SECONDS);
    write(rig, leader, acknowledged -> assertFalse(acknowledged));
    world.runFor(6 * SECONDS);
    assertEquals(1, world.meters().count("client write answered"));
    assertEquals(1, world.meters().count("client write UNAVAILABLE"));
  }

  @Test
  void anEmptiedLedgerMemberIsNotReadyUntilItsLogCounts() {
    Rig rig = start(3, 3);
    List<Member> followers = rig.health().inLedger("member");
    Member emptied = followers.getFirst();
    world.network().block(List.of(emptied.host()), List.of(followers.getLast().host()));
    emptied.host().crash();
    emptied.host().disk().wipe();
    world.runFor(5 * SECONDS);
    assertTrue(rig.health().shows(emptied, "catching_up"));
    world.network().heal();
    world.runFor(2 * SECONDS);
    assertTrue(rig.health().shows(emptied, "up"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTrickleOfTinyWritesIsTrimmedWithoutANodeThatIsStillWaitedFor(boolean overlap) {
    Rig rig = Rig.start(world, Settings.tiny().with("giveUpNanos", 3_600 * SECONDS), 3, 3);
    rig.health().await();
    Member away = rig.health().inLedger("member").getFirst();
    Member gateway = rig.health().inLedger("leader").getFirst();
    rig.cluster().holdDown(away);
    away.host().crash();
    world.runFor(2 * SECONDS);
    long trims = world.meters().count("gridfold_buffer_trims_total");
    // Writes that overlap share their cuts, so it takes more of them to make as many.
    long lastCut = rig.audit().cut() + 1_500;
    var waiting = new AtomicInteger();
    for (int i = 0; overlap ? rig.audit().cut() < lastCut : i < 1_500; i++) {
      waiting.incrementAndGet();
      write(
          rig,
          gateway,
          acknowledged -> {
            assertTrue(acknowledged);
            waiting.decrementAndGet();
          });
      world.runFor(SECONDS / 100);
      assertTrue(overlap || world.runUntil(() -> waiting.get() == 0, 5 * SECONDS));
    }
    assertTrue(world.meters().count("gridfold_buffer_trims_total") >= trims + 2);
    rig.cluster().release(away);
    rig.health().await();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowExportsThatFitNeitherMemoryNorDiskAreBrokenOffButForTheOldest(boolean slabs) {
    Settings settings =
        Settings.tiny()
            .with("memoryBytes", 1L << 19)
            .with("hotBytes", slabs ? 1L << 20 : 0L)
            .with("checkpointNanos", 3_600 * SECONDS)
            .with("tileMaxRows", 1L << 20)
            .with("tileRowsPerSecond", 1 << 20);
    Rig rig = Rig.start(world, settings, 1, 1);
    rig.health().await();
    Member node = rig.anyNode();
    var exports = new ArrayList<CompletableFuture<Export>>();
    for (int i = 0; i < 40; i++) {
      for (int row = 0; row < 20; row++) {
        long seals = world.meters().count("gridfold_seals_total");
        write(rig, node, Outcome.IGNORE);
        if (world.runUntil(
            () -> world.meters().count("gridfold_seals_total") > seals, SECONDS / 50)) {
          // Only now do the exports alone have those rows, and want them on the disk.
          node.host().disk().fill(0);
          world.runFor(SECONDS);
          node.host().disk().makeRoom();
          world.runFor(SECONDS);
        }
      }
      exports.add(node.service().orElseThrow().exportAll());
    }
    node.host().disk().fill(0);
    world.runFor(10 * SECONDS);
    var pages = exports.stream().map(export -> export.getNow(null).next()).toList();
    world.runFor(SECONDS);
    assertTrue(pages.getFirst().getNow(null).isPresent());
    assertTrue(pages.stream().anyMatch(CompletableFuture::isCompletedExceptionally));
  }

  private Rig start(int nodes, int machines) {
    Rig rig = Rig.start(world, Settings.tiny(), nodes, machines);
    rig.health().await();
    return rig;
  }

  private static void drain(Rig rig, Member node) {
    rig.insist("a drain", outcome -> rig.client().drain(rig.anyNode(), node, outcome));
    rig.health().await(() -> rig.health().shows(node, "drained"), "the drain goes on");
  }

  private void write(Rig rig, Member node, Outcome outcome) {
    var reading = new Reading("car", world.nowMillis(), 0, 0, 1);
    rig.client().write(node, rig.history().dataset("d").newBatch(List.of(reading)), outcome);
  }
}
