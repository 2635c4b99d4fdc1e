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

/** A repository that has lost manifests with their copies. Release 0.5.0 leaves no notes either. */
class LostBackupsTest extends BackupRig {
  private void backUpNights(int nights) throws IOException {
    cluster.declare("speed", "class:car");
    for (int night = 0; night < nights; night++) {
      cluster.write("speed", night);
      backUp(0);
    }
  }

  private void assertBothStop(String names) {
    String cause = "has traces of " + names + ", but no sound manifest";
    assertRefused(cause, this::newest);
    assertRefused(cause, () -> backUp(0));
    assertRefused(cause, () -> backUp(0, true));
  }

  @ParameterizedTest
  @CsvSource({"1,true", "1,false", "2,true", "2,false"})
  void bothCommandsStopAndASalvageHasEveryReading(int lost, boolean hasNotes) throws IOException {
    backUpNights(1 + lost);
    loseAfter(1, hasNotes);
    assertBothStop(lost == 1 ? "backup 2" : "backups 2 to 3");
    assertEquals(
        1, copyOf(new Repository(store).findByNumber(1, _ -> {}).series()).readings().size());
    Map<Reading, Set<String>> salvaged = salvaged();
    assertEquals(cluster.readings().keySet(), salvaged.keySet());
    assertEquals(hasNotes ? 0 : lost, salvaged.values().stream().filter(Set::isEmpty).count());
    assertEquals(!hasNotes, notes.stream().anyMatch(note -> note.contains("they get none")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"readings/", "parts/", "runs/"})
  void anyOneTraceStopsThem(String left) throws IOException {
    backUpNights(2);
    store.objects.keySet().removeIf(key -> Repository.backupOf(key) == 2 && !key.startsWith(left));
    assertBothStop("backup 2");
  }

  @Test
  void soDoesTheNumberOfALaterRunThatWasKilled() throws IOException {
    backUpNights(2);
    killBackup(0, "manifests");
    store.objects.keySet().removeIf(key -> Repository.backupOf(key) == 2);
    assertBothStop("backup 2");
  }

  @Test
  void theStartOfASlowerRunDoesNotMakeOnePassForKilled() throws IOException {
    backUpNights(2);
    new Repository(store).noteRunBegun(2);
    loseAfter(1, true);
    assertBothStop("backup 2");
    assertEquals(cluster.readings(), salvaged());
  }

  @Test
  void oneThatWasNotWholeCountsToo() throws IOException {
    backUpNights(1);
    String key = store.keys(".rows").getFirst();
    store.flip(key);
    cluster.write("speed", 1);
    assertFalse(backUp(0, false));
    store.flip(key);
    loseAfter(1, true);
    assertBothStop("backup 2");
    assertEquals(cluster.readings(), salvaged());
  }

  @Test
  void soDoesOneWhoseManifestAndCopyAreDamaged() throws IOException {
    backUpNights(2);
    store.keys("/00000002.json").forEach(key -> store.objects.put(key, new byte[9]));
    assertBothStop("backup 2");
    assertRefused("copies/00000002.json.gz is damaged", this::newest);
    assertEquals(cluster.readings(), salvaged());
    saysYes = true;
    assertTrue(giveUp(0));
    assertEquals(cluster.readings(), restorable());
  }

  @Test
  void aManifestThatIsOnlyUnreadableIsNotGivenUp() throws IOException {
    backUpNights(2);
    store.failReads(key -> key.contains("/00000002.json"));
    saysYes = true;
    assertRefused("If that lasts", () -> giveUp(0));
  }

  @Test
  void aManifestThatIsPutBackEndsIt() throws IOException {
    backUpNights(2);
    byte[] copy = store.objects.get("copies/00000002.json.gz");
    loseAfter(1, true);
    assertBothStop("backup 2");
    store.objects.put("copies/00000002.json.gz", copy);
    backUp(0);
    assertEquals(cluster.readings(), restorable());
  }

  @ParameterizedTest
  @CsvSource({"1,true", "1,false", "2,true", "2,false"})
  void givingThemUpAsksAndNeedsNoFullBackup(int lost, boolean hasNotes) throws IOException {
    backUpNights(1 + lost);
    String id = newest().series().getFirst().id();
    loseAfter(1, hasNotes);
    List<String> before = store.keys("");
    assertThrows(IllegalStateException.class, () -> giveUp(0));
    assertEquals(before, store.keys(""));
    saysYes = true;
    assertTrue(giveUp(0));
    assertEquals(cluster.readings(), restorable());
    assertEquals(List.of(id), newest().series().stream().map(Series::id).toList());
    assertEquals(1 + lost, newest().objects().mapToLong(HourObject::rows).sum());
    assertEquals(1 + lost, store.keys(".rows").size());
  }

  @Test
  void foldersFromBeforeTheLostOneMayGiveItUp() throws IOException {
    backUpNights(1);
    MadeUpCluster older = cluster.copy();
    cluster.write("speed", 3);
    backUp(0);
    loseAfter(1, true);
    cluster = older;
    cluster.write("speed", 1);
    saysYes = true;
    assertTrue(giveUp(0));
    assertEquals(cluster.readings(), restorable());
  }

  @Test
  void aShorterKeepThanTheLostOnesAsksFirst() throws IOException {
    Reading reading = cluster.write("speed", 10);
    backUp(0);
    backUp(400);
    cluster.retain("speed", 2);
    loseAfter(1, true);
    assertThrows(IllegalStateException.class, () -> giveUp(0));
    assertEquals(List.of("shorter keep"), asked);
    saysYes = true;
    assertTrue(giveUp(400));
    assertEquals(Set.of(reading), kept());
  }

  @ParameterizedTest
  @CsvSource({"1,true", "1,false", "2,true", "2,false"})
  void aRepositoryWithNoManifestIsLeftAlone(int lost, boolean hasNotes) throws IOException {
    backUpNights(lost);
    loseAfter(0, hasNotes);
    saysYes = true;
    assertRefused("back up to a new prefix or folder", () -> giveUp(0));
    assertRefused("--salvage", this::newest);
    assertEquals(cluster.readings().keySet(), salvaged().keySet());
    if (hasNotes) {
      assertEquals(cluster.readings(), salvaged());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatAKilledRunOfTheLastReleaseLeftIsNeitherRestoredNorKept(boolean deleted)
      throws IOException {
    cluster.write("noise", 1);
    backUp(0);
    cluster.write("speed", 5);
    killBackup(0, "parts");
    loseAfter(1, false);
    if (deleted) {
      cluster.delete("speed");
    }
    cluster.retain("speed", 2);
    cluster.write("speed", 1);
    assertBothStop("backup 2");
    saysYes = true;
    assertTrue(giveUp(0));
    assertEquals(cluster.readings().keySet(), kept());
    assertEquals(2, store.keys(".rows").size());
  }

  /** Only then does it end the marks that a restore of the lost backup has left. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSalvageContinuesTheSeriesUpToTheLostCut(boolean full) throws IOException {
    backUpNights(1);
    cluster.write("speed", 1);
    backUp(0, full);
    Series lost = newest().series().getFirst();
    loseAfter(1, true);
    assertEquals(List.of(lost.with(List.of())), withoutObjects(salvage()));
  }

  private static List<Series> withoutObjects(Manifest manifest) {
    return manifest.series().stream().map(one -> one.with(List.of())).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachSalvageNamesItsSeriesAlike(boolean hasNotes) throws IOException {
    backUpNights(2);
    loseAfter(0, hasNotes);
    assertEquals(salvage(), salvage());
  }

  @Test
  void aSalvageHasTheDatasetsAsTheLostBackupSawThem() throws IOException {
    backUpNights(1);
    cluster.retain("noise", 5);
    backUp(0);
    cluster.delete("speed");
    cluster.retain("noise", 30);
    cluster.retain("dust", 2);
    backUp(0);
    List<Series> due = living(newest());
    loseAfter(2, true);
    assertEquals(Set.copyOf(due), Set.copyOf(living(salvage())));
  }

  @Test
  void evenWithNoNoteOfItsEndItLeavesOutADatasetThatWasMadeAgain() throws IOException {
    backUpNights(1);
    cluster.delete("speed");
    cluster.write("speed", 1);
    backUp(0);
    loseAfter(1, true);
    store.keys("runs/").forEach(store.objects::remove);
    assertEquals(cluster.readings(), salvaged());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aSalvageNamesAnObjectThatIsCutShort(int length) throws IOException {
    backUpNights(1);
    loseAfter(0, false);
    store.objects.replaceAll((_, bytes) -> Arrays.copyOf(bytes, length));
    assertThrows(DamagedObjectException.class, this::salvaged);
  }

  @Test
  void whatAKilledRunHasLeftStopsNothingAndStillGoes() throws IOException {
    backUp(400);
    cluster.write("speed", 1);
    killBackup(400, "parts");
    assertEquals(Map.of(), salvaged());
    assertEquals(1, newest().number());
    backUp(400);
    assertEquals(1, store.keys(".rows").size());
    assertEquals(
        List.of(
            "runs/00000001-succeeded.json.gz",
            "runs/00000002-ended.json.gz",
            "runs/00000002-succeeded.json.gz"),
        store.keys("runs/"));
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
    assertEquals(
        folder.equals("manifests/"),
        notes.stream().anyMatch(note -> note.endsWith("Its copy is used.")));
  }
}
