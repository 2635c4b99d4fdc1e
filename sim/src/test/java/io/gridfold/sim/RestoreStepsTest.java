package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.client.Client.naming;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.api.RestoreStep;
import io.gridfold.api.Service;
import io.gridfold.reading.Box;
import io.gridfold.reading.Hours;
import io.gridfold.reading.Periods;
import io.gridfold.reading.Scan;
import io.gridfold.reading.Tags;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a restore tells one node holds at all of them, and outlives their restarts. */
class RestoreStepsTest {
  private static final RestoreStep BEGIN =
      RestoreStep.beginning(Tags.parse("class:car"), "", "a", Periods.of(100, 200), 0);

  private final World world = new World(1);
  private final Rig rig =
      Rig.start(world, Settings.standard(256 << 20).with("snapshotEvery", 5), 3, 3);
  private int id;

  @BeforeEach
  void begin() {
    settle();
    await(nodes().getFirst().restore("speed", BEGIN, 0)).join();
    id = await(nodes().getFirst().datasets()).join().ids().get("speed");
  }

  @Test
  void theMissingTimesAreRefusedEverywhere() {
    await(
            nodes()
                .getLast()
                .restore("speed", RestoreStep.finishing(id, "a", Periods.of(150, 900)), 0))
        .join();
    restartAfterASnapshot();
    for (Service node : nodes()) {
      assertEquals(BEGIN.tags(), node.tags("speed"));
      assertTrue(export(node, 149).exceptionNow().getMessage().contains("the restore of speed"));
      export(node, 150).join();
    }
  }

  @Test
  void theStatusWarnsUntilItIsFinished() {
    Service node = nodes().getLast();
    assertTrue(await(node.status()).join().warnings().toString().contains("The restore of speed"));
    await(node.restore("speed", RestoreStep.finishing(id, "a", Periods.ALL), 0)).join();
    assertFalse(await(node.status()).join().warnings().toString().contains("restore"));
  }

  @Test
  void aLateReportMissesTheNextDatasetOfThatName() {
    Service node = nodes().getFirst();
    await(naming(node).delete("speed")).join();
    await(node.restore("speed", BEGIN, 0)).join();
    var late = await(node.restore("speed", RestoreStep.finishing(id, "", Periods.ALL), 0));
    assertEquals(Refusal.Reason.NOT_FOUND, ((Refusal) late.exceptionNow()).reason());
    assertTrue(export(node, 0).isCompletedExceptionally());
  }

  @Test
  void aRunsNoteReplacesItsLastAndGoesWithItsDataset() {
    Service node = nodes().getFirst();
    await(node.restore("speed", RestoreStep.noting(id, "an-hour", "first"), 0)).join();
    await(node.restore("speed", RestoreStep.noting(id, "a-week", "second"), 0)).join();
    await(node.restore("speed", RestoreStep.noting(id, "a-day", "first"), 0)).join();
    restartAfterASnapshot();
    assertEquals(List.of("a-week", "a-day"), notes());
    await(naming(nodes().getFirst()).delete("speed")).join();
    assertEquals(List.of(), notes());
  }

  private List<String> notes() {
    var part = nodes().getLast().exportAll(Scan.ALL.during(new Hours(1, 1)), OptionalLong.empty());
    return await(part).join().catalog().origins();
  }

  @Test
  void aBackupIsToldTheCutThatMadeEachDataset() {
    long before = await(nodes().getFirst().datasets()).join().cut();
    long made = await(nodes().getFirst().create("noise")).join();
    await(nodes().getFirst().declare("noise", BEGIN.tags())).join();
    restartAfterASnapshot();
    long bornAt = await(nodes().getLast().exportAll()).join().catalog().births().get("noise");
    assertTrue(before < bornAt && bornAt <= made, before + ", " + bornAt + ", " + made);
  }

  private void restartAfterASnapshot() {
    for (int other = 0; other < 20; other++) {
      await(nodes().getFirst().create("other" + other)).join();
    }
    rig.cluster().members().forEach(member -> member.host().crash());
    settle();
  }

  private void settle() {
    world.runFor(10 * SECONDS);
    rig.health().await();
    world.runFor(10 * SECONDS);
  }

  private CompletableFuture<?> export(Service node, long fromMillis) {
    return await(node.export("speed", List.of(Box.ALL.during(fromMillis, Box.FOREVER)), Scan.ALL));
  }

  private List<Service> nodes() {
    return rig.cluster().members().stream().map(member -> member.service().orElseThrow()).toList();
  }

  private <T> CompletableFuture<T> await(CompletableFuture<T> done) {
    assertTrue(world.runUntil(done::isDone, 6 * SECONDS));
    return done;
  }
}
