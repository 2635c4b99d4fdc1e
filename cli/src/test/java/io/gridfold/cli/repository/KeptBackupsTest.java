package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.repository.MadeUpCluster.Reading;
import io.gridfold.reading.Unrestored;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which backups stay, and that a check reads them all. */
class KeptBackupsTest extends BackupRig {
  private List<Integer> numbers() throws IOException {
    return new Repository(store).backups();
  }

  private void backUp(long keepDays, int times) throws IOException {
    for (int night = 0; night < times; night++) {
      backUp(keepDays);
    }
  }

  @Test
  void thoseThatFailPushOutOnlyEachOther() throws IOException {
    cluster.retain("brief", 1);
    backUp(400, 2);
    for (int night = 0; night < 9; night++) {
      cluster.pass(2);
      backUp(400);
      assertFalse(outcome.isSuccess());
    }
    assertEquals(List.of(11, 10, 9, 8, 7, 6, 5, 2, 1), numbers());
    backUp(400, 6);
    assertEquals(List.of(17, 16, 15, 14, 13, 12, 11, 2), numbers());
    backUp(400);
    assertEquals(List.of(18, 17, 16, 15, 14, 13, 12), numbers());
  }

  @Test
  void norDoThoseCountThatFailAfterTheirManifest() throws IOException {
    backUp(0);
    store.fault =
        (verb, key) -> {
          if (verb.equals("write") && key.startsWith("copies")) {
            throw new IOException("denied");
          }
        };
    for (int night = 0; night < 7; night++) {
      assertThrows(IOException.class, () -> backUp(0));
    }
    store.fault = MemoryStore.Fault.NONE;
    backUp(0);
    assertEquals(1, numbers().getLast());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneStaysWhileItsDeletedDatasetIsBeingRestored(int backupsBefore) throws IOException {
    Reading saved = cluster.write("speed", 1);
    backUp(0);
    Series series = newest().series().getFirst();
    cluster.delete("speed");
    backUp(0, backupsBefore);
    var marks =
        Unrestored.parse(
            "from," + new Awaited(series.id(), newest().cut() - backupsBefore).word() + "=0-9");
    cluster.mark("speed", marks);
    backUp(0, 9);
    assertEquals(8, numbers().size());
    Manifest awaited = new Repository(store).findAwaited(marks, newest()).getFirst();
    assertEquals(Set.of(saved), copyOf(awaited.series()).readings().keySet());
    cluster.mark("speed", Unrestored.NONE);
    backUp(0);
    assertEquals(7, numbers().size());
    assertEquals(List.of(), store.keys(".rows"));
  }

  private List<String> damageBesideTheNewest() throws IOException {
    Set<String> plain =
        living(newest()).stream()
            .flatMap(one -> one.objects().stream())
            .map(HourObject::key)
            .collect(Collectors.toSet());
    return OtherObjects.check(new Repository(store), plain).damage();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 400})
  void aCheckReadsDeletedDatasetsAndEarlierBackups(int keepDays) throws IOException {
    cluster.write("speed", 1);
    backUp(keepDays);
    cluster.delete("speed");
    backUp(keepDays);
    assertEquals(List.of(), damageBesideTheNewest());
    String key = store.keys(".rows").getFirst();
    store.flip(key);
    String said = damageBesideTheNewest().getFirst();
    assertTrue(
        said.startsWith(key) && said.contains(keepDays == 0 ? "Backup 1" : "Backup 2"), said);
  }

  @Test
  void butNotWhatWasGivenUp() throws IOException {
    cluster.write("speed", 1);
    backUp(0);
    store.flip(store.keys(".rows").getFirst());
    assertFalse(backUp(0, false));
    saysYes = true;
    assertTrue(giveUp(0));
    assertEquals(List.of(), damageBesideTheNewest());
  }
}
