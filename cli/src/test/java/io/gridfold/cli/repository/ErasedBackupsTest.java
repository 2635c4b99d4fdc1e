package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Erasure;
import io.gridfold.cli.repository.MadeUpCluster.Reading;
import io.gridfold.reading.Rows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * No restore loads an erased reading or lacks another, and a rewriting leaves none in an object.
 */
class ErasedBackupsTest extends BackupRig {
  private static final String NAME = "speed";
  private static final int SEEDS = Integer.getInteger("backup.seeds", 150);

  /** What each backup must give, by its number. */
  private final Map<Integer, Set<Reading>> expected = new HashMap<>();

  /** The cuts of the erasures that some backup has seen. */
  private final Set<Long> known = new HashSet<>();

  private Set<Reading> read(List<Series> all, ErasedReadings erased) throws IOException {
    var found = new HashSet<Reading>();
    for (Series series : all) {
      for (HourObject object : series.objects()) {
        new ObjectReader(new Repository(store), List.of(object))
            .next(saved -> {
              Rows rows = erased.in(series, object).others(saved);
              IntStream.range(0, rows.size())
                  .forEach(row ->
                      found.add(new Reading(NAME, rows.timeMillis()[row], rows.valueE6()[row])));
            });
      }
    }
    return found;
  }

  /** A backup that was killed while it cleaned up counts too. */
  private void noteBackup() throws IOException {
    int number = new Repository(store).newestBackup();
    if (number > 0 && !expected.containsKey(number)) {
      var held = new HashSet<>(cluster.readings().keySet());
      for (Erasure erasure : cluster.catalog().erasures(NAME)) {
        held.removeIf(one -> erasure.dropCut() == 0 && MadeUpCluster.matches(erasure, one));
        if (known.add(erasure.cut())) {
          expected
              .values()
              .forEach(old -> old.removeIf(one -> MadeUpCluster.matches(erasure, one)));
        }
      }
      expected.put(number, held);
    }
  }

  private void checkRestores(boolean rewritten) throws IOException {
    var repository = new Repository(store);
    var needed = new HashSet<String>();
    for (int number : repository.backups()) {
      Manifest backup = repository.findByNumber(number, _ -> {});
      var erased = new ErasedReadings(rewritten ? List.of() : backup.erasures());
      assertEquals(expected.get(number), read(living(backup), erased), "backup " + number);
      backup.objects().forEach(object -> needed.add(object.key()));
    }
    if (rewritten) {
      assertEquals(needed, Set.copyOf(store.keys("readings/")));
    }
  }

  @Test
  void everyKeptBackupHasJustWhatNoKnownErasureHasTaken() throws IOException {
    for (int seed = 0; seed < SEEDS; seed++) {
      store = new MemoryStore();
      cluster = new MadeUpCluster();
      expected.clear();
      known.clear();
      var random = new Random(seed);
      var sent = new ArrayList<>(List.of(cluster.write(NAME, 0)));
      for (int step = 0; step < 60; step++) {
        step(random, sent);
      }
    }
  }

  private void step(Random random, List<Reading> sent) throws IOException {
    Reading earlier = sent.get(random.nextInt(sent.size()));
    List<Erasure> erasures = cluster.catalog().erasures(NAME);
    switch (random.nextInt(12)) {
      case 0, 1, 2, 3 -> sent.add(cluster.write(NAME, random.nextInt(3)));
      case 4, 5 -> cluster.store(earlier, 0);
      case 6 -> cluster.erase(NAME, earlier.value(), earlier.value() + random.nextInt(20));
      case 7, 8 -> {
        // A cluster forgets one only after a month, in which a backup is taken to have run.
        erasures.stream()
            .filter(one -> one.liftedCut() == 0 || known.contains(one.cut()))
            .skip(random.nextInt(2))
            .limit(1)
            .forEach(one -> cluster.advance(NAME, one.name()));
      }
      case 9 -> {
        backUp(0);
        noteBackup();
        checkRestores(false);
      }
      case 10 -> {
        assertTrue(rewrite(0));
        noteBackup();
        checkRestores(true);
      }
      default -> {
        killRewriting(random.nextInt(25));
        noteBackup();
        checkRestores(false);
        // What the killed run has fetched is topped up before the cluster goes on.
        backUp(0);
        noteBackup();
      }
    }
  }

  private void killRewriting(int changes) {
    var left = new AtomicInteger(changes);
    store.fault =
        (verb, _) -> {
          if ((verb.equals("write") || verb.equals("delete")) && left.decrementAndGet() < 0) {
            throw new IOException("killed");
          }
        };
    try {
      var _ = rewrite(0);
    } catch (IOException _) {
      // It may also have ended first.
    }
    store.fault = MemoryStore.Fault.NONE;
  }

  /** Ten objects have two readings each, and the first six lose one. The kill comes after four. */
  @ParameterizedTest
  @CsvSource({
    "nothing, 6, 2",
    "a sweep, 6, 2",
    "the loss of a replacement, 7, 3",
    "a plain backup, 10, 2",
    "another erasure, 10, 5"
  })
  void theNextRunGoesOnWhereOneWasKilled(String between, int looked, int rewritten)
      throws IOException {
    var all = IntStream.range(0, 20).mapToObj(at -> cluster.write(NAME, 10 - at % 10)).toList();
    var oneAtATime = new BackupRun.Order(1, 0, false, false, Set.of(), true);
    run(oneAtATime);
    noteBackup();
    cluster.advance(NAME, cluster.erase(NAME, all.get(0).value(), all.get(5).value()));
    store.fault =
        (verb, _) -> {
          if (verb.equals("write") && store.keys("rewrites/").size() == 4) {
            throw new IOException("killed");
          }
        };
    assertThrows(IOException.class, () -> run(oneAtATime));
    store.fault = MemoryStore.Fault.NONE;
    checkRestores(false);
    switch (between) {
      case "a sweep" -> assertEquals(0, new Repository(store).sweep(2));
      case "the loss of a replacement" ->
          store.delete(
              store.keys("readings/").stream()
                  .filter(key -> Repository.backupOf(key) == 2)
                  .findFirst()
                  .orElseThrow());
      case "a plain backup" -> {
        backUp(0);
        noteBackup();
        checkRestores(false);
      }
      case "another erasure" ->
          cluster.advance(NAME, cluster.erase(NAME, all.get(10).value(), all.get(10).value()));
      default -> {}
    }
    var folders = new CopyOnWriteArrayList<String>();
    store.fault = (verb, key) -> folders.add(verb + " " + key.split("/", -1)[0]);
    run(oneAtATime);
    assertEquals(looked, Collections.frequency(folders, "write rewrites"));
    assertEquals(rewritten, Collections.frequency(folders, "write readings"));
    noteBackup();
    checkRestores(true);
    assertEquals(List.of(), store.keys("rewrites/"));
  }

  @Test
  void anErasureReachesOlderSeriesOfItsNameButNoLaterOne() throws IOException {
    Reading erased = cluster.write(NAME, 1);
    Reading other = cluster.write(NAME, 1);
    backUp(400);
    cluster.delete(NAME);
    cluster.advance(NAME, cluster.erase(NAME, erased.value(), erased.value()));
    backUp(400);
    cluster.delete(NAME);
    backUp(400);
    assertEquals(Set.of(other), read(newest().series(), new ErasedReadings(newest().erasures())));
    cluster.store(erased, 0);
    List<String> objects = store.keys("readings/");
    assertThrows(IllegalStateException.class, () -> rewrite(400));
    assertTrue(store.keys("readings/").containsAll(objects));
    assertEquals(List.of("erase 1"), asked);
    saysYes = true;
    assertTrue(rewrite(400));
    var none = new ErasedReadings(List.of());
    assertEquals(Set.of(erased), read(living(newest()), new ErasedReadings(newest().erasures())));
    assertEquals(
        Set.of(other), read(new Repository(store).findByNumber(1, _ -> {}).series(), none));
  }

  @Test
  void aRepositoryThatHasMissedAnErasureTakesNoMoreBackups() throws IOException {
    cluster.write(NAME, 1);
    cluster.forgetAnErasure(NAME);
    backUp(0);
    backUp(0);
    assertEquals(List.of(), newest().erasures());
    cluster.forgetAnErasure(NAME);
    String said = assertThrows(IOException.class, () -> backUp(0)).getMessage();
    assertTrue(said.contains("may hold erased readings of " + NAME), said);
  }

  /** Gives the reading that is left. The cluster still knows the erasure, which is lifted. */
  private Reading correctAfterABackup(boolean killed) throws IOException {
    Reading erased = cluster.write(NAME, 1);
    Reading other = cluster.write(NAME, 1);
    if (killed) {
      killBackup(0, "manifests");
    } else {
      backUp(0);
    }
    String erasure = cluster.erase(NAME, erased.value(), erased.value());
    cluster.advance(NAME, erasure);
    cluster.advance(NAME, erasure);
    return other;
  }

  private void forgetTheErasure() {
    cluster.advance(NAME, cluster.catalog().erasures(NAME).getFirst().name());
    cluster.forgetAnErasure(NAME);
  }

  @Test
  void aKilledRunsPartsFromBeforeAForgottenErasureAreFetchedAgain() throws IOException {
    Reading other = correctAfterABackup(true);
    forgetTheErasure();
    backUp(0);
    assertEquals(Set.of(other), restored(1));
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void anErasureThatIsForgottenDuringABackupFailsIt(boolean killed) throws IOException {
    Reading other = correctAfterABackup(killed);
    var streams = new AtomicInteger();
    beforeStream =
        _ -> {
          if (streams.incrementAndGet() == 2) {
            forgetTheErasure();
          }
        };
    String said = assertThrows(IOException.class, () -> backUp(0)).getMessage();
    assertTrue(said.contains("has forgotten an erasure"), said);
    if (killed) {
      backUp(0);
      assertEquals(Set.of(other), restored(1));
    } else {
      assertRefused("has forgotten an erasure", () -> backUp(0));
    }
  }

  @Test
  void aDamagedObjectIsNamedAndTheNextRunTriesAgain() throws IOException {
    Reading erased = cluster.write(NAME, 1);
    Reading other = cluster.write(NAME, 1);
    backUp(0);
    cluster.advance(NAME, cluster.erase(NAME, erased.value(), erased.value()));
    String key = store.keys("readings/").getFirst();
    store.flip(key);
    assertFalse(rewrite(0));
    store.flip(key);
    assertTrue(rewrite(0));
    assertEquals(Set.of(other), read(newest().series(), new ErasedReadings(List.of())));
    assertFalse(store.objects.containsKey(key));
  }

  /** A forgotten erasure stays what it was when a backup last saw it. */
  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, true"})
  void aLiftedOneReachesNoOlderSeries(boolean lifted, boolean forgotten) throws IOException {
    Reading archived = cluster.write(NAME, 1);
    backUp(400);
    cluster.delete(NAME);
    String erasure = cluster.erase(NAME, 0, Long.MAX_VALUE);
    cluster.advance(NAME, erasure);
    backUp(400);
    cluster.advance(NAME, erasure);
    if (lifted) {
      backUp(400);
    }
    if (forgotten) {
      cluster.advance(NAME, erasure);
    }
    saysYes = !lifted;
    assertTrue(rewrite(400));
    assertEquals(lifted ? Set.of(archived) : Set.of(), restored(1));
  }

  private Set<Reading> restored(int number) throws IOException {
    Manifest backup = new Repository(store).findByNumber(number, notes::add);
    return read(backup.series(), new ErasedReadings(backup.erasures()));
  }

  /** Backup 1 has two readings of one hour, and backup 2 knows that one is erased. */
  private Reading eraseAnother(boolean rewrites) throws IOException {
    Reading erased = cluster.write(NAME, 1);
    Reading other = cluster.write(NAME, 1);
    backUp(0);
    cluster.advance(NAME, cluster.erase(NAME, erased.value(), erased.value()));
    assertTrue(rewrites ? rewrite(0) : backUp(0, false));
    return other;
  }

  @Test
  void anEarlierBackupIsNotReadWithoutTheErasuresOfAnUnreadableOne() throws IOException {
    Reading other = eraseAnother(false);
    store.failReads(key -> key.matches("(manifests|copies)/0*2.*"));
    assertEquals(Set.of(other), restored(1));
    store.objects.remove("runs/00000002-ended.json.gz");
    assertRefused("Input/output error", () -> restored(1));
    loseAfter(1, true);
    store.objects.put("manifests/00000002.json.gz", new byte[9]);
    store.fault = MemoryStore.Fault.NONE;
    assertEquals(2, restored(1).size());
    assertTrue(notes.getLast().contains("which erasures backup 2 knew"), notes::toString);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void erasuresAndReplacementsOutlastTheirManifest(boolean rewrites) throws IOException {
    Reading other = eraseAnother(rewrites);
    loseAfter(1, true);
    assertEquals(Set.of(other), restored(1));
    assertEquals(Set.of(other), read(salvage().series(), new ErasedReadings(salvage().erasures())));
    assertEquals(1, salvage().objects().count());
    saysYes = true;
    assertTrue(giveUp(0));
    assertEquals(Set.of(other), restored(1));
    assertEquals(Set.of(other), restored(3));
  }

  @Test
  void aRestoreFollowsARewritingThatOvertakesIt() throws IOException {
    var all = IntStream.range(0, 60).mapToObj(at -> cluster.write(NAME, at % 30)).toList();
    backUp(0);
    var reader = new FollowingReader(new Repository(store), newest(), newest().objects().toList());
    cluster.advance(NAME, cluster.erase(NAME, all.get(0).value(), all.get(39).value()));
    assertTrue(rewrite(0));
    var values = new HashSet<Long>();
    for (int object = 0; object < 30; object++) {
      reader.next(
          rows -> IntStream.range(0, rows.size()).forEach(row -> values.add(rows.valueE6()[row])));
    }
    assertEquals(Set.copyOf(all.subList(40, 60).stream().map(Reading::value).toList()), values);
  }
}
