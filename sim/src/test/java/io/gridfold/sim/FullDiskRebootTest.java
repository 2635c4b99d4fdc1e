package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.ConsensusMessage;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Members reboot after another program has long taken every byte of the third one's disk. */
final class FullDiskRebootTest {
  private boolean filling = true;

  @ParameterizedTest
  @CsvSource({"1, 3", "2, 3", "3, 1"})
  void theOtherTwoServeAgain(long seed, int rebooting) {
    var scene = new Scene(seed, Scene.oneTile().with("reserveBytes", 1L << 16), 3);
    List<Member> sound = List.copyOf(scene.nodes().subList(0, 2));
    Host full = scene.nodes().getLast().host();
    scene.feed(sound.getFirst(), 2 * SECONDS);
    keepFull(scene, full);
    scene.feed(sound.getFirst(), 10 * SECONDS);
    for (int round = 0; round < 2; round++) {
      scene.nodes().subList(0, rebooting).forEach(node -> node.host().losePower());
      assertTrue(
          scene.world.runUntil(() -> sound.stream().allMatch(Member::isReady), 30 * SECONDS),
          "they do not serve");
      scene.write(sound.getLast(), scene.newReadings(5));
      sound.forEach(scene::ask);
    }
    filling = false;
    full.disk().makeRoom();
    scene.finish();
  }

  @Test
  void twoServeThoughTheFullOnesLogIsLonger() {
    var scene = new Scene(1, Scene.oneTile().with("reserveBytes", 1L << 16), 3);
    Member full = scene.rig.health().inLedger("leader").getFirst();
    List<Member> sound = scene.nodes().stream().filter(node -> !node.equals(full)).toList();
    scene.feed(full, 2 * SECONDS);
    scene.swallow((_, message) -> message instanceof ConsensusMessage);
    scene.feed(full, 200 * MILLIS);
    scene.nodes().forEach(node -> node.host().losePower());
    sound.forEach(scene.rig.cluster()::holdDown);
    scene.swallow((_, _) -> false);
    keepFull(scene, full.host());
    scene.world.runFor(10 * SECONDS);
    full.host().losePower();
    sound.forEach(scene.rig.cluster()::release);
    boolean served =
        scene.world.runUntil(() -> sound.stream().allMatch(Member::isReady), 30 * SECONDS);
    filling = false;
    full.host().disk().makeRoom();
    scene.finish();
    assertTrue(served, "they do not serve");
  }

  @Test
  void ifItHasKeptNoRoomTheyNameIt() {
    var scene = new Scene(1, Scene.oneTile().with("reserveBytes", 1L << 16), 3);
    Member full = scene.rig.health().inLedger("leader").getFirst();
    scene.feed(full, 2 * SECONDS);
    scene.swallow((_, message) -> message instanceof ConsensusMessage);
    scene.feed(full, 200 * MILLIS);
    scene.nodes().forEach(node -> node.host().losePower());
    scene.swallow((_, _) -> false);
    full.host().disk().loseFile("ledger/log-room");
    keepFull(scene, full.host());
    scene.world.runFor(10 * SECONDS);
    for (Member node : scene.nodes()) {
      assertTrue(node.waitsWith(node.equals(full) ? "the disk is full" : "of [" + full + "] may"));
    }
    filling = false;
    full.host().disk().makeRoom();
    scene.finish();
  }

  private void keepFull(Scene scene, Host host) {
    if (filling) {
      host.disk().fill(0);
      scene.world.after(MILLIS, () -> keepFull(scene, host));
    }
  }
}
