package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.consensus.Remembered;
import io.gridfold.env.Disk;
import io.gridfold.node.salvage.Salvage;
import io.gridfold.reading.Rows;
import io.gridfold.sim.check.Batch;
import io.gridfold.sim.check.Reading;
import io.gridfold.sim.client.Rig;
import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.cluster.Settings;
import io.gridfold.sim.fault.OnlyDisk;
import io.gridfold.sim.world.SimDisk;
import io.gridfold.sim.world.World;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files that are lost or damaged are noticed, counted and made good, with no restart. */
class HarmedFilesTest {
  private static final String FILES = "gridfold_damaged_files_total";
  private static final String TILES = "gridfold_damaged_tiles_total";

  private final World world = new World(1);
  private Rig rig;
  private int written;

  /** Leaves some readings in segments and some only in the buffer. */
  private void fill(int nodes) {
    Settings settings =
        Settings.tiny()
            .with("checkpointNanos", 200 * SECONDS)
            .with("tileMaxRows", 1L << 20)
            .with("tileRowsPerSecond", 1 << 20);
    rig = Rig.start(world, settings, nodes, nodes);
    rig.health().await();
    write(20);
    world.runUntil(() -> world.meters().count("gridfold_buffer_trims_total") > 0, 400 * SECONDS);
    write(20);
    world.runFor(SECONDS);
  }

  private void write(int batches) {
    for (int i = 0; i < batches; i++) {
      var reading = new Reading("car", world.nowMillis(), written++, 0, 1);
      Batch batch = rig.history().dataset("d").newBatch(List.of(reading));
      rig.insist("a write", outcome -> rig.client().write(rig.anyNode(), batch, outcome));
    }
  }

  private static void harm(Member node, String how, String paths) {
    SimDisk disk = node.host().disk();
    List<String> harmed = disk.paths().stream().filter(path -> path.matches(paths)).toList();
    assertFalse(harmed.isEmpty(), paths);
    harmed.forEach(how.equals("lose") ? disk::loseFile : disk::flipBit);
  }

  private void assertHoldsEverything(Member node) {
    Disk disk = node.host().disk().durable();
    var places = new HashSet<Integer>();
    new Salvage(Map.of("node", disk), Map.of())
        .read(
            page -> {
              assertEquals("d", page.dataset());
              Rows rows = page.rows();
              IntStream.range(0, rows.size())
                  .filter(row -> rows.sensor(row).equals("car"))
                  .forEach(row -> places.add(rows.latE7()[row]));
            },
            // A damaged record stays in the buffer, beside the copy that was fetched.
            loss -> assertTrue(loss.what().startsWith("node/intake/"), loss.what()));
    assertEquals(written, places.size());
    assertTrue(Remembered.on(disk).lastIndex() >= rig.history().highestCut());
  }

  @ParameterizedTest
  @CsvSource({
    "lose, tiles/.*segment", "flip, tiles/.*segment", "lose, tiles/.*manifest",
        "flip, tiles/.*manifest",
    "lose, intake/.*", "flip, intake/.*", "lose, ledger/log", "flip, ledger/log",
    "lose, identity", "flip, identity", "lose, .*"
  })
  void aRunningNodeMendsThemFromItsPeers(String how, String paths) {
    fill(3);
    Member node = rig.cluster().members().getFirst();
    long starts = node.host().starts();
    harm(node, how, paths);
    write(5);
    world.runFor(10 * SECONDS);
    assertEquals(starts, node.host().starts());
    assertTrue(world.meters().count(paths.startsWith("tiles") ? TILES : FILES) > 0);
    assertHoldsEverything(node);
  }

  @ParameterizedTest
  @CsvSource({
    "lose, tiles/.*segment",
    "flip, tiles/.*segment",
    "lose, tiles/.*manifest",
    "flip, tiles/.*manifest",
    "flip, intake/.*",
    "flip, ledger/log",
    "flip, identity"
  })
  void aStartCountsThemAndHeals(String how, String paths) {
    fill(3);
    Member node = rig.cluster().members().getFirst();
    node.host().crash();
    if (paths.equals("ledger/log")) {
      // A damaged last frame looks like a torn one.
      node.host().disk().flipBit(paths, node.host().disk().sizeBytes(paths) / 2);
    } else {
      harm(node, how, paths);
    }
    world.runFor(SECONDS);
    rig.health().await();
    assertTrue(world.meters().count(paths.startsWith("tiles") ? TILES : FILES) > 0);
    assertHoldsEverything(node);
  }

  @Test
  void aNodeOutsideTheLedgerStoresItsMembersAgain() {
    rig = Rig.start(world, Settings.tiny(), 4, 4);
    rig.health().await();
    Member node = rig.cluster().members().getFirst();
    rig.insist("a drain", outcome -> rig.client().drain(rig.anyNode(), node, outcome));
    rig.health().await(() -> rig.health().shows(node, "drained"), "the drain goes on");
    world.runFor(5 * SECONDS);
    harm(node, "lose", "ledger/log");
    world.runFor(3 * SECONDS);
    assertTrue(node.host().disk().durable().size("ledger/log") > 0);
  }

  @ParameterizedTest
  @CsvSource({
    "lose, tiles/.*",
    "flip, tiles/.*manifest",
    "lose, ledger/.*",
    "flip, ledger/.*",
    "lose, identity"
  })
  void aLoneNodeWritesAgainWhatItStillHasInMemory(String how, String paths) {
    fill(1);
    Member node = rig.anyNode();
    harm(node, how, paths);
    world.runFor(3 * SECONDS);
    node.host().losePower();
    rig.health().await();
    assertHoldsEverything(node);
  }

  @ParameterizedTest
  @CsvSource({
    "lose, tiles/.*segment, tiles/1-1", "flip, tiles/.*segment, tiles/1-1",
        "lose, tiles/.*, tiles/1-1",
    "flip, tiles/.*manifest, tiles/1-1", "lose, intake/.*, intake/", "flip, intake/.*, intake/"
  })
  void aLoneNodeThatStartsWithoutThemStopsAndKeepsTheRest(String how, String paths, String named) {
    fill(1);
    Member node = rig.anyNode();
    var only = new OnlyDisk(rig, node);
    node.host().crash();
    harm(node, how, paths);
    List<String> left = ForkScene.paths(node, "(?!.*/(stamp-|chain-recent)).*");
    List<String> stops = only.await();
    assertTrue(stops.getFirst().contains(named), stops.toString());
    assertTrue(node.host().disk().paths().containsAll(left));
    rig.history().check();
  }
}
