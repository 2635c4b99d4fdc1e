package io.gridfold.sim;

import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.sim.check.Markers;
import io.gridfold.sim.client.Client.Scrutiny;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.tile.TileMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/**
 * Each reader of a tile meets a damaged segment before the scrubber does, and no answer shows it.
 */
class DamagedPagesTest {
  private static final int SEEDS = 12;

  @Test
  void aQueryGoesToAnotherReplica() {
    meetDamage(Scene::ask);
  }

  /** With no hot index in front of them, a large query and a small one read the segments. */
  @Test
  void aSearchOfSegmentsGoesToAnotherReplica() {
    Settings cold = Scene.oneTile().with("hotBytes", 0L);
    meetDamage(cold, Scene::ask);
    var across = List.of(Buckets.of(new Box(123_456, 876_543, 123_456, 876_543, 0, Box.FOREVER)));
    meetDamage(
        cold,
        (scene, node) ->
            scene.rig.insist(
                "a small query",
                outcome ->
                    scene
                        .rig
                        .client()
                        .aggregate(node, scene.dataset, across, Scrutiny.SCAN, _ -> {}, outcome)));
  }

  @Test
  void anExportNeverEndsAsIfWhole() {
    meetDamage(Scene::export);
  }

  /** The repeats make the replica search its segments as it applies the cut. */
  @Test
  void aCutIsAppliedWholeOrNotAtAll() {
    meetDamage((scene, node) -> {
      var readings = new ArrayList<>(scene.newReadings(5));
      scene.dataset.readings().stream()
          .filter(old -> old.latE7() != Markers.LAT_E7)
          .forEach(readings::add);
      scene.write(node, readings);
      scene.rig.insist(
          "a count",
          outcome ->
              scene
                  .rig
                  .client()
                  .aggregate(
                      node,
                      scene.dataset,
                      List.of(Buckets.of(Box.ALL)),
                      Scrutiny.SCAN,
                      _ -> {},
                      outcome));
    });
  }

  /** It copies from the other two in turn, and one of them is damaged. */
  @Test
  void aCopyTakesNoDamageAlong() {
    for (int seed = 1; seed <= SEEDS; seed++) {
      var scene = new Scene(seed, Scene.oneTile(), 4);
      fill(scene);
      List<Member> replicas = scene.replicas();
      scene.swallow((to, message) -> {
        if (message instanceof TileMessage.AskBytes
            && to.equals(replicas.getFirst().host())
            && to.disk().harms() == 0) {
          to.disk().mappedPaths().forEach(to.disk()::flipBit);
        }
        return false;
      });
      scene.rig.insist(
          "a drain",
          outcome -> scene.rig.client().drain(replicas.get(1), replicas.getLast(), outcome));
      scene
          .rig
          .health()
          .await(
              () -> scene.rig.health().shows(replicas.getLast(), "drained"), "the drain goes on");
      scene.rig.cluster().remove(replicas.getLast());
      replicas.getFirst().host().crash();
      scene.finish();
    }
  }

  private static void fill(Scene scene) {
    for (int i = 0; i < 4; i++) {
      scene.write(scene.rig.anyNode(), scene.newReadings(40));
      scene.awaitTrim();
    }
  }

  private static void meetDamage(BiConsumer<Scene, Member> reader) {
    meetDamage(Scene.oneTile(), reader);
  }

  private static void meetDamage(Settings settings, BiConsumer<Scene, Member> reader) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      var scene = new Scene(seed, settings, 3);
      fill(scene);
      Member node = scene.rig.anyNode();
      SimDisk disk = node.host().disk();
      for (int flips = 0; flips < seed; flips++) {
        disk.mappedPaths().forEach(disk::flipBit);
      }
      reader.accept(scene, node);
      scene.rig.history().check();
      scene
          .rig
          .health()
          .await(
              () -> scene.world.meters().count("gridfold_tile_copies_total") > 0,
              "the damage is not repaired");
      node.host().crash();
      scene.finish();
    }
  }
}
