package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Refusal;
import io.gridfold.env.HeapShare;
import io.gridfold.ledger.map.NodeInfo.MachineShare;
import io.gridfold.merge.MergeMessage.Slices;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes that are large for the nodes' memory. */
class LargeWritesTest {
  private static final Settings SETTINGS =
      Scene.oneTile()
          .with("memoryBytes", 4L << 20)
          .with("bufferBytes", 1L << 30)
          .with("pageBytes", 8 << 10)
          .with("leafRows", 256)
          .with("tailRows", 2_048)
          .with("slabRows", 16_384)
          .with("binRows", 1_024)
          .with("segmentRows", 65_536);

  private static final long UNSEALED_BYTES = SETTINGS.tuning().bytesFor(HeapShare.UNSEALED_ROWS);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCutThatIsLargerThanTheShareForUnsealedRowsStaysWithinIt(boolean losePower) {
    var scene = new Scene(1, SETTINGS, 3);
    scene.write(scene.rig.anyNode(), scene.newReadings(1));
    scene.write(scene.rig.anyNode(), scene.newReadings(80_000));
    if (losePower) {
      scene.world.runFor(600 * MILLIS);
      scene.nodes().forEach(node -> node.host().losePower());
    }
    scene.finish();
    long peak = scene.world.meters().peak("gridfold_unsealed_bytes");
    assertTrue(peak < UNSEALED_BYTES * 5 / 4, peak + " bytes were unsealed");
  }

  @Test
  void aWriteThatTheSmallestNodeCannotHoldIsRefusedUntilThatNodeHasLeft() {
    var scene = new Scene(1, SETTINGS.with("memoryBytes", 256L << 20), 4);
    Member small = scene.nodes().getFirst();
    small.resize(SETTINGS.with("memoryBytes", 36L << 20));
    small.host().crash();
    scene.world.runFor(SECONDS);
    scene.rig.health().await(small::isReady, "it does not start");

    var rows = new RowsBuilder(60_000);
    while (rows.size() < 60_000) {
      rows.add("x".repeat(64), scene.world.nowMillis(), 0, 0, rows.size());
    }
    Member gateway = scene.nodes().getLast();
    var large = rows.build();
    var done = gateway.service().orElseThrow().write("large", large);
    scene.world.runUntil(done::isDone, SECONDS);
    var refusal = (Refusal) done.exceptionNow();
    assertEquals(Refusal.Reason.TOO_LARGE, refusal.reason());
    assertTrue(refusal.getMessage().contains("smallest node, " + small.name()));

    scene.rig.insist("a drain", outcome -> scene.rig.client().drain(gateway, small, outcome));
    scene.rig.health().await(() -> scene.rig.health().shows(small, "drained"), "it is not drained");
    scene.rig.cluster().remove(small);
    scene.world.runFor(3 * SECONDS);
    var again = gateway.service().orElseThrow().write("large", large);
    scene.world.runUntil(again::isDone, 5 * SECONDS);
    again.join();
  }

  @Test
  void aSmallNodeSetsTheLimitEvenIfItWentDownBeforeItWasAsked() {
    var scene =
        new Scene(1, SETTINGS.with("memoryBytes", 256L << 20).with("giveUpNanos", 60 * SECONDS), 4);
    Member small = scene.nodes().getFirst();
    small.setShare(new MachineShare("0", 1, 512));
    small.host().crash();
    scene.world.runFor(SECONDS);
    scene.rig.health().await(small::isReady, "it does not start");
    small.host().pause();

    var rows = new RowsBuilder(150_000);
    while (rows.size() < 150_000) {
      rows.add("x".repeat(64), scene.world.nowMillis(), 0, 0, rows.size());
    }
    var done = scene.nodes().getLast().service().orElseThrow().write("large", rows.build());
    scene.world.runUntil(done::isDone, 5 * SECONDS);
    assertEquals(Refusal.Reason.TOO_LARGE, ((Refusal) done.exceptionNow()).reason());
  }

  @Test
  void aNodeThatCannotApplyStopsPullingHoweverManyTilesItHas() {
    var scene =
        new Scene(
            1, SETTINGS.with("checkpointNanos", 60 * SECONDS).with("memoryBytes", 2L << 20), 3);
    Member slow = scene.nodes().getFirst();
    Member other = scene.nodes().getLast();
    scene.swallow((to, message) -> to.equals(slow.host()) && message instanceof Slices);
    for (int dataset = 0; dataset < 30; dataset++) {
      Batch batch = scene.rig.history().dataset("d" + dataset).newBatch(scene.newReadings(4_000));
      scene.rig.insist("a write", outcome -> scene.rig.client().write(other, batch, outcome));
    }

    // It then has room for the ledger, but not for a checkpoint.
    slow.host().disk().fill(SETTINGS.tuning().reserveBytes() - 1);
    long[] pulledBytes = {0};
    scene.swallow((to, message) -> {
      pulledBytes[0] +=
          to.equals(slow.host()) && message instanceof Slices ? message.bulkBytes() : 0;
      return false;
    });
    scene.world.runFor(2 * SECONDS);
    assertTrue(pulledBytes[0] > 0 && pulledBytes[0] < 1 << 20, pulledBytes[0] + " were pulled");
    slow.host().disk().makeRoom();
    scene.nodes().forEach(scene::export);
    scene.rig.history().check();
  }
}
