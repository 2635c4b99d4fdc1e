package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.repository.MadeUpCluster.Reading;
import io.gridfold.reading.Hours;
import io.gridfold.reading.Periods;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
          if (asked.size() == 1 && saysYes) {
            saysYes = false;
            cluster.delete("speed");
          }
        };
    assertThrows(IllegalStateException.class, () -> backUp(0));
    assertEquals(1, kept().size());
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

  @ParameterizedTest
  @CsvSource({"true,false", "false,true", "true,true"})
  void aDeletedDatasetAgesByTheKeep(boolean hasHorizon, boolean hasClocks) throws IOException {
    cluster.write("speed", 500);
    old = cluster.write("speed", 100);
    cluster.retain("other", hasHorizon ? 30 : 0);
    clocksAgree = hasClocks;
    backUp(400);
    cluster.delete("speed");
    backUp(400);
    assertEquals(Set.of(old), kept());
  }

  /** This machine's clock is years ahead of the made-up cluster's. */
  @Test
  void butNotByThisMachinesClockAlone() throws IOException {
    old = cluster.write("speed", 100);
    clocksAgree = false;
    backUp(400);
    cluster.delete("speed");
    backUp(400);
    assertEquals(Set.of(old), kept());
  }

  @Test
  void norByTheClustersAlone() throws IOException {
    cluster.nowMillis = System.currentTimeMillis();
    old = cluster.write("speed", 100);
    backUp(400);
    cluster.delete("speed");
    cluster.pass(1_000);
    backUp(400);
    backUp(400);
    assertEquals(Set.of(old), kept());
  }

  /** This machine's clock is ahead throughout, as it is when a lone node shares it. */
  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void norByAllClocksUntilASecondBackupAgrees(boolean deletes, boolean comesBack)
      throws IOException {
    archive();
    if (deletes) {
      cluster.delete("speed");
    } else {
      cluster.retain("speed", 0);
    }
    cluster.pass(350);
    backUp(400);
    assertEquals(Set.of(old, recent), kept());
    cluster.pass(comesBack ? -350 : 0);
    backUp(400);
    assertEquals(comesBack ? Set.of(old, recent) : Set.of(recent), kept());
  }

  @ParameterizedTest
  @CsvSource({"400,5,4,0", "400,5,7,2", "0,5,7,0", "5,5,7,0", "6,5,9,1", "400,0,7,0"})
  void timesThatTheKeepCoversAndNoBackupSawAreNamed(int keep, int retention, int days, int lost)
      throws IOException {
    cluster.retain("speed", retention);
    backUp(keep);
    assertEquals(List.of(), outcome.gaps());
    cluster.pass(days);
    backUp(keep);
    Instant horizon = Instant.ofEpochMilli(cluster.nowMillis - retention * MadeUpCluster.DAY);
    var gap = new Gap("speed", horizon.minusMillis(lost * MadeUpCluster.DAY), horizon);
    assertEquals(lost == 0 ? List.of() : List.of(gap), outcome.gaps());
    backUp(keep);
    assertEquals(List.of(), outcome.gaps());
  }

  @Test
  void soAreThoseOfANewDatasetWhoseRetentionHasSinceBeenLifted() throws IOException {
    backUp(400);
    cluster.retain("speed", 5);
    cluster.pass(7);
    cluster.retain("speed", 0);
    backUp(400);
    assertEquals(List.of("speed"), outcome.gaps().stream().map(Gap::dataset).toList());
    backUp(400);
    assertEquals(List.of(), outcome.gaps());
  }

  @Test
  void aDatasetThatIsDeletedByMistakeAndRestoredKeepsItsArchiveInTheDeletedSeries()
      throws IOException {
    archive();
    cluster.delete("speed");
    restore("speed");
    backUp(400);
    assertEquals(Set.of(recent), restorable().keySet());
    assertEquals(Set.of(old, recent), kept());
  }

  @Test
  void goingBackToAnEarlierBackupRevivesNoLaterReading() throws IOException {
    old = cluster.write("speed", 3);
    backUp(400);
    Manifest earlier = newest();
    cluster.write("speed", 1);
    backUp(400);
    cluster.delete("speed");
    restore(earlier.series(), 0);
    backUp(400);
    assertEquals(Set.of(old), restorable().keySet());
  }

  @Test
  void aRestoredSeriesRevivesNoOther() throws IOException {
    cluster.write("speed", 100);
    backUp(400);
    cluster.delete("speed");
    recent = cluster.write("speed", 0);
    backUp(400);
    cluster.delete("speed");
    restore(List.of(newest().series().getLast()), 0);
    backUp(400);
    assertEquals(Set.of(recent), restorable().keySet());
  }

  @Test
  void whatWasTooOldForARestoreIsNewOnceTheRetentionIsLonger() throws IOException {
    archive();
    cluster = new MadeUpCluster();
    restore("speed");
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
  void aMergeAddsOnlyTheTimesThatNoRestoreHasLoaded() throws IOException {
    old = cluster.write("speed", 2);
    cluster.write("speed", 1);
    backUp(0);
    long fromMillis = old.timeMillis() - 60_000;
    var unloaded = Periods.of(Hours.hourOf(fromMillis) * Hours.HOUR_MILLIS, fromMillis);
    var loaded = Map.of(wordsOf(newest()), Periods.of(fromMillis, MadeUpCluster.NOW));
    cluster = new MadeUpCluster();
    restore(living(newest()), fromMillis);
    assertEquals(unloaded, newTo(newest(), living(newest()), loaded));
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

  @Test
  void aMergeIntoTheSavedDatasetAddsWhatThatHasLostSince() throws IOException {
    old = cluster.write("speed", 100);
    recent = cluster.write("speed", 1);
    backUp(0);
    assertEquals(Periods.NONE, newTo(newest(), living(newest()), Map.of()));
    cluster.retain("speed", 30);
    assertEquals(Periods.NONE, newTo(newest(), living(newest()), Map.of()));
    cluster.retain("speed", 0);
    assertEquals(hourUpTo(old), newTo(newest(), living(newest()), Map.of()));
    cluster.lose(recent);
    assertEquals(hourUpTo(old).plus(hourUpTo(recent)), newTo(newest(), living(newest()), Map.of()));
  }

  @ParameterizedTest
  @CsvSource({"deleted,1", "deleted,9", "forever,1", "retained,1", "retained,9"})
  void noJumpOfAllClocksDropsAReadingUntilItIsConfirmed(String dataset, int jumps)
      throws IOException {
    archive();
    believesClocks = false;
    switch (dataset) {
      case "deleted" -> cluster.delete("speed");
      case "forever" -> cluster.retain("speed", 0);
      default -> {}
    }
    for (int jump = 0; jump < jumps; jump++) {
      cluster.pass(450 / jumps);
      backUp(400);
      for (int night = 0; night < 3; night++) {
        cluster.pass(1);
        backUp(400);
      }
    }
    assertEquals(Set.of(old, recent), kept());
    assertTrue(notes.contains("the clocks have jumped"), notes::toString);
    believesClocks = true;
    backUp(400);
    assertEquals(dataset.equals("forever") ? Set.of(recent) : Set.of(), kept());
  }

  /** Longer gaps than a week are believed once they have recurred. */
  @ParameterizedTest
  @CsvSource({"1,301", "7,301", "30,360"})
  void regularBackupsAgeTheRepositoryUnasked(int gapDays, int days) throws IOException {
    archive();
    believesClocks = false;
    for (int day = 0; day <= days; day += gapDays) {
      assertTrue(day > 300 || kept().contains(old));
      cluster.pass(gapDays);
      backUp(400);
    }
    assertEquals(Set.of(recent), kept());
  }
}
