package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.client.Client.naming;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import java.util.List;
import org.junit.jupiter.api.Test;

/** On some file systems a full disk refuses to delete. */
class NoRoomToDeleteTest {
  @Test
  void theNodeGoesOnAndDeletesLater() {
    var scene = new Scene(1, Scene.oneTile(), 3);
    Member node = scene.nodes().getFirst();
    Host host = node.host();
    scene.passCuts(node, 3);
    long starts = host.starts();

    host.disk().setRefusesToDelete(true);
    scene.feed(node, 3 * SECONDS);
    var _ = naming(node.service().orElseThrow()).delete("other");
    scene.awaitTrim();
    scene.world.runFor(2 * SECONDS);
    int files = host.disk().paths().size();
    assertTrue(paths(host, "intake/0").size() + paths(host, "intake/spare-").size() > 1);

    host.disk().setRefusesToDelete(false);
    scene.world.runFor(5 * SECONDS);
    assertEquals(starts, host.starts());
    assertEquals(List.of(), paths(host, "intake/0"));
    assertEquals(List.of(), paths(host, "intake/spare-"));
    assertEquals(1, paths(host, "/manifest").size());
    assertTrue(
        paths(host, "tiles/").size() <= paths(scene.nodes().getLast().host(), "tiles/").size() + 3);
    assertTrue(host.disk().paths().size() < files);
  }

  private static List<String> paths(Host host, String part) {
    return host.disk().paths().stream().filter(path -> path.contains(part)).toList();
  }
}
