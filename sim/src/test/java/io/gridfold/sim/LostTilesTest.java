package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.fail;

import io.gridfold.env.Disk;
import io.gridfold.node.salvage.Salvage;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A salvage names the tiles that only the lost folders held. */
class LostTilesTest {
  private static final int DATASETS = 12;

  @Test
  void everyDatasetIsSavedOrNamed() {
    var world = new World(1);
    Rig rig = Rig.start(world, Settings.tiny(), 6, 6);
    rig.health().await();
    for (int i = 0; i < DATASETS; i++) {
      var reading = new Reading("car", world.nowMillis(), i, 0, 1);
      Batch batch = rig.history().dataset("d" + i).newBatch(List.of(reading));
      rig.insist("a write", outcome -> rig.client().write(rig.anyNode(), batch, outcome));
    }
    world.runFor(60 * SECONDS);
    var folders = new TreeMap<String, Disk>();
    rig.cluster().members().forEach(node -> folders.put(node.name(), node.host().disk().durable()));
    assertEquals(Set.of(), lost(folders));
    new Salvage(folders, Map.of()).read(_ -> {}, loss -> fail(loss.what()));
    assertFalse(lost(Map.ofEntries(folders.firstEntry())).isEmpty());

    var losses = new ArrayList<String>();
    String outsider = rig.health().inLedger("none").getFirst().name();
    new Salvage(Map.of(outsider, folders.get(outsider)), Map.of())
        .read(_ -> {}, loss -> losses.add(loss.what()));
    assertEquals(
        List.of("none of these folders has a current ledger to say which tiles are missing"),
        losses);
  }

  private static Set<String> lost(Map<String, Disk> folders) {
    var saved = new TreeSet<String>();
    var losses = new ArrayList<String>();
    var salvage = new Salvage(folders, Map.of());
    salvage.read(page -> saved.add(page.dataset()), loss -> losses.add(loss.what()));
    var lost = new TreeSet<String>();
    for (int i = 0; i < DATASETS; i++) {
      String name = "d" + i;
      if (!saved.contains(name)) {
        lost.add(name);
        assertEquals(
            1, losses.stream().filter(loss -> loss.contains(" of " + name + ",")).count(), name);
      }
    }
    return lost;
  }
}
