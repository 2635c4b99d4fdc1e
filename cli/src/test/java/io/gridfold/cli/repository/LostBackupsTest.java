package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.repository.MadeUpCluster.Reading;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups after one whose manifest is lost with its copy. */
class LostBackupsTest extends BackupRig {
  @Test
  void aManifestThatIsLostWithItsCopyCostsNoReading() throws IOException {
    backUp(400);
    Reading reading = cluster.write("speed", 1);
    backUp(400);
    store.objects.remove(store.keys("manifests/").getLast());
    store.objects.remove(store.keys("copies/").getLast());
    cluster = new MadeUpCluster();
    backUp(400);
    assertEquals(Set.of(reading), kept());
  }

  /** Release 0.5.0 leaves no notes of its parts. */
  @ParameterizedTest
  @CsvSource({"1,true", "1,false", "2,true", "2,false"})
  void aNewClusterKeepsTheirReadingsForGood(int lost, boolean hasNotes) throws IOException {
    cluster.declare("speed", "class:car");
    Reading first = cluster.write("speed", 3);
    backUp(0);
    List<Reading> newestOnes = List.of();
    for (int i = 0; i < lost; i++) {
      newestOnes = List.of(cluster.write("speed", 2), cluster.write("speed", 1));
      backUp(0);
    }
    Map<Reading, Set<String>> all = cluster.readings();
    loseAfter(1, hasNotes);
    cluster = new MadeUpCluster();
    cluster.write("noise", 1);
    killBackup(0, "parts");
    cluster.delete("noise");
    for (int night = 0; night < 9; night++) {
      backUp(0);
    }
    assertEquals(all.keySet(), kept());
    assertEquals(all.size(), newest().objects().mapToLong(HourObject::rows).sum());
    assertEquals(all.get(first), restorable().get(first));
    for (Reading one : hasNotes ? newestOnes : List.<Reading>of()) {
      assertEquals(all.get(one), restorable().get(one));
    }
    if (lost == 1 && hasNotes) {
      assertEquals(all, restorable());
    }
  }

  @Test
  void aBackupOfFoldersFromBeforeTheLostOneIsFull() throws IOException {
    cluster.write("speed", 5);
    backUp(0);
    MadeUpCluster older = cluster.copy();
    cluster.write("speed", 3);
    backUp(0);
    loseAfter(1, true);
    cluster = older;
    cluster.write("speed", 1);
    backUp(0);
    assertEquals(
        2, newest().series().getLast().objects().stream().mapToLong(HourObject::rows).sum());
  }

  @Test
  void soIsOneAfterLostOnesThatContinueNoSeries() throws IOException {
    for (int days = 5; days > 2; days--) {
      cluster.write("speed", days);
      backUp(0);
    }
    loseAfter(1, true);
    cluster.write("speed", 1);
    backUp(0);
    assertEquals(
        4, newest().series().getLast().objects().stream().map(HourObject::hour).distinct().count());
  }

  @Test
  void soItDoesIfTheOnlyBackupIsLost() throws IOException {
    Reading reading = cluster.write("speed", 1);
    backUp(0);
    loseAfter(0, false);
    cluster = new MadeUpCluster();
    backUp(0);
    assertEquals(Set.of(reading), kept());
    // A restore could not end the marks of a series with a lower one.
    assertEquals(0, newest().series().getFirst().source().at().cut());
    restore(newest(), newest().series(), 0, true, true);
    backUp(0);
    assertEquals(Set.of(reading), restorable().keySet());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aKilledRunOfTheLastReleaseRevivesNoDeletedDataset(int backups) throws IOException {
    cluster.write("noise", 1);
    for (int night = 0; night < backups; night++) {
      backUp(0);
    }
    cluster.write("speed", 1);
    killBackup(0, "parts");
    loseAfter(backups, false);
    cluster.delete("speed");
    cluster.write("speed", 2);
    for (int night = 0; night < 2; night++) {
      backUp(0);
      assertEquals(cluster.readings(), restorable());
    }
    saysYes = true;
    backUp(0, false, "speed");
    assertEquals(cluster.readings().keySet(), kept());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewClustersDeletionCountsForTheirReadings(boolean full) throws IOException {
    cluster.write("speed", 3);
    backUp(0);
    Reading reading = cluster.write("speed", 2);
    backUp(0, full);
    loseAfter(1, true);
    cluster = new MadeUpCluster();
    restore("speed", true);
    backUp(0);
    assertEquals(Set.of(), restorable().get(reading));
    cluster.delete("speed");
    cluster.write("speed", 1);
    backUp(0);
    assertEquals(cluster.readings(), restorable());
  }

  /** Only then does a restore of it end the marks that one of the lost backup has left. */
  @Test
  void theNextBackupContinuesTheLostOnesSeries() throws IOException {
    for (int night = 0; night < 2; night++) {
      cluster.write("speed", 1);
      backUp(0);
    }
    Series lost = newest().series().getFirst();
    loseAfter(1, true);
    backUp(0);
    assertEquals(List.of(lost.id()), newest().series().stream().map(Series::id).toList());
    assertTrue(newest().series().getFirst().source().at().cut() >= lost.source().at().cut());
  }

  @Test
  void theStartOfASlowerRunDoesNotMakeOnePassForKilled() throws IOException {
    backUp(0);
    Reading reading = cluster.write("speed", 1);
    backUp(0);
    new Repository(store).noteRunBegun(2);
    loseAfter(1, true);
    cluster = new MadeUpCluster();
    backUp(0);
    assertEquals(Set.of(reading), restorable().keySet());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aShorterKeepThanTheLostOnesAsksFirst(int backups) throws IOException {
    Reading reading = cluster.write("speed", 10);
    for (int night = 0; night < backups; night++) {
      backUp(0);
    }
    backUp(400);
    cluster.retain("speed", 2);
    loseAfter(backups, true);
    assertThrows(IllegalStateException.class, () -> backUp(0));
    backUp(400);
    assertEquals(1, questions);
    assertEquals(Set.of(reading), kept());
  }

  @Test
  void aRepositoryThatHasLostSeveralAndHasNoOtherIsLeftAlone() throws IOException {
    for (int night = 0; night < 2; night++) {
      cluster.write("speed", 1);
      backUp(0);
    }
    loseAfter(0, true);
    List<String> before = store.keys("");
    assertThrows(IOException.class, () -> backUp(0));
    assertEquals(before, store.keys(""));
  }

  @Test
  void oneThatWasNotWholeCountsToo() throws IOException {
    cluster.write("noise", 100);
    backUp(400);
    cluster.retain("noise", 30);
    String key = store.keys("/noise/").getFirst();
    store.flip(key);
    Reading reading = cluster.write("speed", 1);
    assertFalse(backUp(400, false));
    store.flip(key);
    loseAfter(1, true);
    cluster = new MadeUpCluster();
    backUp(400);
    assertEquals(Set.of(), restorable().get(reading));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theSameClusterKeepsItsTagsAndItsDeletionCounts(boolean hasNotes) throws IOException {
    cluster.declare("speed", "class:car");
    cluster.write("speed", 2);
    cluster.write("noise", 2);
    backUp(400);
    cluster.write("speed", 1);
    cluster.write("noise", 1);
    backUp(400);
    Set<Reading> all = cluster.readings().keySet();
    loseAfter(1, hasNotes);
    cluster.delete("noise");
    for (int night = 0; night < 2; night++) {
      backUp(400);
      assertEquals(cluster.readings(), restorable());
      assertEquals(all, kept());
    }
    cluster.delete("speed");
    backUp(400);
    assertEquals(Map.of(), restorable());
  }

  @Test
  void anObjectThatTheLastReleaseLeftCutShortSpoilsNoBackup() throws IOException {
    cluster.write("speed", 1);
    killBackup(0, "parts");
    loseAfter(0, false);
    store.objects.replaceAll((_, bytes) -> Arrays.copyOf(bytes, bytes.length - 1));
    backUp(0);
    assertEquals(cluster.readings(), restorable());
    assertEquals(1, store.keys(".rows").size());
  }

  @Test
  void whatAKilledRunHasLeftStillGoes() throws IOException {
    backUp(400);
    cluster.write("speed", 1);
    killBackup(400, "parts");
    backUp(400);
    assertEquals(1, store.keys(".rows").size());
    assertEquals(List.of("runs/00000002-ended.json.gz"), store.keys("runs/"));
  }

  @ParameterizedTest
  @CsvSource({"manifests/,true", "manifests/,false", "copies/,true", "copies/,false"})
  void oneLostOrDamagedFileIsWrittenAgain(String folder, boolean lost) throws IOException {
    backUp(0);
    String key = store.keys(folder).getFirst();
    byte[] sound = store.objects.get(key);
    store.objects.computeIfPresent(key, (_, _) -> lost ? null : new byte[9]);
    backUp(0);
    assertArrayEquals(sound, store.objects.get(key));
  }
}
