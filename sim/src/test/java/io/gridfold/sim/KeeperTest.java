package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.Host;
import io.gridfold.tile.TileMessage.Read;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Times that the hot indexes have dropped are read from one replica's files. */
class KeeperTest {
  private final Scene scene = new Scene(1, Scene.oneTile(), 3);

  @Test
  void onlyDroppedTimesGoToTheKeeperAndAnotherReplicaStandsInForIt() {
    List<Member> nodes = scene.nodes();
    scene.feed(nodes.getFirst(), 8 * SECONDS);
    long nowMillis = scene.world.nowMillis();

    assertEquals(Set.of(), asked(nodes, nowMillis - 300));
    Set<Host> keepers = asked(nodes, nowMillis - 6_000);
    assertEquals(1, keepers.size());

    scene.world.network().isolate(keepers);
    scene.world.runFor(SECONDS);
    asked(nodes.stream().filter(node -> !keepers.contains(node.host())).toList(), 0);
    scene.world.network().heal();
    scene.finish();
  }

  /** The nodes that get a read as a message, when each gateway is asked for a window. */
  private Set<Host> asked(List<Member> gateways, long fromMillis) {
    var hosts = new HashSet<Host>();
    scene.swallow((to, message) -> {
      if (message instanceof Read) {
        hosts.add(to);
      }
      return false;
    });
    var window = List.of(Buckets.of(Box.ALL.during(fromMillis, Box.FOREVER)));
    for (Member gateway : gateways) {
      scene.world.runFor(100 * MILLIS);
      scene.rig.insist(
          "a query",
          outcome ->
              scene
                  .rig
                  .client()
                  .aggregate(gateway, scene.dataset, window, Scrutiny.SCAN, _ -> {}, outcome));
    }
    return hosts;
  }
}
