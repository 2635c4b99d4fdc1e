package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.intake.IntakeMessage.FetchedChunks;
import io.gridfold.intake.IntakeMessage.StoreChunk;
import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A chunk that a start finds only in the page cache, or not at all, is no copy. */
final class UnsyncedChunksTest {
  private static final long NEVER = 3_600 * SECONDS;

  private Scene scene;
  private Health health;
  private Member leader;
  private Member other;
  private Member absent;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aPairKeepsAChunkWhoseWriterWasKilledBeforeItsSync(int seed) {
    start(seed);
    strikeAtTheNextChunk(host -> host.crashBeforeSync(1));
    loseAllButTheRestartedNodesDisk();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aPairKeepsAChunkWhoseSyncFailed(int seed) {
    start(seed);
    strikeAtTheNextChunk(host -> host.disk().setFailNextSync(true));
    loseAllButTheRestartedNodesDisk();
  }

  @Test
  void aReadyNodeThatLacksAnAcknowledgedChunkSaysSo() {
    start(1);
    scene.swallow((to, message) ->
        to.equals(other.host())
            && (message instanceof StoreChunk || message instanceof FetchedChunks));
    scene.write(leader, scene.newReadings(5));
    scene.world.runFor(5 * SECONDS);
    assertTrue(health.shows(other, "catching_up"));
    assertTrue(
        health.warns("lack some of their share of the intake buffer or the ledger: " + other));

    scene.swallow((_, _) -> false);
    health.await();
    assertFalse(health.warns("intake buffer"));
  }

  /** No checkpoint falls due, so the buffer holds the only copies. */
  private void start(int seed) {
    var settings =
        Scene.oneTile()
            .with("giveUpNanos", NEVER)
            .with("checkpointNanos", NEVER)
            .with("logFileBytes", 1L << 20);
    scene = new Scene(seed, settings, 3);
    health = scene.rig.health();
    leader = health.inLedger("leader").getFirst();
    other = health.inLedger("member").getFirst();
    absent = health.inLedger("member").getLast();
    scene.write(leader, scene.newReadings(20));
    scene.world.runFor(SECONDS);
  }

  /** The victim is not the chunk's writer, so the other two still commit it. */
  private void strikeAtTheNextChunk(Consumer<Host> blow) {
    boolean[] struck = {false};
    scene
        .world
        .network()
        .setFilter((from, to, message) -> {
          if (message instanceof StoreChunk
              && !to.equals(from)
              && !to.equals(leader.host())
              && !struck[0]) {
            struck[0] = true;
            if (to.equals(absent.host())) {
              Member victim = absent;
              absent = other;
              other = victim;
            }
            blow.accept(to);
          }
          return true;
        });
    scene.write(leader, scene.newReadings(5));
    scene.world.runFor(3 * SECONDS);
    health.await();
    assertTrue(struck[0]);
  }

  private void loseAllButTheRestartedNodesDisk() {
    scene.rig.cluster().holdDown(absent);
    absent.host().losePower();
    health.awaitPair(scene.world.nowNanos());
    other.host().losePower();
    leader.host().losePower();
    leader.host().disk().wipe();

    scene.export(leader);
    scene.ask(other);
    assertTrue(scene.rig.history().check().exact() >= 2);
  }
}
