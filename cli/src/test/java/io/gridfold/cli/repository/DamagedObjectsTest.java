package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.repository.MadeUpCluster.Reading;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the operator gives an object up, and one that is archived is not damaged. */
class DamagedObjectsTest extends BackupRig {
  private void spoil(String key, String damage) {
    switch (damage) {
      case "flipped" -> store.flip(key);
      case "missing" -> store.objects.remove(key);
      default -> store.failReads(key::equals);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "flipped,false",
    "missing,false",
    "unreadable,false",
    "flipped,true",
    "missing,true",
    "unreadable,true"
  })
  void itsHourIsFetchedOnceAndBackupsFailUntilItIsGivenUp(String damage, boolean full)
      throws IOException {
    cluster.write("speed", 10);
    cluster.write("noise", 10);
    backUp(0);
    String key = store.keys("/speed/").getFirst();
    spoil(key, damage);
    saysYes = true;
    assertFalse(backUp(0, full));
    assertFalse(backUp(0, false));
    assertEquals(Set.of(key), newest().damaged());
    List<Series> sound =
        living(newest()).stream().map(one -> one.only(it -> !it.key().equals(key))).toList();
    assertEquals(cluster.readings(), copyOf(sound).readings());
    saysYes = false;
    assertThrows(IllegalStateException.class, () -> giveUp(0));
    saysYes = true;
    assertTrue(giveUp(0));
    assertEquals(cluster.readings(), restorable());
    assertEquals(full ? 3 : 2, newest().objects().count());
  }

  @Test
  void aRunThatFindsAndGivesUpAtOnceFetchesTheHourToo() throws IOException {
    cluster.write("speed", 10);
    backUp(0);
    store.flip(store.keys(".rows").getFirst());
    saysYes = true;
    assertTrue(giveUp(0));
    assertEquals(cluster.readings(), restorable());
  }

  @ParameterizedTest
  @CsvSource({"missing,false", "unreadable,false", "missing,true", "unreadable,true"})
  void newerReadingsDoNotPassForThoseOfAMissingObject(String damage, boolean full)
      throws IOException {
    Reading lost = cluster.write("speed", 1);
    backUp(400);
    String key = store.keys(".rows").getFirst();
    byte[] bytes = store.objects.get(key);
    cluster.lose(lost);
    Reading newer = cluster.write("speed", 1);
    spoil(key, damage);
    assertFalse(backUp(400, full));
    store.fault = MemoryStore.Fault.NONE;
    store.objects.put(key, bytes);
    backUp(400);
    assertEquals(Set.of(lost, newer), restorable().keySet());
  }

  @Test
  void givingUpNothingAsksNothing() throws IOException {
    cluster.write("speed", 1);
    backUp(0);
    assertTrue(giveUp(0));
    assertEquals(List.of(), asked);
  }

  /** Leaves a repository that alone has a reading, and gives its object's key. */
  private String onlyCopy() throws IOException {
    cluster.write("noise", 100);
    backUp(400);
    cluster.retain("noise", 30);
    return store.keys("/noise/").getFirst();
  }

  @Test
  void anOnlyCopyThatCannotBeReadIsGivenUpOnlyOnTheOperatorsWord() throws IOException {
    store.failReads(onlyCopy()::equals);
    assertThrows(IllegalStateException.class, () -> giveUp(400));
    saysYes = true;
    assertTrue(giveUp(400));
    assertEquals(Set.of(), kept());
  }

  @Test
  void backupsThatAreNotWholeDeleteNothingAndDoNotCount() throws IOException {
    cluster.write("speed", 1);
    backUp(400);
    String key = onlyCopy();
    byte[] bytes = store.objects.remove(key);
    for (int night = 0; night < 8; night++) {
      assertFalse(backUp(400, false));
    }
    assertEquals(10, store.keys("manifests/").size());
    store.objects.put(key, bytes);
    backUp(400);
    assertEquals(11, store.keys("manifests/").size());
    assertEquals(2, kept().size());
  }

  @Test
  void archivedObjectsStayAndAreNotFetchedAgain() throws IOException {
    onlyCopy();
    cluster.write("speed", 1);
    backUp(400);
    Set<Reading> all = kept();
    store.archive(key -> key.endsWith(".rows"));
    saysYes = true;
    for (int night = 0; night < 8; night++) {
      assertTrue(night % 2 == 0 ? backUp(400, false) : giveUp(400));
    }
    assertTrue(notes.getLast().contains("only the size of 2 was checked"), notes::toString);
    assertEquals(7, store.keys("manifests/").size());
    assertEquals(2, store.keys(".rows").size());
    assertTrue(assertThrows(DamagedObjectException.class, this::kept).isArchived());
    assertTrue(backUp(400, true));
    store.fault = MemoryStore.Fault.NONE;
    assertEquals(all, kept());
  }

  /** Release 0.5.1, which wrote format 2, took an archived object for a damaged one. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void archivingHidesNoKnownDamage(int format) throws IOException {
    String key = onlyCopy();
    Manifest last = newest();
    new Repository(store)
        .commit(
            new Manifest(
                format,
                2,
                last.cluster(),
                last.cut(),
                last.writer(),
                last.madeAt(),
                last.keepMillis(),
                last.series(),
                "",
                Set.of(key)),
            List.of());
    store.archive(key::equals);
    assertEquals(format == 2, backUp(400, false));
  }

  @Test
  void anArchivedManifestIsNamedAsSuchAndIsNotGivenUp() throws IOException {
    onlyCopy();
    store.archive(_ -> true);
    saysYes = true;
    assertRefused("archive only the folder readings/", () -> giveUp(400));
    assertRefused("is archived", this::newest);
  }
}
