package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.repository.MadeUpCluster.Reading;
import io.gridfold.reading.Tags;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded sequences of an operator's steps. The model is the operator's: it knows which readings
 * each dataset has had, and which were given up. It knows nothing of objects or notes.
 */
class BackupModelTest extends BackupRig {
  private static final List<String> TAGS =
      List.of("heading", "bearing", "class:car", "class:truck", "class");

  private final List<String> steps = new ArrayList<>();
  private final List<Folders> folders = new ArrayList<>();

  private record Folders(MadeUpCluster cluster, Set<Reading> had, Set<Reading> dropped) {}

  /** What the cluster's datasets have ever stored. */
  private Set<Reading> had = new HashSet<>();

  /** What a deletion or a retention has taken from a dataset that had it, in this history. */
  private Set<Reading> dropped = new HashSet<>();

  /**
   * The same in any history, unless a backup has since found it in a cluster. Only these may go.
   */
  private final Set<Reading> givenUp = new HashSet<>();

  /** What a restore was asked for, and did not store because it broke off. */
  private final Set<Reading> awaited = new HashSet<>();

  /** The buried readings whose deletion a backup has seen. */
  private Set<Reading> savedAsBuried = Set.of();

  /** The lives of the datasets that each reading was written to, or restored with. */
  private final Map<Reading, Set<Long>> lives = new LinkedHashMap<>();

  /** The life of the dataset that each series was saved from. */
  private final Map<String, Long> savedLives = new HashMap<>();

  /** For each restore, the lives that it was of and the one that it was into. */
  private final List<Set<Long>> ties = new ArrayList<>();

  /** The highest horizon of each life. */
  private final Map<Long, Long> horizons = new HashMap<>();

  /** What a retention has taken from this history, after a backup or a restore had seen it. */
  private final Set<Reading> expired = new HashSet<>();

  private final Set<Long> endedLives = new HashSet<>();

  /** What a backup or a restore has seen in a dataset that the cluster still has. */
  private final Set<Reading> seen = new HashSet<>();

  /** Those of them whose dataset has since been deleted. */
  private final Set<Reading> buried = new HashSet<>();

  /** These may also be in a lost cluster's dataset, which nobody has deleted. */
  private final Set<Reading> sentAgain = new HashSet<>();

  /** Each set of tags that a reading has been backed up with. */
  private final Map<Reading, Set<Set<String>>> savedTags = new HashMap<>();

  private Set<Reading> kept = Set.of();
  private Set<Reading> restorable = Set.of();
  private boolean hasOneHistory = true;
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
    backUp(keepDays);
    while (steps.size() < 60) {
      String name = pick(List.of("speed", "speed", "noise"));
      switch (random.nextInt(27)) {
        case 0, 1, 2, 3, 4 -> write(name);
        case 5 -> sendAgain();
        case 6, 7 -> retain(name, step("retain " + name, pick(List.of(0, 5, 30))));
        case 8 -> declare(name);
        case 9, 18 -> delete(name);
        case 10, 11, 19, 20 -> restore(name);
        case 12 ->
            folders.add(
                step("copy the folders as", folders.size()),
                new Folders(cluster.copy(), Set.copyOf(had), Set.copyOf(dropped)));
        case 13 -> changeHistory();
        case 14 -> failBackup();
        case 15 -> changeKeep();
        case 16 -> purge(name);
        case 17 -> damage();
        default -> {
          assertTrue(backUp(keepDays, step("back up, full", random.nextInt(8) == 0)));
          check(_ -> false);
        }
      }
    }
  }

  private void write(String name) {
    live(
        cluster.write(
            name,
            step("write " + name, pick(List.of(0.0, 1.05, 29.99, 30.01, 35.1, 100.0, 500.0)))));
  }

  private void sendAgain() {
    if (!lives.isEmpty()) {
      Reading reading = step("send again", pick(List.copyOf(lives.keySet())));
      cluster.store(reading, 0);
      live(reading);
      sentAgain.add(reading);
    }
  }

  private void live(Reading reading) {
    lives.computeIfAbsent(reading, _ -> new HashSet<>()).add(cluster.lifeOf(reading.dataset()));
    had.addAll(cluster.readings().keySet());
    awaited.removeAll(cluster.readings().keySet());
  }

  private void retain(String name, int days) {
    Set<Reading> before = cluster.readings().keySet();
    cluster.retain(name, days);
    if (days > 0) {
      horizons.merge(cluster.lifeOf(name), ago(days), Math::max);
      before.stream()
          .filter(one ->
              seen.contains(one) && one.dataset().equals(name) && one.timeMillis() < ago(days))
          .forEach(expired::add);
    }
    giveUp(one -> one.dataset().equals(name) && days > 0 && one.timeMillis() < ago(days));
  }

  private void giveUp(Predicate<Reading> some) {
    had.stream().filter(some).forEach(dropped::add);
    had.stream().filter(some).forEach(givenUp::add);
  }

  private static long ago(long days) {
    return MadeUpCluster.NOW - days * MadeUpCluster.DAY;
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

  private void delete(String name) {
    if (cluster.has(name)) {
      endedLives.add(cluster.lifeOf(step("delete", name)));
      seen.stream().filter(one -> one.dataset().equals(name)).forEach(buried::add);
      seen.removeAll(buried);
      giveUp(one -> one.dataset().equals(name));
      had.removeIf(one -> one.dataset().equals(name));
      awaited.removeIf(one -> one.dataset().equals(name));
      cluster.delete(name);
    }
  }

  /**
   * Now and then of an earlier backup, one series or some times, into a namesake, or broken off.
   */
  private void restore(String name) throws IOException {
    int back = Math.min(pick(List.of(0, 0, 0, 1, 2)), newest().number() - 1);
    Manifest backup = new Repository(store).manifest(newest().number() - back);
    Predicate<Series> isNamed = one -> one.name().equals(name);
    List<Series> all = backup.series().stream().filter(isNamed).toList();
    int only = all.isEmpty() || random.nextInt(3) > 0 ? -1 : random.nextInt(all.size());
    List<Series> chosen =
        only < 0 ? living(backup).stream().filter(isNamed).toList() : List.of(all.get(only));
    int days = pick(List.of(999, 999, 999, 2, 30));
    boolean mayWrite = random.nextInt(4) > 0;
    boolean ends = random.nextInt(6) > 0;
    MadeUpCluster copy = copyOf(chosen);
    try {
      var _ = cluster.tags(name).joinedWith(copy.tags(name));
    } catch (IllegalArgumentException _) {
      // The command refuses it too.
      return;
    }
    steps.add(
        "restore %s, %d back, series %d, %d days, may write %s, ends %s"
            .formatted(name, back, only, days, mayWrite, ends));
    restore(backup, chosen, ago(days), mayWrite, ends);
    chosen.forEach(
        one -> ties.add(Set.copyOf(List.of(savedLives.get(one.id()), cluster.lifeOf(name)))));
    for (Reading reading : copy.readings().keySet()) {
      live(reading);
      if (reading.timeMillis() >= ago(days)) {
        buried.remove(reading);
        expired.remove(reading);
        seen.add(reading);
        if (!ends && !cluster.readings().containsKey(reading)) {
          awaited.add(reading);
        }
      }
    }
  }

  private void changeHistory() {
    int older = step("older folders, or a new cluster if -1:", random.nextInt(-1, folders.size()));
    Folders next =
        older < 0 ? new Folders(new MadeUpCluster(), Set.of(), Set.of()) : folders.get(older);
    cluster = next.cluster.copy();
    had = new HashSet<>(next.had);
    dropped = new HashSet<>(next.dropped);
    givenUp.addAll(dropped);
    hasOneHistory = false;
    seen.clear();
    expired.clear();
    // Older folders may undo a deletion.
    buried.retainAll(older < 0 ? savedAsBuried : Set.of());
  }

  private void failBackup() throws IOException {
    killBackup(keepDays, step("kill a backup at", pick(List.of("readings", "parts", "manifests"))));
    assertEquals(kept, kept(), because("a failed backup changes nothing"));
  }

  private void changeKeep() throws IOException {
    int days = step("keep", pick(List.of(0, 40, 400)));
    if (days < keepDays) {
      assertThrows(IllegalStateException.class, () -> backUp(days), because("a shorter keep asks"));
      assertEquals(kept, kept(), because("a refusal changes nothing"));
    }
    keepDays = days;
    saysYes = true;
    backUp(days);
    saysYes = false;
    check(_ -> false);
  }

  private void purge(String name) throws IOException {
    if (kept.stream().anyMatch(one -> one.dataset().equals(name) && !restorable.contains(one))
        && newest().cut() == cluster.catalog().cut()
        && hasOneHistory) {
      saysYes = true;
      assertTrue(backUp(keepDays, false, step("purge", name)));
      saysYes = false;
      Set<Reading> living = restorable;
      check(one -> one.dataset().equals(name) && !living.contains(one));
      assertNone(
          kept,
          one -> one.dataset().equals(name) && !restorable.contains(one),
          "a purge leaves nothing");
    }
  }

  private void damage() throws IOException {
    List<HourObject> objects = newest().objects().toList();
    if (!objects.isEmpty()) {
      String key = step("damage", pick(objects).key());
      List<String> before = store.keys("");
      byte[] sound = store.objects.get(key).clone();
      store.flip(key);
      if (backUp(keepDays, false)) {
        check(_ -> false);
        // The earlier backups still need it.
        store.objects.computeIfPresent(key, (_, _) -> sound);
      } else {
        assertTrue(store.keys("").containsAll(before), because("a failed backup prunes nothing"));
        store.objects.put(key, sound);
        check(_ -> false);
      }
    }
  }

  private void check(Predicate<Reading> purged) throws IOException {
    Map<Reading, Set<String>> held = cluster.readings();
    Map<Reading, Set<String>> restored = restorable();
    Set<Reading> nowKept = kept();
    Predicate<Reading> covered =
        purged.negate().and(one -> !givenUp.contains(one) || isInKeep(one));
    Map<Reading, Set<String>> due = withRegainedTags(held);
    assertNone(
        held.keySet(),
        one -> !due.get(one).equals(restored.get(one)),
        "a backup has all that its cluster does, with the tags");
    assertNone(
        held.keySet(),
        one ->
            !held.get(one).equals(due.get(one))
                && !(sentAgain.contains(one)
                    && savedTags.getOrDefault(one, Set.of()).stream()
                        .anyMatch(tags -> tags.containsAll(due.get(one)))),
        "a reading regains only tags that it was saved with");
    assertNone(
        kept,
        covered.and(one -> !nowKept.contains(one)),
        "a reading goes only if it was given up, and the keep does not cover it");
    assertNone(
        restorable,
        covered.and(one ->
            !restored.containsKey(one)
                && kinOf(one).stream()
                    .noneMatch(life ->
                        endedLives.contains(life)
                            || (!isInKeep(one)
                                && one.timeMillis() < horizons.getOrDefault(life, 0L)))),
        "only the deletion or retention of its own dataset takes a reading out of a plain restore");
    assertNone(
        buried,
        one -> restored.containsKey(one) && !sentAgain.contains(one),
        "a plain restore revives no deleted dataset");
    assertNone(
        expired,
        one ->
            restored.containsKey(one)
                && !isInKeep(one)
                && cluster.wouldKeep(one)
                && !sentAgain.contains(one),
        "a longer retention revives nothing");
    if (hasOneHistory && keepDays == 0) {
      assertNone(
          nowKept,
          one -> !held.containsKey(one) && !awaited.contains(one),
          "with no keep, a backup has no more than its cluster");
    }
    givenUp.removeAll(held.keySet());
    savedAsBuried = Set.copyOf(buried);
    newest()
        .series()
        .forEach(one -> savedLives.computeIfAbsent(one.id(), _ -> cluster.lifeOf(one.name())));
    held.forEach((one, tags) -> savedTags.computeIfAbsent(one, _ -> new HashSet<>()).add(tags));
    kept = nowKept;
    restorable = restored.keySet();
    seen.addAll(held.keySet());
  }

  /**
   * A reading of a dataset with no tags gets those of its newest living copy in one with tags, as
   * far as they fit.
   */
  private Map<Reading, Set<String>> withRegainedTags(Map<Reading, Set<String>> held)
      throws IOException {
    var due = new HashMap<>(held);
    MadeUpCluster joined = copyOf(living(newest()));
    for (Series series : living(newest())) {
      if (cluster.tags(series.name()).isEmpty() && !series.tags().isEmpty()) {
        copyOf(List.of(series)).readingsWith(joined.tags(series.name())).forEach(due::replace);
      }
    }
    return due;
  }

  /** Datasets that share a reading are copies of one another, so either may stand for both. */
  private Set<Long> kinOf(Reading reading) {
    var kin = new HashSet<>(lives.get(reading));
    for (int before = 0; before < kin.size(); ) {
      before = kin.size();
      Stream.concat(lives.values().stream(), ties.stream())
          .filter(some -> !Collections.disjoint(some, kin))
          .forEach(kin::addAll);
    }
    return kin;
  }

  private boolean isInKeep(Reading reading) {
    return keepDays > 0 && reading.timeMillis() >= ago(keepDays);
  }

  private void assertNone(Set<Reading> all, Predicate<Reading> breaks, String promise) {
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
