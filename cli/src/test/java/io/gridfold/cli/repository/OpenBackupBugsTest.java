package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assumptions.abort;

import io.gridfold.cli.repository.MadeUpCluster.Reading;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** These are expected to fail, so they count as skipped. */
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
  void aManifestThatIsLostWithItsCopyCostsNoReading() throws IOException {
    backUp(400);
    Reading reading = cluster.write("speed", 1);
    backUp(400);
    store.objects.remove(store.keys("manifests/").getLast());
    store.objects.remove(store.keys("copies/").getLast());
    cluster = new MadeUpCluster();
    backUp(400);
    expectToDiffer(Set.of(reading), kept());
  }

  private static void expectToDiffer(Object promised, Object found) {
    var broken =
        assertThrows(
            AssertionError.class, () -> assertEquals(promised, found), "the known issue is gone");
    abort("A known issue: " + broken.getMessage());
  }
}
