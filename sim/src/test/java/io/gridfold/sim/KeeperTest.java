package io.gridfold.sim;

import static io.gridfold.env.Tuning.MILLIS;
import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.node.Node;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.check.Dataset;
import io.gridfold.sim.client.Client.Outcome;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.Host;
import io.gridfold.tile.TileMessage;
import io.gridfold.tile.TileMessage.Read;
import io.gridfold.tile.TileMessage.Result;
import io.gridfold.tile.TileMessage.Results;
import io.gridfold.tile.TileMessage.Share;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Times that the hot indexes have dropped are read from one replica's files. */
class KeeperTest {
  private Scene scene;

  @Test
  void onlyDroppedTimesGoToTheKeeperAndAnotherReplicaStandsInForIt() {
    scene = new Scene(1, Scene.oneTile(), 3);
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

  @Test
  void aKeeperKeepsItsReadsWhileItIsBehindForAMomentButNoLonger() {
    scene = new Scene(1, Scene.oneTile(), 3);
    scene.feed(scene.nodes().getFirst(), 8 * SECONDS);
    Set<Host> keeper = asked(scene.nodes(), 0);
    Member gateway =
        scene.nodes().stream().filter(node -> !keeper.contains(node.host())).toList().getFirst();

    assertEquals(keeper, askedWhileBehind(gateway, 25 * MILLIS));
    assertEquals(keeper, askedWhileBehind(gateway, 0));
    assertTrue(askedWhileBehind(gateway, 150 * MILLIS).size() > 1);
    scene.finish();
  }

  /**
   * The nodes that get one query's small reads, if every reply says "behind" for so long. A replica
   * answers unasked once it has caught up, and the echo of its reply stands for that.
   */
  private Set<Host> askedWhileBehind(Member gateway, long nanos) {
    var hosts = new HashSet<Host>();
    long untilNanos = scene.world.nowNanos() + nanos;
    var behind = List.of(Result.of(new Share(0, 0, Box.ALL, 0), TileMessage.Outcome.BEHIND));
    scene
        .world
        .network()
        .setWrapper((to, message) -> {
          if (message instanceof Read read && !read.large()) {
            hosts.add(to);
          }
          return message instanceof Results done && scene.world.nowNanos() < untilNanos
              ? new Results(done.read(), behind, 0, done.coldRanks())
              : message;
        });
    scene.world.network().setEcho(nanos);
    ask(scene.dataset, gateway, 0);
    scene.world.network().setEcho(0);
    return hosts;
  }

  @Test
  void shortMemorySendsReadsToTheOnlyWarmReplicaWhoseLossCostsNoAnswer() {
    Settings ample =
        Scene.oneTile()
            .with("recentMillis", 3_600_000L)
            .with("hotBytes", 16L << 20)
            .with("cacheBytes", 64L << 20);
    for (Dataset dataset : feedThreeTiles(ample)) {
      assertEquals(Set.of(), asked(dataset, scene.nodes(), 0));
      assertEquals(List.of(), advised(dataset));
    }

    long needed = scene.world.meters().peak("gridfold_hot_bytes");
    List<Dataset> datasets = feedThreeTiles(ample.with("hotBytes", needed / 2));
    var keepers = new HashSet<Host>();
    for (Dataset dataset : datasets) {
      Set<Host> hosts = asked(dataset, scene.nodes(), 0);
      assertEquals(1, hosts.size());
      assertEquals(2, advised(dataset).size());
      assertTrue(advised(dataset).contains(hosts.iterator().next().id().name()));
      keepers.addAll(hosts);
    }
    assertEquals(3, keepers.size());

    long loads = scene.world.meters().count("gridfold_slab_loads_total");
    Member lost = scene.nodes().getFirst();
    scene.world.network().isolate(Set.of(lost.host()));
    for (int round = 0; round < 5; round++) {
      datasets.forEach(dataset -> asked(dataset, scene.nodes().subList(1, 3), 0));
    }
    assertTrue(scene.world.meters().count("gridfold_slab_loads_total") > loads);
    scene.world.network().heal();
    scene.finish();
  }

  @Test
  void aNodeThatWarmsUpLoadsItsRecentSlabsBeforeAnyQuery() {
    scene =
        new Scene(
            1,
            Scene.oneTile()
                .with("recentMillis", 3_600_000L)
                .with("hotBytes", 16L << 20)
                .with("cacheBytes", 64L << 20),
            3);
    scene.feed(scene.nodes().getFirst(), 8 * SECONDS);
    assertEquals(0, scene.world.meters().count("gridfold_slab_loads_total"));

    scene.nodes().getLast().prepareWith(Node::beginWarmUp);
    scene.nodes().getLast().host().crash();
    scene.world.runFor(5 * SECONDS);
    assertTrue(scene.world.meters().count("gridfold_slab_loads_total") > 0);
  }

  /** The nodes that a client is told to ask. */
  private List<String> advised(Dataset dataset) {
    var service = scene.nodes().getFirst().service().orElseThrow();
    return service.homes(dataset.name(), Box.ALL).homes().stream()
        .flatMap(home -> home.nodes().stream())
        .toList();
  }

  private List<Dataset> feedThreeTiles(Settings settings) {
    scene = new Scene(1, settings, 3);
    var datasets =
        List.of(scene.dataset, scene.rig.history().dataset("e"), scene.rig.history().dataset("f"));
    for (int i = 0; i < 160; i++, scene.world.runFor(50 * MILLIS)) {
      for (Dataset dataset : datasets) {
        scene
            .rig
            .client()
            .write(
                scene.nodes().getFirst(), dataset.newBatch(scene.newReadings(10)), Outcome.IGNORE);
      }
    }
    datasets.forEach(dataset -> asked(dataset, scene.nodes(), 0));
    return datasets;
  }

  private Set<Host> asked(List<Member> gateways, long fromMillis) {
    return asked(scene.dataset, gateways, fromMillis);
  }

  /**
   * The nodes that get a small read as a message, when each gateway is asked for a window. A search
   * that overruns is sent on as a large one, wherever it is warm.
   */
  private Set<Host> asked(Dataset dataset, List<Member> gateways, long fromMillis) {
    var hosts = new HashSet<Host>();
    scene.swallow((to, message) -> {
      if (message instanceof Read read && !read.large()) {
        hosts.add(to);
      }
      return false;
    });
    for (Member gateway : gateways) {
      scene.world.runFor(100 * MILLIS);
      ask(dataset, gateway, fromMillis);
    }
    return hosts;
  }

  private void ask(Dataset dataset, Member gateway, long fromMillis) {
    var window = List.of(Buckets.of(Box.ALL.during(fromMillis, Box.FOREVER)));
    scene.rig.insist(
        "a query",
        outcome ->
            scene
                .rig
                .client()
                .aggregate(gateway, dataset, window, Scrutiny.SCAN, _ -> {}, outcome));
  }
}
