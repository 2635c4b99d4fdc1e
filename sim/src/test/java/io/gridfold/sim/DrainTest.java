package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.ClusterStatus;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A drain never costs a tile its third copy or its third machine. */
class DrainTest {
  private final World world = new World(1);
  private Rig rig;

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 2", "0, 3", "0, 1"})
  void aDrainingNodeTakesCopiesWhileNobodyElseCan(int drained, int destroyed) {
    start(4, 4);
    Member leaver = node(drained);
    drain(leaver);
    world.runFor(500 * MILLIS);
    rig.cluster().remove(node(destroyed));

    world.runFor(5 * SECONDS);
    rig.health()
        .await(
            () ->
                status().tiles().stream()
                    .allMatch(tile -> tile.healthy().size() == 3 && tile.replicas().size() == 3),
            "tiles stay on two copies");
    assertTrue(rig.health().shows(leaver, "draining"));
    assertTrue(status().warnings().getFirst().contains("its drain is paused"));

    rig.cluster().join("new", List.of(leaver.host().id()));
    rig.health().await(() -> rig.health().shows(leaver, "drained"), "the drain stays paused");
    rig.cluster().remove(leaver);
    checkHealed();
  }

  @Test
  void aDrainedNodeThatStillRunsIsTakenBackAndItsDrainCanBeCancelled() {
    start(4, 4);
    Member leaver = node(3);
    drain(leaver);
    rig.health().await(() -> rig.health().shows(leaver, "drained"), "the drain goes on");
    rig.cluster().remove(node(0));
    world.runFor(8 * SECONDS);
    assertTrue(rig.health().shows(leaver, "draining"));
    assertTrue(status().warnings().getFirst().endsWith("drain --cancel " + leaver.name()));

    rig.insist("a cancel", outcome -> rig.client().cancelDrain(rig.anyNode(), leaver, outcome));
    checkHealed();
  }

  @Test
  void aDrainedNodeThatWasTakenBackCanStillBeDeleted() {
    start(4, 4);
    Member leaver = node(3);
    drain(leaver);
    rig.health().await(() -> rig.health().shows(leaver, "drained"), "the drain goes on");
    node(0).host().pause();
    world.runFor(8 * SECONDS);
    assertTrue(rig.health().shows(leaver, "draining"));
    write("new");

    rig.cluster().remove(leaver);
    node(0).host().resume();
    write("newer");
    checkHealed();
  }

  @Test
  void aNewTileGetsThreeLiveCopiesBeforeTheLostNodeIsGivenUp() {
    start(4, 4, Settings.tiny().with("giveUpNanos", 600 * SECONDS));
    drain(node(3));
    rig.cluster().remove(node(0));
    world.runFor(3 * SECONDS);
    write("new");
    world.runFor(2 * SECONDS);
    assertEquals(3, status().tiles().getLast().healthy().size());
  }

  @Test
  void theOnlyNodeOfAThirdMachineCannotBeDrained() {
    start(4, 3);
    var outcomes = new ArrayList<Boolean>();
    rig.client().drain(node(0), node(1), outcomes::add);
    world.runFor(2 * SECONDS);
    assertEquals(List.of(false), outcomes);
    assertFalse(rig.health().shows(node(1), "draining"));
    drain(node(3));
    rig.health().await(() -> rig.health().shows(node(3), "drained"), "the drain goes on");
  }

  /** The tile has four replicas by then, and the three that stay are on two machines. */
  @Test
  void aSlowCopyToAThirdMachineIsNotCalledOff() {
    var scene = new Scene(1, Scene.oneTile().with("copyBytesPerSecond", 16_384L), 3);
    rig = scene.rig;
    scene.write(node(0), scene.newReadings(2_000));
    scene.awaitTrim();
    Member third = rig.cluster().join("new", List.of(node(0).host().id()));
    third.host().disk().fill(Settings.tiny().tuning().reserveBytes() / 2);
    rig.cluster().join(node(0).machine(), List.of(node(0).host().id()));
    rig.health().await();
    drain(node(2));
    rig.health().await(() -> scene.replicas().size() == 4, "no copy goes to the shared machine");

    third.host().disk().makeRoom();
    rig.health().await(() -> rig.health().shows(node(2), "drained"), "the drain goes on");
    rig.cluster().remove(node(2));
    checkHealed();
  }

  @Test
  void theOnlyMemberOfTheLedgerCannotBeDrained() {
    start(1, 1);
    for (String name : List.of("b", "c", "d")) {
      rig.cluster().join(name, List.of(node(0).host().id()));
    }
    world.runFor(10 * SECONDS);
    var drain = node(0).service().orElseThrow().drain(node(0).name());
    world.runFor(2 * SECONDS);
    assertTrue(drain.isCompletedExceptionally());
    assertTrue(drain.exceptionNow().getMessage().contains("would leave too few nodes"));
  }

  private void start(int nodes, int machines) {
    start(nodes, machines, Settings.tiny());
  }

  /** Enough tiles that a drain takes a few seconds. */
  private void start(int nodes, int machines, Settings settings) {
    rig = Rig.start(world, settings, nodes, machines);
    rig.health().await();
    for (int i = 0; i < 40; i++) {
      write("d" + i);
    }
    world.runFor(2 * SECONDS);
  }

  private void write(String dataset) {
    var reading = new Reading("car", world.nowMillis(), 0, 0, 1);
    var batch = rig.history().dataset(dataset).newBatch(List.of(reading));
    rig.insist("a write", outcome -> rig.client().write(rig.anyNode(), batch, outcome));
  }

  private void drain(Member node) {
    rig.insist("a drain", outcome -> rig.client().drain(rig.anyNode(), node, outcome));
  }

  private void checkHealed() {
    rig.health().await();
    rig.insist("an export", outcome -> rig.client().exportAll(rig.anyNode(), outcome));
    rig.history().check();
  }

  private Member node(int number) {
    return rig.cluster().members().stream()
        .filter(member -> member.name().equals("n" + number))
        .findAny()
        .orElseThrow();
  }

  private ClusterStatus status() {
    return rig.health().latest().orElseThrow();
  }
}
