package io.gridfold.sim;

import static io.gridfold.env.Tuning.SECONDS;
import static io.gridfold.sim.ForkScene.LIVE;
import static io.gridfold.sim.ForkScene.OTHER;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.sim.cluster.Member;
import io.gridfold.sim.world.SimDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One part of a folder comes from a trial, whose ledger is the shorter. */
class MixedFolderTest {
  @Test
  void anIdentityFileNamesNoTilesThatCameWithAnotherLedger(@TempDir Path dir) throws IOException {
    var scene = new ForkScene(1, 1);
    Member founder = scene.voters.getFirst();
    var parting = scene.copy(scene.voters);
    scene.restartVotersOn(parting);
    scene.write(founder, "made-up", OTHER);
    scene.world.runFor(3 * SECONDS);
    SimDisk.Image trial = scene.copy(scene.voters).getFirst();
    scene.restartVotersOn(parting);
    for (int i = 0; i < 30; i++) {
      scene.write(founder, LIVE);
    }
    scene.write(founder, "tolls", LIVE);
    scene.world.runFor(3 * SECONDS);
    scene.stop(founder);
    ForkScene.putBack(founder, "(tiles|ledger)/.*", trial, false);

    var sums = ForkScene.salvage(List.of(ForkScene.save(founder, dir)), new ArrayList<>());
    assertEquals(5 * OTHER, sums.get("made-up"), sums::toString);
    assertTrue(sums.getOrDefault("tolls", 0L) < OTHER, sums::toString);
  }

  @Test
  void aTileOfALongerTrialIsReadApart(@TempDir Path dir) throws IOException {
    assertALongerTrialsAreReadApart("tiles/\\d.*", true, dir);
  }

  @Test
  void soIsAFileOfItsBuffer(@TempDir Path dir) throws IOException {
    assertALongerTrialsAreReadApart("intake/.*log", true, dir);
  }

  @Test
  void soIsSuchATileInAFolderWithNoLog(@TempDir Path dir) throws IOException {
    assertALongerTrialsAreReadApart("tiles/\\d.*", false, dir);
  }

  private static void assertALongerTrialsAreReadApart(String paths, boolean keepsLog, Path dir)
      throws IOException {
    var scene = new ForkScene(1, 1);
    Member founder = scene.voters.getFirst();
    SimDisk.Image trial = scene.runTrial(200).getFirst();
    scene.write(founder, LIVE);
    scene.stop(founder);
    ForkScene.putBack(founder, paths, trial, false);
    if (!keepsLog) {
      founder.host().disk().loseFile("ledger/log");
    }

    var sums = ForkScene.salvage(List.of(ForkScene.save(founder, dir)), new ArrayList<>());
    assertTrue(sums.getOrDefault("d", 0L) < OTHER, "it has the trial's readings");
  }

  @ParameterizedTest
  @CsvSource({
    "tiles, true",
    "tiles, false",
    "tiles/\\d.*, true",
    "tiles/\\d.*, false",
    "intake, true",
    "intake, false",
    "ledger, true",
    "ledger, false"
  })
  void aSalvageReadsOneFoldersPartsOfTwoForksApart(
      String part, boolean restarted, @TempDir Path dir) throws IOException {
    var scene = new ForkScene(1, 1);
    Member founder = scene.voters.getFirst();
    SimDisk.Image trial = scene.runTrial(1).getFirst();
    if (restarted) {
      founder.host().crash();
    }
    for (int i = 0; i < 30; i++) {
      scene.write(founder, "tolls", LIVE);
    }
    scene.write(founder, LIVE);
    scene.world.runFor(3 * SECONDS);
    scene.stop(founder);
    ForkScene.putBack(founder, part + "/.*", trial, false);

    var losses = new ArrayList<String>();
    var sums = ForkScene.salvage(List.of(ForkScene.save(founder, dir)), losses);
    assertTrue(losses.toString().contains("different forks"), losses::toString);
    if (part.equals("ledger")) {
      assertEquals(150 * LIVE, sums.get("tolls"));
    } else {
      assertTrue(sums.getOrDefault("d", 0L) < OTHER, sums::toString);
      assertTrue(sums.get("unnamed-1") >= 5 * OTHER, sums::toString);
    }
  }
}
