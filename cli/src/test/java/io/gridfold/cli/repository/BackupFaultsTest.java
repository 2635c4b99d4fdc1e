package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridfold.ledger.map.Dataset;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Backups while the cluster or the store misbehaves. */
class BackupFaultsTest extends BackupRig {
  @Test
  void aBackupThatOutlivesAReturnToOlderFoldersFails() throws IOException {
    cluster.write("speed", 1);
    MadeUpCluster older = cluster.copy();
    IntStream.range(0, 5).forEach(_ -> cluster.write("speed", 0));
    backUp(0);
    IntStream.range(0, 10).forEach(_ -> older.write("speed", 0));
    beforeStream = query -> cluster = query.contains("since") ? older : cluster;
    Manifest before = newest();
    assertThrows(IOException.class, () -> backUp(0));
    assertRefused("another history", () -> backUp(0));
    assertEquals(before, newest());
  }

  @Test
  void aBackupEndsThoughNoCutIsHeldForASecondPart() throws IOException {
    var hours = new AtomicInteger();
    beforeStream = _ -> cluster.write("speed", hours.incrementAndGet() / 24.0);
    backUp(0);
    assertEquals(cluster.readings(), restorable());
    assertEquals(cluster.catalog().cut(), newest().cut());
  }

  @Test
  void theSharesThatBackupsReadComeRoundToEveryObject() throws IOException {
    IntStream.range(0, 5).forEach(day -> cluster.write("speed", day));
    backUp(0);
    store.keys(".rows").forEach(store::flip);
    var found = new ArrayList<String>();
    String upTo = "";
    for (int night = 0; night < 10; night++) {
      var last = new Manifest(2, 1, "", 0, 0, "", 0, List.of(), upTo, Set.of());
      Scrub scrub =
          Scrub.after(
              last, new Repository(store), newest().objects().toList(), _ -> true, 1, Set.of());
      assertEquals(1, scrub.damage().size());
      found.addAll(scrub.damage().keySet());
      upTo = scrub.checkedUpTo();
    }
    assertEquals(store.keys(".rows"), found.stream().limit(5).sorted().toList());
    assertEquals(found.subList(0, 5), found.subList(5, 10));
  }

  @Test
  void anObjectIsReadOutOfTurnJustBeforeTheClusterDropsItsReadings() throws IOException {
    IntStream.of(31, 29, 20).forEach(day -> cluster.write("speed", day));
    backUp(400);
    cluster.retain("speed", 30);
    store.keys(".rows").forEach(store::flip);
    Manifest last = newest();
    var state = new ClusterState(cluster.id, cluster.catalog());
    Instant tomorrow = Instant.parse(last.madeAt()).plusMillis(MadeUpCluster.DAY);
    Set<String> due = Scrub.aboutToLeave(last, state, last.keepMillis(), tomorrow);
    Scrub scrub =
        Scrub.after(last, new Repository(store), last.objects().toList(), _ -> true, 0, due);
    assertEquals(Set.of(store.keys(".rows").get(1)), scrub.damage().keySet());
    assertEquals(Set.of(), Scrub.aboutToLeave(last, state, 0, tomorrow));
  }

  @Test
  void aBackupReadsAThirtiethOfALargeRepositoryAndAllOfASmallOne() {
    var gibibyte = new HourObject("", 0, 1L << 30, 0, 0, 0, 0, 0, 0, HourObject.Fate.LIVING);
    assertEquals(10L << 30, Scrub.shareOf(Collections.nCopies(300, gibibyte)));
    assertEquals(1L << 30, Scrub.shareOf(List.of(gibibyte)));
  }

  @Test
  void aFailedReadIsTheObjectsFaultOnlyWhileTheStoreAnswers() throws IOException {
    cluster.write("speed", 1);
    backUp(0);
    store.failReads(key -> key.endsWith(".rows"));
    List<HourObject> objects = newest().objects().toList();
    Executable read = () -> new ObjectReader(new Repository(store), objects).next(_ -> {});
    assertThrows(DamagedObjectException.class, read);
    store.fault =
        (_, _) -> {
          throw new IOException("no answer");
        };
    assertEquals(IOException.class, assertThrows(IOException.class, read).getClass());
  }

  @Test
  void anUnreadableManifestHidesNoEarlierOne() throws IOException {
    backUp(0);
    Manifest first = newest();
    cluster.write("speed", 1);
    backUp(0);
    store.failReads(store.keys("manifests/").getLast()::equals);
    assertEquals(2, newest().number());
    store.flip(store.keys("copies/").getLast());
    assertEquals(first, new Repository(store).findByCut(first.cut(), _ -> {}));
    assertThrows(IOException.class, this::newest);
  }

  @Test
  void anEarlierRunsDamagedPartIsFetchedAgain() throws IOException {
    cluster.write("speed", 1);
    killBackup(0, "manifests");
    store.keys(".rows").forEach(store::flip);
    backUp(0);
    assertEquals(cluster.readings(), restorable());
  }

  @Test
  void whatAKilledRunLeftDoesNotFillTheStoreForGood() throws IOException {
    cluster.write("speed", 1);
    killBackup(0, "parts");
    leaveRoomForOneObject();
    assertThrows(IOException.class, () -> backUp(0));
    backUp(0);
    assertEquals(cluster.readings(), restorable());
  }

  @ParameterizedTest
  @ValueSource(strings = {"parts", "manifests"})
  void aRunBesideOneThatMakesRoomFailsOrIsSpared(String pausedAt) throws IOException {
    cluster.write("speed", 1);
    store.fault =
        (verb, key) -> {
          if (verb.equals("write") && key.startsWith(pausedAt)) {
            // The first look and the three parts. One that opened after the write would begin
            // another round.
            answers.acquireUninterruptibly(4);
            leaveRoomForOneObject();
            cluster.write("speed", 1);
            assertThrows(IOException.class, () -> backUp(0));
          }
        };
    if (pausedAt.equals("parts")) {
      assertThrows(IOException.class, () -> backUp(0));
      assertEquals(List.of(), store.keys("manifests/"));
    } else {
      backUp(0);
      assertEquals(1, kept().size());
      store.fault = MemoryStore.Fault.NONE;
    }
    backUp(0);
    assertEquals(cluster.readings(), restorable());
  }

  @Test
  void allPiecesOfAnUploadButTheLastAreEqual() throws IOException {
    try (var writer = new ObjectWriter(store, 1, "speed", 0)) {
      for (int mebibytes : new int[] {3, 11, 2}) {
        writer.add(new byte[mebibytes << 20], 1, 0);
      }
      assertEquals(16 << 20, store.objects.get(writer.finish(0, 0).key()).length);
    }
    assertEquals(List.of(5 << 20, 5 << 20, 5 << 20), store.appendedBytes);
  }

  @Test
  void theMostDatasetsWithTheLongestTagsAreBackedUp() throws IOException {
    String tags =
        IntStream.range(0, 127)
            .mapToObj(name -> "k".repeat(64) + ":n" + "%063d".formatted(name))
            .collect(Collectors.joining(","));
    IntStream.range(0, Dataset.MAX_COUNT).forEach(number -> cluster.declare("d" + number, tags));
    backUp(0);
    assertEquals(tags, newest().series().get(Dataset.MAX_COUNT - 1).tags());
  }

  private void leaveRoomForOneObject() {
    store.fault =
        (verb, key) -> {
          if (verb.equals("write") && key.endsWith(".rows") && !store.keys(".rows").isEmpty()) {
            throw new IOException("No space left on device");
          }
        };
  }
}
