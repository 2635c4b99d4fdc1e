package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.intake.Chunk;
import io.gridfold.intake.IntakeMessage.Append;
import io.gridfold.intake.IntakeMessage.FetchedChunks;
import io.gridfold.merge.MergeMessage.Pull;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimNetwork.Weather;
import io.gridfold.tile.TileMessage.Read;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How long the clients of sound nodes wait when another node fails. A message takes up to 1 ms. */
@Execution(ExecutionMode.CONCURRENT)
final class FailoverTest {
  @ParameterizedTest
  @CsvSource({"1, 3, 60", "2, 3, 60", "3, 3, 60", "4, 9, 90"})
  void aKilledLeaderIsReplacedWithNoTimer(long seed, int nodes, long mostMillis) {
    var outage = new Outage(seed, nodes);
    outage.strike(outage.victim(true)::crash);
    outage.assertWritesWithin(mostMillis);
    outage.finish();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aKilledWritersBatchesGoElsewhereAtOnce(long seed) {
    var outage = new Outage(seed, 3);
    outage.strike(outage.victim(false)::crash);
    outage.assertWritesWithin(60);
    assertEquals(Set.of(), outage.candidacies);
    outage.finish();
  }

  @ParameterizedTest
  @CsvSource({"1, true", "2, true", "3, false", "4, false"})
  void aLeaderThatClosesNoConnectionCostsOneTimeOutAndOneElection(long seed, boolean pauses) {
    var outage = new Outage(seed, 3);
    Host leader = outage.victim(true);
    outage.strike(pauses ? leader::pause : leader::losePower);
    assertTrue(outage.worstWriteMillis > 250, "its peers cannot have known so soon");
    outage.assertWritesWithin(420);
    assertEquals(1, outage.candidacies.size(), outage.candidacies::toString);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aPausedWritersBatchesLeaveOnceItIsSilentAndCountOnce(long seed) {
    var outage = new Outage(seed, 3);
    Host writer = outage.victim(false);
    outage.strike(writer::pause);
    outage.assertWritesWithin(120);
    writer.resume();
    outage.finish();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aShareLeavesAKilledReplicaBeforeItWouldBeProbed(long seed) {
    var outage = new Outage(seed, 4);
    var scene = outage.scene;
    outage.gateways.removeAll(scene.replicas());
    scene.nodes().forEach(scene.rig.cluster()::holdDown);
    var asked = new ArrayList<Host>();
    scene
        .world
        .network()
        .setSpy((_, to, message) -> {
          if (message instanceof Read && asked.isEmpty()) {
            asked.add(to);
            scene.world.after(0, to::crash);
          }
        });
    outage.load(100 * MILLIS);
    assertEquals(1, asked.size());
    assertTrue(outage.worstQueryMillis < 20, outage.worstQueryMillis + " ms");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aReturningNodeCatchesUpAtLeisureAndGetsNoShareUntilItIsReady(long seed) {
    var outage = new Outage(seed, 4);
    var scene = outage.scene;
    outage.gateways.removeAll(scene.replicas());
    var asked = new ArrayList<Host>();
    var catchingUp = new HashSet<Host>();
    scene
        .world
        .network()
        .setSpy((from, to, message) -> {
          if (message instanceof Read) {
            asked.add(to);
          } else if (message instanceof Pull pull && !pull.urgent()) {
            catchingUp.add(from);
          }
        });
    Member node = scene.replicas().stream().filter(outage::writes).findFirst().orElseThrow();
    scene.rig.cluster().holdDown(node);
    node.host().crash();
    outage.load(100 * MILLIS);

    // Its tile draws level, but it stays unready while it lacks some of the buffer.
    scene.swallow((_, message) -> message instanceof FetchedChunks);
    scene.rig.cluster().release(node);
    asked.clear();
    outage.load(3 * SECONDS);
    assertEquals(Set.of(node.host()), catchingUp);
    assertFalse(node.isReady() || asked.contains(node.host()));

    scene.swallow((_, _) -> false);
    assertTrue(scene.world.runUntil(node::isReady, 30 * SECONDS));
    for (int second = 0; !asked.contains(node.host()); second++) {
      assertTrue(second < 10, "it is passed over for good");
      outage.load(SECONDS);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aClusterThatIsMerelySlowGetsFewBatchesTwice(long seed) {
    var outage = new Outage(seed, 3);
    var world = outage.scene.world;
    var sent = new ArrayList<Chunk>();
    world
        .network()
        .setSpy((_, _, message) -> {
          if (message instanceof Append append) {
            sent.add(append.requests());
          }
        });
    world.network().setWeather(new Weather(40 * MILLIS, 0, 0, 0, 1));
    world.hosts().forEach(host -> host.setSyncNanos(10 * MILLIS));
    outage.load(2 * SECONDS);
    long batches = sent.stream().distinct().count();
    assertTrue(batches > 50 && sent.size() <= batches * 1.05, sent.size() + " for " + batches);
  }
}
