package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Faults while the ledger grows from three members to five. */
final class StuckGrowthTest {
  @Test
  void itEndsThoughTheNewcomersCannotReachOneMember() {
    var scene = new Scene(1, Scene.oneTile(), 3);
    var health = scene.rig.health();
    var member = List.of(health.inLedger("member").getFirst().host());
    var newcomers = grow(scene).stream().map(Member::host).toList();
    scene.world.network().block(member, newcomers);
    scene.world.network().block(newcomers, member);
    scene.world.runFor(60 * SECONDS);
    assertEquals(5, health.inLedger("leader", "member").size());
  }

  static LongStream seeds() {
    return LongStream.rangeClosed(91, 120);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void allMayRebootMeanwhile(long seed) {
    var scene = new Scene(seed, Scene.oneTile(), 3);
    scene
        .nodes()
        .forEach(node -> node.host().setSyncNanos(scene.world.random().nextLong(100 * MILLIS)));
    grow(scene);
    scene.world.runFor(scene.world.random().nextLong(3 * SECONDS));
    scene.nodes().forEach(node -> node.host().reboot());
    assertTrue(
        scene.world.runUntil(() -> scene.nodes().stream().allMatch(Member::isReady), 60 * SECONDS),
        () ->
            scene.nodes().stream()
                .map(node -> node.service().orElseThrow().whyUnready())
                .distinct()
                .toList()
                .toString());
  }

  private static List<Member> grow(Scene scene) {
    var seeds = scene.nodes().stream().map(node -> node.host().id()).toList();
    return List.of(scene.rig.cluster().join("m3", seeds), scene.rig.cluster().join("m4", seeds));
  }
}
