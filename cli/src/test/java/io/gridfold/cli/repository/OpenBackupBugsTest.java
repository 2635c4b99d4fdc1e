package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Its tests are expected to fail, so they count as skipped. */
class OpenBackupBugsTest extends BackupRig {
  @Test
  void aDeletionOnEarlyFoldersCountsForADatasetOfAnEarlierRelease() throws IOException {
    cluster.keepsBirths = false;
    cluster.write("speed", 1);
    MadeUpCluster older = cluster.copy();
    cluster.write("noise", 1);
    backUp(0);
    cluster = older;
    cluster.delete("speed");
    backUp(0);
    expectToDiffer(
        false, restorable().keySet().stream().anyMatch(one -> one.dataset().equals("speed")));
  }

  @Test
  void newerReadingsDoNotPassForThoseOfAMissingObject() throws IOException {
    var lost = cluster.write("speed", 1);
    backUp(400);
    cluster.loseUnderAnEarlierRelease(lost);
    cluster.write("speed", 1);
    store.objects.remove(store.keys(".rows").getFirst());
    expectToDiffer(false, backUp(400, false));
  }

  @Test
  void aLostBackupWithNoNotesIsRestoredWithItsTags() throws IOException {
    cluster.declare("speed", "class:car");
    cluster.write("speed", 1);
    backUp(0);
    var all = cluster.readings();
    loseAfter(0, false);
    cluster = new MadeUpCluster();
    backUp(0);
    expectToDiffer(all, restorable());
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,true", "2,false"})
  void soAreLostIncrements(int lost, boolean hasNotes) throws IOException {
    cluster.declare("speed", "class:car");
    for (int night = 0; night <= lost; night++) {
      cluster.write("speed", 1);
      backUp(0);
    }
    var all = cluster.readings();
    loseAfter(1, hasNotes);
    cluster = new MadeUpCluster();
    backUp(0);
    expectToDiffer(all.keySet(), restorable().keySet());
  }

  @Test
  void whatAKilledRunOfTheLastReleaseLeftExpires() throws IOException {
    cluster.write("speed", 5);
    killBackup(0, "parts");
    loseAfter(0, false);
    backUp(0);
    cluster.retain("speed", 2);
    backUp(0);
    expectToDiffer(cluster.readings().keySet(), kept());
  }

  @Test
  void theNextBackupContinuesTheSeriesOfALostFullOne() throws IOException {
    cluster.write("speed", 1);
    backUp(0);
    backUp(0, true);
    String id = newest().series().getLast().id();
    loseAfter(1, true);
    backUp(0);
    expectToDiffer(id, newest().series().getLast().id());
  }

  private static void expectToDiffer(Object promised, Object found) {
    var broken =
        assertThrows(
            AssertionError.class, () -> assertEquals(promised, found), "the known issue is gone");
    abort("A known issue: " + broken.getMessage());
  }
}
