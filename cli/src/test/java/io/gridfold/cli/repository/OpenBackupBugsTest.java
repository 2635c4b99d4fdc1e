package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import org.junit.jupiter.api.Test;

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

  private static void expectToDiffer(Object promised, Object found) {
    var broken =
        assertThrows(
            AssertionError.class, () -> assertEquals(promised, found), "the known issue is gone");
    abort("A known issue: " + broken.getMessage());
  }
}
