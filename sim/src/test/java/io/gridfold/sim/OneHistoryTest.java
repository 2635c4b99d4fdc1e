package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.control.ControlMessage.TellHistory;
import io.gridfold.ledger.History;
import io.gridfold.ledger.HistoryFiles;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import io.gridfold.sim.world.SimDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No node of a lone founder takes its one history for two. A node that stops fails the test. */
final class OneHistoryTest {
  private Scene scene;
  private Member founder;
  private Member steady;
  private Member away;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverStartsAreCutShortOrLeaveNoRecord(long seed) {
    grow(seed);
    for (int step = 0; step < 8; step++) {
      switch (scene.world.random().nextInt(5)) {
        case 0 -> runAnEarlierRelease();
        case 1 -> harmACopy(scene.world.pick(scene.nodes()).host());
        case 2 -> scene.rig.cluster().release(away);
        default -> cutStartsShort(scene.world.chance(0.7) ? founder : away);
      }
      write();
      if (scene.world.chance(0.3)) {
        scene.rig.cluster().holdDown(away);
        away.host().losePower();
      }
    }
    scene.finish();
  }

  /** Otherwise two crashes could strike it from the list, and its follower would be disowned. */
  @Test
  void aFounderTellsOfAStartOnlyOnceThatIsOnItsDisk() {
    grow(1);
    Host host = founder.host();
    var stored = new ArrayList<Boolean>();
    scene
        .world
        .network()
        .setFilter((from, _, message) -> {
          if (from == host && message instanceof TellHistory told) {
            History filed = HistoryFiles.read(host.disk().durable()).newest();
            stored.add(filed.spans().equals(told.history().spans()));
          }
          return true;
        });
    host.setStalls(0.3, 200 * MILLIS);
    for (int start = 0; start < 10; start++) {
      host.losePower();
      write();
    }
    assertEquals(Set.of(true), Set.copyOf(stored));
  }

  private void grow(long seed) {
    scene = new Scene(seed, Scene.oneTile(), 1);
    founder = scene.nodes().getFirst();
    steady = scene.rig.cluster().join("m1", List.of(founder.host().id()));
    away = scene.rig.cluster().join("m2", List.of(founder.host().id()));
    scene.rig.health().await();
  }

  /** A founder that starts waits to hear from a node that its map has as up. */
  private void write() {
    scene.write(founder, scene.newReadings(2));
    assertTrue(scene.world.runUntil(steady::isReady, 30 * SECONDS));
    scene.world.runFor(SECONDS);
  }

  /** Each start ends a few disk calls after it has registered, or about then. */
  private void cutStartsShort(Member node) {
    scene.rig.cluster().release(node);
    Host host = node.host();
    host.crash();
    for (int start = 0; start < 3; start++) {
      assertTrue(scene.world.runUntil(host::isUp, 30 * SECONDS));
      host.crashAtDiskCall(1 + scene.world.random().nextInt(120), scene.world.chance(0.5));
      scene.world.runUntil(() -> !host.isUp(), 2 * SECONDS);
      host.disarm();
      host.crash();
    }
  }

  /** Then the node starts, and writes all of them again. */
  private void harmACopy(Host host) {
    host.crash();
    String path = scene.world.pick(histories(host.disk()));
    if (scene.world.chance(0.5)) {
      host.disk().loseFile(path);
    } else {
      host.disk().flipBit(path);
    }
  }

  /** A founder of 0.4.0 tells no history, and leaves the files as they are. */
  private void runAnEarlierRelease() {
    SimDisk disk = founder.host().disk();
    founder.host().crash();
    SimDisk.Image before = disk.snapshot();
    scene.swallow((_, message) -> message instanceof TellHistory);
    for (int start = scene.world.random().nextInt(3); start >= 0; start--) {
      write();
      scene.passCuts(founder, 20);
      founder.host().crash();
      histories(disk).forEach(path -> disk.rollBack(path, before));
    }
    scene.swallow((_, _) -> false);
  }

  private static List<String> histories(SimDisk disk) {
    return disk.paths().stream().filter(path -> path.endsWith("history")).toList();
  }
}
