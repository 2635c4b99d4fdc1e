package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.tile.TileMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** A read that starts again at a newer cut keeps nothing of its first try. */
class RestartedReadsTest {
  @Test
  void aQuery() {
    restartOnce(Scene::ask);
  }

  @Test
  void anExport() {
    var scene = new Scene(1, Settings.tiny(), 3);
    Member node = scene.rig.anyNode();
    scene.feed(node, 3 * SECONDS);
    scene.awaitTrim();
    long restarts = scene.world.meters().count("gridfold_query_restarts_total");
    var spoiled = new AtomicLong();
    scene
        .world
        .network()
        .setWrapper((_, message) -> {
          if (!(message instanceof TileMessage.ScansHeld reply) || reply.results().size() < 2) {
            return message;
          }
          spoiled.compareAndSet(0, reply.read());
          return reply.read() == spoiled.get()
              ? new TileMessage.ScansHeld(reply.read(), withTheLastOutdated(reply.results()))
              : message;
        });
    scene.export(node);
    assertEquals(restarts + 1, scene.world.meters().count("gridfold_query_restarts_total"));
    assertEquals(0, scene.world.meters().count("client export UNAVAILABLE"));
    scene.finish();
  }

  /** The first shares are done, and then comes one that its replica calls outdated. */
  private static void restartOnce(BiConsumer<Scene, Member> read) {
    var scene = new Scene(1, Settings.tiny(), 3);
    Member node = scene.rig.anyNode();
    scene.feed(node, 3 * SECONDS);
    scene.awaitTrim();
    long restarts = scene.world.meters().count("gridfold_query_restarts_total");
    boolean[] spoiled = {false};
    int[] seen = {0};
    scene
        .world
        .network()
        .setWrapper((_, message) -> {
          if (spoiled[0]
              || !(message instanceof TileMessage.Results reply)
              || (seen[0] += reply.results().size()) < 2) {
            return message;
          }
          spoiled[0] = true;
          return new TileMessage.Results(reply.read(), withTheLastOutdated(reply.results()), 0, 0);
        });

    read.accept(scene, node);

    assertEquals(restarts + 1, scene.world.meters().count("gridfold_query_restarts_total"));
    assertEquals(0, scene.world.meters().count("client export UNAVAILABLE"));
    scene.finish();
  }

  private static List<TileMessage.Result> withTheLastOutdated(List<TileMessage.Result> given) {
    var results = new ArrayList<>(given);
    results.add(
        new TileMessage.Result(
            results.removeLast().share(), TileMessage.Outcome.OUTDATED, new long[0]));
    return results;
  }
}
