package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import java.util.List;

/** A lone founder and two other nodes, of which only the late one sees the second of two writes. */
final class LostHistory {
  final Scene scene = new Scene(1, Scene.oneTile(), 1);
  final Member founder = scene.nodes().getFirst();
  private final Member early = join("m1");
  final Member late = join("m2");
  private final SimDisk.Image old;

  LostHistory() {
    scene.rig.health().await();
    scene.write(founder, scene.newReadings(5));
    scene.awaitTrim();
    old = founder.host().disk().snapshot();
    stop(early);
    scene.write(founder, scene.newReadings(5));
    scene.passCuts(founder, 10);
    scene.world.runFor(2 * SECONDS);
    stop(late);
  }

  /** Starts the founder on its folder from between the writes, and the early node with it. */
  void goOnWithoutTheLateNode(int cuts) {
    scene.nodes().forEach(scene.rig.cluster()::unwatch);
    founder.host().reboot();
    founder.host().disk().rollBack(old);
    scene.rig.cluster().release(early);
    scene.world.runFor(5 * SECONDS);
    // Not through the client, whose checker would object to the first reply.
    for (int i = 0; i < cuts; i++) {
      founder
          .service()
          .ifPresent(service ->
              founder
                  .host()
                  .run(() -> {
                    var _ = service.create("other");
                  }));
      scene.world.runFor(SECONDS / 20);
    }
  }

  private Member join(String machine) {
    return scene.rig.cluster().join(machine, List.of(founder.host().id()));
  }

  private void stop(Member node) {
    scene.rig.cluster().holdDown(node);
    node.host().reboot();
  }
}
