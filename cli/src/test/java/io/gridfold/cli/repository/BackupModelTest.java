package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.repository.MadeUpCluster.Reading;
import io.gridfold.reading.Tags;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded sequences of an operator's steps. The model knows what each dataset held at each backup,
 * and from that which readings the repository must have, and which it must not. It knows nothing of
 * hours, cuts or notes.
 */
class BackupModelTest extends BackupRig {
  private static final List<String> TAGS =
      List.of("heading", "bearing", "class:car", "class:truck", "class");

  /** A reading in one life of its dataset's name. */
  private record Copy(long life, Reading reading) {}

  /**
   * A finished backup.
   *
   * @param history its cluster's, up to then
   * @param lives those of its cluster's datasets
   * @param kept what any restore of it can load, with the tags
   * @param restorable what a plain one loads
   */
  private record Saved(
      int number,
      long atMillis,
      List<Long> history,
      Set<Long> lives,
      Map<Copy, Set<String>> kept,
      Map<Reading, Set<String>> restorable) {}

  /** A repository, and the backups in it, the newest last. */
  private record Place(MemoryStore store, List<Saved> backups) {}

  private final List<String> steps = new ArrayList<>();
  private final List<MadeUpCluster> folders = new ArrayList<>();
  private final List<Place> places = new ArrayList<>();
  private final List<Reading> sent = new ArrayList<>();

  /** The life of the dataset that each series was saved from. */
  private final Map<String, Long> lives = new HashMap<>();

  /** Each set of tags that a copy had when a backup ran. */
  private final Map<Copy, Set<Set<String>>> savedTags = new HashMap<>();

  /** What the cluster held when a run failed. The next backup may build on that run. */
  private final Set<Copy> fetched = new HashSet<>();

  private List<Saved> backups;
  private long keepDays;
  private Random random;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("backup.seeds", 300));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRepositoryKeepsItsPromises(int seed) throws IOException {
    random = new Random(new SplittableRandom(seed).nextLong());
    keepDays = pick(List.of(0, 40, 400));
    beginRepository();
    while (steps.size() < 60) {
      String name = pick(List.of("speed", "speed", "noise"));
      switch (random.nextInt(30)) {
        case 0, 1, 2, 3, 4, 5 -> write(name);
        case 6 -> sendAgain();
        case 7, 8 -> cluster.retain(name, step("retain " + name, pick(List.of(0, 5, 30))));
        case 9 -> declare(name);
        case 10, 11 -> cluster.delete(step("delete", name));
        case 12, 13, 14 -> restoreSome(name);
        case 15 -> folders.add(step("copy the folders as", folders.size()), cluster.copy());
        case 16 -> changeHistory();
        case 17 -> failBackup();
        case 18 -> changeKeep();
        case 19 -> purge(name);
        case 20 -> damage();
        case 21 -> loseManifests();
        case 22 -> backUpAStranger();
        case 23 -> cluster.pass(step("days pass:", pick(List.of(1, 4, 11))));
        default -> {
          assertTrue(backUp(keepDays, step("back up, full", random.nextInt(8) == 0)));
          check(_ -> false, _ -> false);
        }
      }
    }
    for (Place place : places) {
      store = place.store;
      for (Saved saved : restorableOf(place)) {
        Manifest manifest = new Repository(store).findByNumber(saved.number, _ -> {});
        assertEquals(saved.kept, copiesIn(manifest), because("a backup never changes"));
        assertEquals(saved.restorable, copyOf(living(manifest)).readings());
      }
    }
  }

  private void beginRepository() throws IOException {
    store = new MemoryStore();
    backups = new ArrayList<>();
    places.add(new Place(store, backups));
    fetched.clear();
    backUp(keepDays);
    check(_ -> false, _ -> false);
  }

  /** Those of the newest seven whose manifests the model has not taken away. */
  private static List<Saved> restorableOf(Place place) {
    int newest = place.backups.getLast().number;
    return place.backups.stream().filter(one -> one.number > newest - 7).toList();
  }

  private void write(String name) {
    List<Double> ages = List.of(0.0, 1.05, 29.99, 30.01, 35.1, 100.0, 395.0, 500.0);
    sent.add(cluster.write(name, step("write " + name, pick(ages))));
  }

  private void sendAgain() {
    if (!sent.isEmpty()) {
      cluster.store(step("send again", pick(sent)), 0);
    }
  }

  private void declare(String name) {
    try {
      cluster.declare(
          name,
          step("declare " + name, cluster.tags(name).joinedWith(Tags.parse(pick(TAGS))).text()));
    } catch (IllegalArgumentException _) {
      // A cluster refuses it too.
    }
  }

  /** Of any backup of any repository; now and then of one series, or of some times. */
  private void restoreSome(String name) throws IOException {
    Place place = pick(places);
    int number = pick(restorableOf(place)).number;
    MemoryStore own = store;
    store = place.store;
    Manifest backup = new Repository(store).findByNumber(number, _ -> {});
    Predicate<Series> isNamed = one -> one.name().equals(name);
    List<Series> all = backup.series().stream().filter(isNamed).toList();
    int only = all.isEmpty() || random.nextInt(3) > 0 ? -1 : random.nextInt(all.size());
    List<Series> chosen =
        only < 0 ? living(backup).stream().filter(isNamed).toList() : List.of(all.get(only));
    int days = pick(List.of(999, 999, 999, 2, 30));
    steps.add(
        "restore %s from backup %d of repository %d, series %d, %d days"
            .formatted(name, number, places.indexOf(place), only, days));
    try {
      restore(chosen, ago(days));
    } catch (IllegalArgumentException _) {
      // The command too refuses tags that do not fit.
    }
    store = own;
  }

  private void changeHistory() throws IOException {
    int older = step("older folders, or a new cluster if -1:", random.nextInt(-1, folders.size()));
    cluster = (older < 0 ? new MadeUpCluster() : folders.get(older)).copy();
    List<Long> saved = backups.getLast().history;
    if (!cluster.history().stream().limit(saved.size()).toList().equals(saved)) {
      assertRefusesAll("Back up to a new prefix or folder");
      beginRepository();
    }
  }

  private void backUpAStranger() {
    MadeUpCluster own = cluster;
    cluster = new MadeUpCluster();
    cluster.write(step("another cluster backs up", "speed"), 1);
    assertRefusesAll("holds the backups of cluster " + own.id);
    cluster = own;
  }

  private void assertRefusesAll(String cause) {
    saysYes = true;
    assertRefused(cause, () -> backUp(keepDays, random.nextBoolean()));
    assertRefused(cause, () -> giveUp(keepDays));
    saysYes = false;
  }

  private void failBackup() throws IOException {
    killBackup(keepDays, step("kill a backup at", pick(List.of("readings", "parts", "manifests"))));
    fetched.addAll(held().keySet());
    assertEquals(
        backups.getLast().kept, copiesIn(newest()), because("a failed backup changes nothing"));
  }

  private void changeKeep() throws IOException {
    int days = step("keep", pick(List.of(0, 40, 400)));
    if (days < keepDays) {
      List<String> before = store.keys("");
      assertThrows(IllegalStateException.class, () -> backUp(days), because("a shorter keep asks"));
      assertEquals(before, store.keys(""), because("a refusal changes nothing"));
    }
    keepDays = days;
    saysYes = true;
    backUp(days);
    saysYes = false;
    check(_ -> false, _ -> false);
  }

  private void purge(String name) throws IOException {
    Predicate<Copy> isPurged = one -> one.reading.dataset().equals(name) && !isLiving(one);
    if (backups.getLast().kept.keySet().stream().anyMatch(isPurged)) {
      assertThrows(IllegalStateException.class, () -> backUp(keepDays, false, name));
      saysYes = true;
      assertTrue(backUp(keepDays, false, step("purge", name)));
      saysYes = false;
      check(isPurged, _ -> false);
    }
  }

  /** Of an object that the next backup still needs, and that is then put back or given up. */
  private void damage() throws IOException {
    backUp(keepDays);
    check(_ -> false, _ -> false);
    List<Series> some = newest().series().stream().filter(one -> one.mostRows() > 0).toList();
    if (some.isEmpty()) {
      return;
    }
    Series series = pick(some);
    HourObject object = step("damage", pick(series.objects()));
    Set<Reading> inIt = copyOf(List.of(series.with(List.of(object)))).readings().keySet();
    List<String> before = store.keys("");
    store.flip(object.key());
    assertFalse(backUp(keepDays, false), because("no backup is whole that needs a damaged object"));
    assertTrue(store.keys("").containsAll(before), because("such a backup prunes nothing"));
    boolean givesUp = step("give it up", random.nextBoolean());
    if (givesUp) {
      saysYes = true;
      assertTrue(giveUp(keepDays));
      saysYes = false;
    }
    // The earlier backups still need it.
    store.flip(object.key());
    if (!givesUp) {
      backUp(keepDays);
    }
    check(
        _ -> false,
        one -> givesUp && one.life == lives.get(series.id()) && inIt.contains(one.reading));
  }

  private void loseManifests() throws IOException {
    List<Saved> some = restorableOf(places.getLast());
    int lost = step("lose manifests:", Math.min(some.size() - 1, pick(List.of(1, 2))));
    if (lost == 0) {
      return;
    }
    Saved last = some.get(some.size() - 1 - lost);
    Saved newest = some.getLast();
    var before = new HashMap<>(store.objects);
    loseAfter(last.number, true);
    assertRefused("has traces of backup", this::newest);
    assertRefused("has traces of backup", () -> backUp(keepDays));
    Map<Reading, Set<String>> salvaged = salvaged();
    assertNone(
        newest.restorable.keySet(),
        one -> !salvaged.containsKey(one),
        "a salvage has all that the lost backup had");
    Set<Reading> ofItsDatasets =
        savedTags.keySet().stream()
            .filter(one -> newest.lives.contains(one.life))
            .map(Copy::reading)
            .collect(Collectors.toSet());
    assertNone(
        salvaged.keySet(),
        one -> !ofItsDatasets.contains(one),
        "a salvage has nothing of a dataset that the lost backup knew as deleted");
    if (step("put them back", random.nextBoolean())) {
      store.objects.putAll(before);
      return;
    }
    backups.removeIf(one -> one.number > last.number);
    assertThrows(IllegalStateException.class, () -> giveUp(keepDays), because("giving up asks"));
    saysYes = true;
    assertTrue(giveUp(keepDays));
    saysYes = false;
    check(_ -> false, _ -> false);
  }

  /**
   * Checks the backup that has just ended, and records it.
   *
   * @param purged these must be gone
   * @param givenUp these may be
   */
  private void check(Predicate<Copy> purged, Predicate<Copy> givenUp) throws IOException {
    Manifest manifest = newest();
    manifest
        .series()
        .forEach(one -> lives.computeIfAbsent(one.id(), _ -> cluster.lifeOf(one.name())));
    Map<Copy, Set<String>> held = held();
    Map<Copy, Set<String>> kept = copiesIn(manifest);
    Set<Copy> before = backups.isEmpty() ? Set.of() : backups.getLast().kept.keySet();
    assertNone(
        held.keySet(),
        one -> !held.get(one).equals(kept.get(one)),
        "a backup has all that its cluster does, with the tags");
    assertNone(
        before,
        one -> isInKeep(one) && !purged.or(givenUp).test(one) && !kept.containsKey(one),
        "a reading that the keep covers goes only on the operator's word");
    assertNone(
        kept.keySet(),
        one ->
            !held.containsKey(one)
                && (purged.test(one)
                    || isProvenOld(one)
                    || !(before.contains(one) || fetched.contains(one))),
        "a backup has no more than its cluster, and what the keep covers of the last one");
    assertNone(
        kept.keySet(),
        one -> !savedTags.get(one).contains(kept.get(one)),
        "a reading has tags that it was saved with");
    Map<Reading, Set<String>> restorable = restorable();
    assertEquals(
        kept.keySet().stream()
            .filter(this::isLiving)
            .collect(Collectors.toMap(Copy::reading, kept::get)),
        restorable,
        because(
            "a plain restore has all that is kept of the datasets, and nothing of a deleted one"));
    fetched.clear();
    Set<Long> living =
        Stream.of("speed", "noise")
            .filter(cluster::has)
            .map(cluster::lifeOf)
            .collect(Collectors.toSet());
    backups.add(
        new Saved(
            manifest.number(), cluster.nowMillis, cluster.history(), living, kept, restorable));
  }

  /** As a run sees them. */
  private Map<Copy, Set<String>> held() {
    var held = new HashMap<Copy, Set<String>>();
    cluster
        .readings()
        .forEach((one, tags) -> held.put(new Copy(cluster.lifeOf(one.dataset()), one), tags));
    held.forEach((one, tags) -> savedTags.computeIfAbsent(one, _ -> new HashSet<>()).add(tags));
    return held;
  }

  private Map<Copy, Set<String>> copiesIn(Manifest manifest) throws IOException {
    var all = new HashMap<Copy, Set<String>>();
    for (Series series : manifest.series()) {
      copyOf(List.of(series))
          .readings()
          .forEach((one, tags) -> all.put(new Copy(lives.get(series.id()), one), tags));
    }
    return all;
  }

  private boolean isLiving(Copy copy) {
    String name = copy.reading.dataset();
    return cluster.has(name) && cluster.lifeOf(name) == copy.life;
  }

  private boolean isInKeep(Copy copy) {
    return keepDays > 0 && copy.reading.timeMillis() >= ago(keepDays);
  }

  /** With no horizon to show the time, the backup before must have found it too old as well. */
  private boolean isProvenOld(Copy copy) {
    boolean hasHorizon =
        cluster.catalog().datasets().stream().anyMatch(one -> one.retentionMillis() > 0);
    long lagMillis =
        hasHorizon || backups.isEmpty() ? 0 : cluster.nowMillis - backups.getLast().atMillis;
    return keepDays == 0 || copy.reading.timeMillis() < ago(keepDays) - lagMillis;
  }

  private long ago(long days) {
    return cluster.nowMillis - days * MadeUpCluster.DAY;
  }

  private <T> void assertNone(Set<T> all, Predicate<T> breaks, String promise) {
    assertEquals(List.of(), all.stream().filter(breaks).toList(), because(promise));
  }

  private Supplier<String> because(String promise) {
    return () -> promise + ", after " + String.join("; ", steps);
  }

  private <T> T step(String what, T choice) {
    steps.add(what + " " + choice);
    return choice;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
