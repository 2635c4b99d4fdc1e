package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.repository.MadeUpCluster.Reading;
import io.gridfold.reading.Hours;
import io.gridfold.reading.Periods;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** What becomes of the readings that only a repository holds. */
class ArchiveTest extends BackupRig {
  private Reading old;
  private Reading recent;

  /** Leaves a repository that alone has the old reading. */
  private void archive() throws IOException {
    old = cluster.write("speed", 100);
    recent = cluster.write("speed", 1);
    backUp(400);
    cluster.retain("speed", 30);
    backUp(400);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletingANewClustersOwnDatasetSparesTheLostClusters(boolean backupBetween)
      throws IOException {
    archive();
    cluster = new MadeUpCluster();
    cluster.write("speed", 1);
    cluster.retain("speed", 30);
    backUp(400);
    cluster.delete("speed");
    if (backupBetween) {
      backUp(400);
    }
    restore("speed", true);
    backUp(400);
    assertTrue(restorable().keySet().containsAll(Set.of(old, recent)));
  }

  @Test
  void aNamesakesRetentionDoesNotAgeTheLostClusters() throws IOException {
    old = cluster.write("speed", 100);
    backUp(0);
    cluster = new MadeUpCluster();
    cluster.retain("speed", 1);
    backUp(0);
    assertEquals(Set.of(old), restorable().keySet());
  }

  @Test
  void aForgottenKeepAsksJustAfterARetentionWasSet() throws IOException {
    old = cluster.write("speed", 100);
    backUp(400);
    cluster.retain("speed", 30);
    assertThrows(IllegalStateException.class, () -> backUp(0));
    assertEquals(Set.of(old), kept());
  }

  @Test
  void aLossThatArisesAfterTheQuestionIsAskedAboutToo() throws IOException {
    cluster.write("speed", 100);
    backUp(400);
    saysYes = true;
    beforeStream =
        _ -> {
          if (questions == 1 && saysYes) {
            saysYes = false;
            cluster.delete("speed");
          }
        };
    assertThrows(IllegalStateException.class, () -> backUp(0));
    assertEquals(1, kept().size());
  }

  @Test
  void anOldRestoreDoesNotCountAgainstALaterDataset() throws IOException {
    cluster.write("speed", 1);
    backUp(400);
    cluster = new MadeUpCluster();
    restore("speed", true);
    cluster.delete("speed");
    archive();
    MadeUpCluster older = cluster.copy();
    Reading lost = cluster.write("speed", 0);
    backUp(400);
    cluster = older;
    backUp(400);
    assertEquals(Set.of(old, recent, lost), restorable().keySet());
  }

  @Test
  void aDeletedDatasetStaysOutOfAPlainRestoreUntilItIsPurged() throws IOException {
    archive();
    cluster.delete("speed");
    Reading later = cluster.write("speed", 0);
    saysYes = true;
    for (int night = 0; night < 8; night++) {
      backUp(400);
    }
    assertEquals(Set.of(old, recent, later), kept());
    assertEquals(Set.of(later), restorable().keySet());
    saysYes = false;
    assertThrows(IllegalStateException.class, () -> backUp(400, false, "speed"));
    saysYes = true;
    assertTrue(backUp(400, false, "speed"));
    assertEquals(Set.of(later), kept());
    assertThrows(IllegalArgumentException.class, () -> backUp(400, false, "speed"));
    for (int night = 0; night < 6; night++) {
      backUp(400);
    }
    assertEquals(1, store.keys(".rows").size());
  }

  @Test
  void aDeletedDatasetAgesByTheKeep() throws IOException {
    cluster.write("speed", 500);
    old = cluster.write("speed", 100);
    cluster.retain("other", 30);
    backUp(400);
    cluster.delete("speed");
    backUp(400);
    assertEquals(Set.of(old), kept());
  }

  @Test
  void aDatasetThatIsDeletedByMistakeAndRestoredKeepsItsArchive() throws IOException {
    archive();
    cluster.delete("speed");
    restore("speed", true);
    backUp(400);
    assertEquals(Set.of(old, recent), restorable().keySet());
  }

  @Test
  void aDatasetThatIsMadeAgainGetsNothingThoughABackupMetTheClusterEmpty() throws IOException {
    cluster.write("speed", 1);
    backUp(0);
    cluster = new MadeUpCluster();
    backUp(0);
    restore("speed", true);
    assertRemadeDatasetGetsNothing();
  }

  @Test
  void norAfterARestoreThatLeftNoNote() throws IOException {
    cluster.write("speed", 1);
    backUp(0);
    cluster = new MadeUpCluster();
    restore("speed", false);
    backUp(0);
    assertRemadeDatasetGetsNothing();
  }

  @Test
  void norIfTheNoteIsDamaged() throws IOException {
    cluster.write("speed", 1);
    backUp(0);
    cluster = new MadeUpCluster();
    restore("speed", true);
    store.objects.put(store.keys("restores/").getFirst(), new byte[3]);
    backUp(0);
    assertRemadeDatasetGetsNothing();
  }

  @Test
  void norAfterTwoSuchRestoresWhenTheFirstClustersReadingsHaveExpired() throws IOException {
    outliveARestoreThatLeftNoNote();
    cluster = new MadeUpCluster();
    restore("speed", false);
    backUp(400);
    cluster.delete("speed");
    cluster.write("speed", 0);
    backUp(400);
    assertEquals(cluster.readings(), restorable());
    saysYes = true;
    assertTrue(backUp(400, false, "speed"));
    assertEquals(cluster.readings().keySet(), kept());
  }

  private void outliveARestoreThatLeftNoNote() throws IOException {
    cluster.write("speed", 100);
    backUp(400);
    cluster = new MadeUpCluster();
    restore("speed", false);
    backUp(400);
    cluster.write("speed", 1);
    cluster.retain("speed", 30);
    backUp(400);
  }

  @Test
  void aDeletionReachesEverySeriesOfThatNameInTheFirstFormat() {
    cluster.write("speed", 1);
    Moment at = Moment.of(cluster.catalog());
    List<FirstFormat.OldSeries> series =
        Stream.of("lost", cluster.id)
            .map(id -> new FirstFormat.OldSeries(id, at, 1, "speed", 0, "", 0, List.of()))
            .toList();
    cluster.delete("speed");
    var state = new ClusterState(cluster.id, cluster.catalog());
    Manifest manifest =
        new FirstFormat(1, cluster.id, at.cut(), at.writer(), "", 0, series).asManifest(1);
    assertEquals(
        List.of(true, true),
        manifest.series().stream()
            .map(one -> one.judgedBy(state, Restores.NONE).deleted())
            .toList());
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aDatasetThatHadOnlySomeOfALostClustersReadingsDropsNone(boolean restored, boolean deleted)
      throws IOException {
    old = cluster.write("speed", 100);
    recent = cluster.write("speed", 1);
    backUp(0);
    cluster = new MadeUpCluster();
    cluster.store(recent, 0);
    if (restored) {
      new Repository(store)
          .noteRestoreBegun(cluster.id, cluster.catalog(), newest().series(), 0, Long.MAX_VALUE);
    } else {
      backUp(0);
    }
    if (deleted) {
      cluster.delete("speed");
    } else {
      cluster.retain("speed", 7);
    }
    backUp(0);
    cluster = new MadeUpCluster();
    backUp(0);
    assertEquals(Set.of(old, recent), kept());
  }

  @Test
  void aMergeIntoANamesakeWithAShorterRetentionDropsNothing() throws IOException {
    old = cluster.write("speed", 100);
    backUp(0);
    cluster = new MadeUpCluster();
    cluster.retain("speed", 7);
    backUp(0);
    restore("speed", true);
    backUp(0);
    cluster.retain("speed", 0);
    backUp(0);
    assertEquals(Set.of(old), restorable().keySet());
  }

  @Test
  void deletingAnEarlierBackupsCopySparesTheLaterReadings() throws IOException {
    cluster.write("speed", 3);
    backUp(0);
    Manifest earlier = newest();
    recent = cluster.write("speed", 1);
    backUp(0);
    cluster = new MadeUpCluster();
    restore(earlier, earlier.series(), 0, true, true);
    cluster.delete("speed");
    backUp(0);
    assertEquals(Set.of(recent), kept());
  }

  @Test
  void goingBackToAnEarlierBackupRevivesNoLaterReading() throws IOException {
    old = cluster.write("speed", 3);
    backUp(400);
    Manifest earlier = newest();
    cluster.write("speed", 1);
    backUp(400);
    cluster.delete("speed");
    restore(earlier, earlier.series(), 0, true, true);
    backUp(400);
    assertEquals(Set.of(old), restorable().keySet());
  }

  @Test
  void aRestoredSeriesRevivesNoOther() throws IOException {
    cluster.write("speed", 100);
    backUp(400);
    cluster = new MadeUpCluster();
    recent = cluster.write("speed", 0);
    backUp(400);
    restore("speed", true);
    cluster.delete("speed");
    restore(newest(), List.of(newest().series().getLast()), 0, true, true);
    backUp(400);
    assertEquals(Set.of(recent), restorable().keySet());
  }

  @Test
  void deletingACopyOfAClusterThatWentOnDropsNothing() throws IOException {
    MadeUpCluster live = cluster;
    old = live.write("speed", 100);
    backUp(0);
    var trial = new MadeUpCluster();
    cluster = trial;
    restore("speed", true);
    trial.delete("speed");
    cluster = live;
    recent = live.write("speed", 0);
    backUp(0);
    cluster = trial;
    backUp(0);
    assertEquals(Set.of(old, recent), kept());
  }

  @Test
  void aRestoredClusterMendsTheLostOnesObject() throws IOException {
    old = cluster.write("speed", 100);
    backUp(0);
    String key = store.keys(".rows").getFirst();
    cluster = new MadeUpCluster();
    restore("speed", true);
    backUp(0);
    store.flip(key);
    backUp(0);
    assertEquals(Set.of(old), restorable().keySet());
  }

  @Test
  void aDeletionReachesALostClustersSeriesAfterManyLeaders() throws IOException {
    archive();
    cluster = new MadeUpCluster();
    restore("speed", true);
    for (int night = 0; night < 3; night++) {
      backUp(400);
      cluster.changeLeaders(200);
    }
    cluster.delete("speed");
    backUp(400);
    assertEquals(Set.of(), restorable().keySet());
  }

  @Test
  void theRetentionOfOlderFoldersSparesWhatTheClusterLost() throws IOException {
    cluster.retain("speed", 30);
    backUp(0);
    MadeUpCluster older = cluster.copy();
    cluster.retain("speed", 0);
    old = cluster.write("speed", 100);
    backUp(0);
    cluster = older;
    backUp(0);
    assertEquals(Set.of(old), restorable().keySet());
  }

  @Test
  void anHoursOtherReadingsDoNotReplaceAnUnreadableOnlyCopy() throws IOException {
    old = cluster.write("speed", 1);
    backUp(400);
    String unreadable = store.keys(".rows").getFirst();
    cluster.lose(old);
    recent = cluster.write("speed", 1);
    store.fault =
        (verb, key) -> {
          if (verb.equals("read") && key.equals(unreadable)) {
            throw new IOException("Permission denied");
          }
        };
    assertFalse(backUp(400, false));
    store.fault = MemoryStore.Fault.NONE;
    backUp(400);
    assertEquals(Set.of(old, recent), restorable().keySet());
  }

  @Test
  void norDoItsNewerReadingsInAFullBackupAfterALossThatNoLedgerDated() throws IOException {
    old = cluster.write("speed", 1);
    backUp(400);
    String unreadable = store.keys(".rows").getFirst();
    cluster.loseUnderAnEarlierRelease(old);
    recent = cluster.write("speed", 1);
    store.fault =
        (verb, key) -> {
          if (verb.equals("read") && key.equals(unreadable)) {
            throw new IOException("Permission denied");
          }
        };
    assertThrows(IllegalStateException.class, () -> backUp(400, true));
    assertEquals(1, questions);
    store.fault = MemoryStore.Fault.NONE;
    backUp(400);
    assertEquals(Set.of(old, recent), restorable().keySet());
  }

  @Test
  void aRestoreOfSomeTimesChoosesNoTagsThatTheWholeOneLeftOut() throws IOException {
    int days = 30;
    for (String tags : List.of("heading", "bearing", "")) {
      cluster = new MadeUpCluster();
      cluster.declare("speed", tags);
      cluster.write("speed", days);
      backUp(0);
      days -= 10;
    }
    long toMillis = MadeUpCluster.NOW - 25 * MadeUpCluster.DAY;
    var whole = SavedDataset.allOf(newest().series(), _ -> true).getFirst();
    var resumed =
        SavedDataset.allOf(newest().series(), one -> one.startMillis() < toMillis).getFirst();
    assertTrue(whole.info().tags().includes(resumed.info().tags()));
  }

  @Test
  void anObjectThatIsBrieflyMissingAfterAnAcceptedLossIsNotGivenUp() throws IOException {
    old = cluster.write("speed", 1);
    backUp(400);
    String key = store.keys(".rows").getFirst();
    cluster.lose(old);
    recent = cluster.write("speed", 1);
    byte[] bytes = store.objects.remove(key);
    assertFalse(backUp(400, false));
    store.objects.put(key, bytes);
    backUp(400);
    assertEquals(Set.of(old, recent), restorable().keySet());
  }

  @Test
  void aLongerRetentionRevivesNothingOfAnUnprovenRestoreAndLosesNothing() throws IOException {
    old = cluster.write("speed", 20);
    recent = cluster.write("speed", 1);
    backUp(0);
    cluster = new MadeUpCluster();
    restore("speed", false);
    cluster.retain("speed", 7);
    backUp(0);
    cluster.retain("speed", 30);
    backUp(0);
    assertEquals(Set.of(recent), restorable().keySet());
    assertEquals(Set.of(old, recent), kept());
  }

  @Test
  void norDoesACopyWithNoRetention() throws IOException {
    cluster.write("speed", 20);
    backUp(0);
    cluster = new MadeUpCluster();
    restore("speed", false);
    cluster.retain("speed", 7);
    backUp(0);
    assertEquals(Set.of(), restorable().keySet());
  }

  @Test
  void aLongerRetentionHidesNothingOfTheHourThatARestoreLoadedInPart() throws IOException {
    old = cluster.write("speed", 30.01);
    recent = cluster.write("speed", 29.99);
    backUp(0);
    cluster = new MadeUpCluster();
    cluster.retain("speed", 30);
    restore("speed", true);
    cluster.retain("speed", 0);
    backUp(0);
    assertEquals(Set.of(old, recent), restorable().keySet());
  }

  @Test
  void aRestoresNotesHaveWhatTheLastReleaseReads() throws IOException {
    archive();
    restore("speed", true);
    assertEquals(2, store.list("restores/" + cluster.id).size());
    for (String key : store.keys("restores/")) {
      var note =
          new JsonMapper()
              .readValue(
                  new GZIPInputStream(new ByteArrayInputStream(store.objects.get(key))),
                  FirstFormat.Note.class);
      assertEquals(Map.of("speed", "1"), note.ids());
      assertTrue(note.at().leadsTo(cluster.catalog()));
    }
  }

  @Test
  void whatWasTooOldForARestoreIsNewOnceTheRetentionIsLonger() throws IOException {
    archive();
    cluster = new MadeUpCluster();
    restore("speed", true);
    var loaded =
        Map.of(
            wordsOf(newest()),
            Periods.of(cluster.catalog().datasets().getFirst().horizonMillis(), MadeUpCluster.NOW));
    assertEquals(Periods.NONE, newTo(newest(), newest().series(), loaded));
    cluster.retain("speed", 0);
    assertEquals(hourUpTo(old), newTo(newest(), newest().series(), loaded));
  }

  private String wordsOf(Manifest backup) {
    return new ChosenSeries(new Repository(store), backup, living(backup)).words(_ -> true);
  }

  private Periods newTo(Manifest backup, List<Series> chosen, Map<String, Periods> loaded)
      throws IOException {
    return new ChosenSeries(new Repository(store), backup, chosen)
        .newTo(
            cluster.id, cluster.catalog(), cluster.catalog().datasets().getFirst(), chosen, loaded);
  }

  private static Periods hourUpTo(Reading reading) {
    return Periods.of(
        Hours.hourOf(reading.timeMillis()) * Hours.HOUR_MILLIS, reading.timeMillis() + 1);
  }

  @Test
  void whatALaterBackupHadDroppedIsNewInAnEarlierOne() throws IOException {
    old = cluster.write("speed", 100);
    cluster.write("speed", 1);
    backUp(0);
    Manifest earlier = newest();
    cluster.retain("speed", 30);
    backUp(0);
    cluster = new MadeUpCluster();
    cluster.retain("speed", 0);
    assertEquals(
        hourUpTo(old), newTo(earlier, living(earlier), Map.of(wordsOf(newest()), Periods.ALL)));
  }

  @Test
  void onlyLaterObjectsAreNewThoughTheRestoredManifestIsGone() throws IOException {
    cluster.write("speed", 2);
    backUp(0);
    var loaded = Map.of(wordsOf(newest()), Periods.ALL);
    recent = cluster.write("speed", 1);
    for (int i = 0; i < 8; i++) {
      backUp(0);
    }
    cluster = new MadeUpCluster();
    cluster.retain("speed", 0);
    assertEquals(hourUpTo(recent), newTo(newest(), living(newest()), loaded));
  }

  @Test
  void theNextBackupTakesOverTheObjectsOfALostManifest() throws IOException {
    backUp(400);
    old = cluster.write("speed", 100);
    backUp(400);
    cluster.retain("speed", 30);
    store.objects.remove(store.keys("manifests/").getLast());
    store.objects.remove(store.keys("copies/").getLast());
    backUp(400);
    assertEquals(Set.of(old), kept());
  }

  @ParameterizedTest
  @CsvSource({"manifests/,true", "manifests/,false", "copies/,true", "copies/,false"})
  void oneLostOrDamagedManifestCostsNoReading(String folder, boolean lost) throws IOException {
    backUp(400);
    old = cluster.write("speed", 100);
    recent = cluster.write("noise", 1);
    assertTrue(backUp(400, true));
    cluster.retain("speed", 30);
    cluster.delete("noise");
    store.objects.computeIfPresent(
        folder + "00000002.json.gz", (_, _) -> lost ? null : new byte[9]);
    assertEquals(Set.of(old, recent), kept());
    backUp(400);
    assertEquals(Set.of(old, recent), kept());
  }

  @Test
  void aNewClusterTakesOverALostManifestsObjects() throws IOException {
    backUp(400);
    recent = cluster.write("speed", 1);
    backUp(400);
    store.objects.remove(store.keys("manifests/").getLast());
    cluster = new MadeUpCluster();
    backUp(400);
    assertEquals(Set.of(recent), kept());
    assertTrue(notes.stream().anyMatch(note -> note.endsWith("Its copy is used.")));
  }

  @Test
  void aDeletionOnFoldersFromBeforeTheFirstBackupCounts() throws IOException {
    cluster.write("speed", 1);
    MadeUpCluster older = cluster.copy();
    recent = cluster.write("noise", 1);
    backUp(0);
    cluster = older;
    cluster.delete("speed");
    // This one has the name and the id of the saved one, and is another.
    cluster.write("noise", 1);
    cluster.delete("noise");
    backUp(0);
    assertEquals(Set.of(recent), restorable().keySet());
  }

  @Test
  void aMergeAddsOnlyTheTimesThatNoRestoreHasLoaded() throws IOException {
    old = cluster.write("speed", 2);
    cluster.write("speed", 1);
    backUp(0);
    long fromMillis = old.timeMillis() - 60_000;
    var unloaded = Periods.of(Hours.hourOf(fromMillis) * Hours.HOUR_MILLIS, fromMillis);
    var loaded = Map.of(wordsOf(newest()), Periods.of(fromMillis, MadeUpCluster.NOW));
    for (boolean mayWrite : List.of(true, false)) {
      cluster = new MadeUpCluster();
      restore(newest(), living(newest()), fromMillis, mayWrite, false);
      assertEquals(unloaded, newTo(newest(), living(newest()), loaded));
    }
  }

  @Test
  void aNamesakeWithNoTagsStripsNone() throws IOException {
    cluster.declare("speed", "class:truck");
    recent = cluster.write("speed", 1);
    backUp(0);
    cluster = new MadeUpCluster();
    cluster.store(recent, 0);
    backUp(0);
    assertEquals(Set.of("class:truck"), restorable().get(recent));
  }

  @Test
  void aPurgeOfAFreeNameTakesALostClustersDatasetToo() throws IOException {
    archive();
    cluster = new MadeUpCluster();
    cluster.write("speed", 0);
    backUp(400);
    cluster.delete("speed");
    saysYes = true;
    assertTrue(backUp(400, false, "speed"));
    assertEquals(Set.of(), kept());
  }

  private void assertRemadeDatasetGetsNothing() throws IOException {
    cluster.delete("speed");
    cluster.write("speed", 0);
    backUp(0);
    assertEquals(cluster.readings(), restorable(), "the deleted readings are back");
  }

  @Test
  void aFailedBackupsPartsBringNoDroppedReadingBack() throws IOException {
    cluster.write("speed", 100);
    cluster.write("speed", 1);
    killBackup(0, "manifests");
    cluster.retain("speed", 30);
    cluster.retain("speed", 0);
    cluster.write("speed", 100);
    backUp(0);
    assertEquals(cluster.readings(), restorable());
  }

  @Test
  void norDoesAKeepThatIsShorterThanItsAge() throws IOException {
    cluster.write("speed", 100);
    old = cluster.write("speed", 35);
    backUp(40);
    cluster.retain("speed", 30);
    cluster.retain("speed", 0);
    backUp(40);
    assertEquals(Set.of(old), kept());
  }

  @ParameterizedTest
  @ValueSource(strings = {"bearing", "heading:north", "a:x,b:x,c:x"})
  void tagsThatDoNotFitAnOlderClustersStillRestore(String tags) throws IOException {
    cluster.declare("speed", "heading,class:car");
    old = cluster.write("speed", 10);
    backUp(0);
    cluster = new MadeUpCluster();
    cluster.declare("speed", tags);
    recent = cluster.write("speed", 0);
    backUp(0);
    assertEquals(cluster.readings().get(recent), restorable().get(recent));
    assertEquals(
        Set.of(tags.startsWith("a:") ? "heading:359" : "class:car"), restorable().get(old));
  }
}
