package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.repository.MadeUpCluster.Reading;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A repository takes the backups of one history of one cluster, and of no other. */
class OneHistoryTest extends BackupRig {
  private static final String OTHER_HISTORY = "holds another history of this cluster";
  private static final String JOINED = "joins several histories";

  private void assertAllRefused(String cause) throws IOException {
    Manifest before = newest();
    saysYes = true;
    assertRefused(cause, () -> backUp(0));
    assertRefused(cause, () -> backUp(400, true));
    assertRefused(cause, () -> giveUp(400));
    assertRefused(cause, () -> backUp(400, false, "speed"));
    assertEquals(List.of(), asked);
    assertEquals(before, newest());
  }

  @ParameterizedTest
  @ValueSource(strings = {"empty", "namesake", "restored"})
  void anotherClusterIsRefusedAndTheOwnerGoesOn(String stranger) throws IOException {
    MadeUpCluster owner = cluster;
    cluster.write("speed", 100);
    backUp(0);
    cluster = new MadeUpCluster();
    switch (stranger) {
      case "namesake" -> cluster.write("speed", 1);
      case "restored" -> restore("speed");
      default -> {}
    }
    assertAllRefused("holds the backups of cluster " + owner.id + ", and this is " + cluster.id);
    cluster = owner;
    cluster.write("speed", 1);
    backUp(0);
    assertEquals(owner.readings(), restorable());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void soAreFoldersFromBeforeTheLastBackup(int laterWrites) throws IOException {
    cluster.write("speed", 1);
    MadeUpCluster older = cluster.copy();
    cluster.write("noise", 1);
    cluster.write("noise", 1);
    backUp(0);
    cluster = older;
    cluster.delete("speed");
    for (int i = 0; i < laterWrites; i++) {
      cluster.write("noise", 1);
    }
    assertAllRefused(OTHER_HISTORY);
    store = new MemoryStore();
    backUp(0);
    assertEquals(cluster.readings(), restorable());
  }

  @Test
  void foldersFromAfterItGoOnAndShutTheOthersOut() throws IOException {
    cluster.write("speed", 1);
    backUp(0);
    MadeUpCluster first = cluster;
    cluster = first.copy();
    first.write("speed", 2);
    cluster.write("speed", 3);
    backUp(0);
    assertEquals(cluster.readings(), restorable());
    cluster = first;
    assertAllRefused(OTHER_HISTORY);
  }

  @Test
  void aKilledRunOfAnotherClusterGivesTheFirstBackupNothing() throws IOException {
    cluster.write("speed", 1);
    killBackup(0, "manifests");
    cluster = new MadeUpCluster();
    cluster.write("speed", 2);
    backUp(0);
    assertEquals(cluster.readings(), restorable());
    assertEquals(1, store.keys(".rows").size());
  }

  @Test
  void onlyTheLeadersSinceTheLastBackupCount() throws IOException {
    Reading deleted = cluster.write("speed", 1);
    Reading living = cluster.write("noise", 1);
    backUp(400);
    cluster.delete("speed");
    for (int night = 0; night < 3; night++) {
      cluster.changeLeaders(499);
      backUp(400);
    }
    assertEquals(Set.of(living), restorable().keySet());
    assertEquals(Set.of(living, deleted), kept());
    cluster.changeLeaders(500);
    assertAllRefused(OTHER_HISTORY);
  }

  /** What release 0.5.1 could make of a series that is of the manifest's own cut. */
  static Stream<UnaryOperator<Series>> joins() {
    return Stream.of(
        own -> own,
        own -> seenAt(own, "lost", own.source().at()),
        own -> seenAt(own, own.source().cluster(), new Moment(1, 1)),
        own -> {
          Series deleted = own.asDeleted();
          return deleted.with(List.of(own.objects().getFirst().with(HourObject.Fate.SET_ASIDE)));
        });
  }

  private static Series seenAt(Series own, String cluster, Moment at) {
    return new Series(
        "other",
        "speed",
        new Sighting(cluster, at, 7, 0, 0),
        false,
        0,
        "",
        "",
        "",
        own.objects(),
        null);
  }

  @ParameterizedTest
  @MethodSource("joins")
  void aRepositoryThatJoinsHistoriesTakesNoMore(UnaryOperator<Series> join) throws IOException {
    cluster.write("speed", 1);
    backUp(0);
    Manifest own = newest();
    Series series = own.series().getFirst();
    List<Series> both = List.of(join.apply(series), series);
    new Repository(store)
        .commit(
            new Manifest(
                2, 2, own.cluster(), own.cut(), own.writer(), own.madeAt(), 0, both, "", Set.of()),
            List.of());
    assertAllRefused(JOINED);
    assertEquals(cluster.readings(), restorable());
  }

  /** Leaves the store as a release wrote it up to some backup, and the cluster as it was then. */
  private void resume(String folder, int backup) throws IOException {
    var files = new FolderStore(Path.of("src/test/repositories", folder));
    for (String key : files.list("").keySet()) {
      if (Repository.backupOf(key) <= backup) {
        store.objects.put(key, files.read(key, 0, Integer.MAX_VALUE));
      }
    }
    cluster = MadeUpCluster.resuming(newest());
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.5.0/repository", "0.5.1/repository"})
  void norDoesOneThatAnEarlierReleaseJoined(String folder) throws IOException {
    resume(folder, 4);
    assertAllRefused(JOINED);
  }

  @ParameterizedTest
  @CsvSource({"0.5.0/repository,90", "0.5.1/one-history,120"})
  void anEarlierReleasesRepositoryOfOneHistoryGoesOn(String folder, int readings)
      throws IOException {
    resume(folder, 3);
    Map<Reading, Set<String>> due = restorable();
    Set<Reading> kept = kept();
    long objects = newest().objects().count();
    assertEquals(readings, due.size());
    due.put(cluster.write("noise", 1), Set.of());
    saysYes = true;
    backUp(100_000);
    assertEquals(due, restorable());
    assertTrue(kept().containsAll(kept));
    assertEquals(objects + 1, newest().objects().count());
  }
}
