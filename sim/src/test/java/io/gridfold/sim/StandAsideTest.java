package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.CertificateWarnings;
import io.gridfold.node.Node;
import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node whose certificate has ended keeps its connections, but can make no new ones. */
final class StandAsideTest {
  @Test
  void theStatusSaysWhyItIsDownAlsoUnderANewLeader() {
    var scene = new Scene(1, Scene.oneTile(), 3);
    Health health = scene.rig.health();
    Member ended = scene.nodes().getLast();
    var running = new ArrayList<Node>();
    ended.prepareWith(running::add);
    ended.host().reboot();
    health.await();
    String why = CertificateWarnings.ended(ended.name(), Instant.EPOCH);
    running.getLast().setWarnings(List.of(why));
    running.getLast().standAside(true);
    health.awaitPair(scene.world.nowNanos());
    assertTrue(health.warns(why));
    health.inLedger("leader").getFirst().host().crash();
    scene.world.runFor(10 * SECONDS);
    assertTrue(health.warns(why));
    scene.rig.cluster().holdDown(ended);
    ended.host().crash();
    health.await(() -> !health.warns(why), "the warning outlives its node");
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "member"})
  void itLeavesTheLedgerSoThatAnotherMayRestart(String role) {
    var scene = new Scene(1, Scene.oneTile(), 3);
    Health health = scene.rig.health();
    var running = new HashMap<Member, Node>();
    for (Member member : scene.nodes()) {
      member.prepareWith(node -> running.put(member, node));
      member.host().reboot();
      health.await();
    }
    Member ended = health.inLedger(role).getFirst();
    List<Member> others = scene.nodes().stream().filter(node -> node != ended).toList();
    scene.write(ended, scene.newReadings(20));

    running.get(ended).standAside(true);
    health.awaitPair(scene.world.nowNanos());
    assertEquals(others, health.inLedger("leader", "member"));
    assertFalse(ended.isReady());

    Member restarted = others.getFirst();
    scene.world.network().block(List.of(ended.host()), List.of(restarted.host()));
    scene.world.network().block(List.of(restarted.host()), List.of(ended.host()));
    restarted.host().reboot();
    scene.world.runFor(SECONDS);
    assertTrue(scene.world.runUntil(restarted::isReady, 30 * SECONDS));
    scene.write(restarted, scene.newReadings(20));
    scene.ask(restarted);

    scene.world.network().heal();
    running.get(ended).standAside(false);
    health.await();
    scene.finish();
  }
}
