package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.sim.cluster.Health;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import java.util.List;

/** A scene's three founders, of which one is lost and two are drained, and their old disks. */
final class FormerMembers {
  final List<Member> nodes;
  final Member away;
  final List<Member> drained;
  private final Scene scene;
  private final List<SimDisk.Image> oldDisks;

  /** Writes five readings, and copies the disks. */
  FormerMembers(Scene scene) {
    this.scene = scene;
    nodes = scene.nodes().subList(0, 3);
    away = nodes.getFirst();
    drained = nodes.subList(1, 3);
    scene.write(scene.nodes().getLast(), scene.newReadings(5));
    scene.world.runFor(SECONDS);
    oldDisks = drained.stream().map(node -> node.host().disk().snapshot()).toList();
    stop(away);
  }

  /** Leaves all three stopped, and writes five more readings. */
  void replace() {
    Health health = scene.rig.health();
    Member successor = scene.nodes().getLast();
    health.await(() -> health.shows(away, "given_up"), "it is not given up");
    for (Member node : drained) {
      scene.rig.insist("a drain", outcome -> scene.rig.client().drain(successor, node, outcome));
      health.await(() -> health.shows(node, "drained"), "the drain goes on");
    }
    scene.write(successor, scene.newReadings(5));
    nodes.forEach(scene.rig.cluster()::unwatch);
    drained.forEach(this::stop);
  }

  void rollBack(List<Member> some, boolean reboots) {
    some.forEach(node -> node.host().stop(reboots));
    some.forEach(node -> node.host().disk().rollBack(oldDisks.get(drained.indexOf(node))));
  }

  /** Starts them where they reach only each other. */
  void startAlone() {
    scene.world.network().isolate(nodes.stream().map(Member::host).toList());
    nodes.forEach(scene.rig.cluster()::release);
  }

  private void stop(Member node) {
    scene.rig.cluster().holdDown(node);
    node.host().crash();
  }
}
