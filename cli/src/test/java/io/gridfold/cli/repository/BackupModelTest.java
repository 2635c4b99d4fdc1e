package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cli.repository.MadeUpCluster.Reading;
import io.gridfold.reading.Tags;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Seeded sequences of an operator's steps. The model knows readings and the lives of datasets, and
 * nothing of series or objects.
 */
class BackupModelTest extends BackupRig {
  private static final List<String> TAGS =
      List.of("heading", "bearing", "class:car", "class:truck", "class");

  private final List<String> steps = new ArrayList<>();
  private final List<MadeUpCluster> folders = new ArrayList<>();

  /** The lives of the datasets that each reading was written to, or restored with. */
  private final Map<Reading, Set<Long>> lives = new LinkedHashMap<>();

  private final Set<Long> endedLives = new HashSet<>();

  /** What a backup or a noted restore has seen in a dataset that the cluster still has. */
  private final Set<Reading> seen = new HashSet<>();

  /** Those of them whose dataset has since been deleted. */
  private final Set<Reading> buried = new HashSet<>();

  /** These may also be in a lost cluster's dataset, which nobody has deleted. */
  private final Set<Reading> sentAgain = new HashSet<>();

  /** Each set of tags that a reading has been backed up with. */
  private final Map<Reading, Set<Set<String>>> savedTags = new LinkedHashMap<>();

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
      switch (random.nextInt(22)) {
        case 0, 1, 2, 3, 4 -> write(name);
        case 5 -> sendAgain();
        case 6, 7 -> cluster.retain(name, step("retain " + name, pick(List.of(0, 5, 30))));
        case 8 -> declare(name);
        case 9 -> delete(name);
        case 10, 11 -> restoreIfMissing(name);
        case 12 -> folders.add(step("copy the folders as", folders.size()), cluster.copy());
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
      cluster.delete(name);
    }
  }

  private void restoreIfMissing(String name) throws IOException {
    if (!cluster.has(name)) {
      boolean mayWrite = step("restore " + name + ", noted", random.nextInt(4) > 0);
      restore(name, mayWrite);
      for (Reading reading :
          restorable.stream().filter(one -> one.dataset().equals(name)).toList()) {
        live(reading);
        buried.remove(reading);
        if (mayWrite) {
          seen.add(reading);
        }
      }
    }
  }

  private void changeHistory() {
    int older = step("older folders, or a new cluster if -1:", random.nextInt(-1, folders.size()));
    cluster = older < 0 ? new MadeUpCluster() : folders.get(older).copy();
    hasOneHistory = false;
    seen.clear();
    buried.clear();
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
      store.flip(key);
      if (!backUp(keepDays, false)) {
        assertTrue(store.keys("").containsAll(before), because("a failed backup prunes nothing"));
        store.flip(key);
      }
      check(_ -> false);
    }
  }

  private void check(Predicate<Reading> purged) throws IOException {
    Map<Reading, Set<String>> held = cluster.readings();
    Map<Reading, Set<String>> restored = restorable();
    Set<Reading> nowKept = kept();
    Predicate<Reading> covered =
        purged
            .negate()
            .and(one ->
                keepDays > 0
                    && one.timeMillis() >= MadeUpCluster.NOW - keepDays * MadeUpCluster.DAY);
    assertNone(
        held.keySet(),
        one -> !held.get(one).equals(restored.get(one)) && !regainsTags(one, restored.get(one)),
        "a backup has all that its cluster does, with the tags");
    assertNone(kept, covered.and(one -> !nowKept.contains(one)), "what the keep covers stays");
    assertNone(
        restorable,
        covered.and(
            one -> !restored.containsKey(one) && Collections.disjoint(kinOf(one), endedLives)),
        "only the deletion of its own dataset takes a reading out of a plain restore");
    assertNone(
        buried,
        one -> restored.containsKey(one) && !sentAgain.contains(one),
        "a plain restore revives no deleted dataset");
    if (hasOneHistory && keepDays == 0) {
      assertEquals(
          held.keySet(), nowKept, because("with no keep, a backup has no more than its cluster"));
    }
    held.forEach((one, tags) -> savedTags.computeIfAbsent(one, _ -> new HashSet<>()).add(tags));
    kept = nowKept;
    restorable = restored.keySet();
    seen.addAll(held.keySet());
  }

  /** A reading that was sent again to a dataset with no tags keeps those that it was saved with. */
  private boolean regainsTags(Reading reading, Set<String> tags) {
    return sentAgain.contains(reading)
        && cluster.tags(reading.dataset()).list().isEmpty()
        && savedTags.getOrDefault(reading, new HashSet<>()).contains(tags);
  }

  /** Datasets that share a reading are copies of one another, so either may stand for both. */
  private Set<Long> kinOf(Reading reading) {
    var kin = new HashSet<>(lives.get(reading));
    for (int before = 0; before < kin.size(); ) {
      before = kin.size();
      lives.values().stream().filter(some -> !Collections.disjoint(some, kin)).forEach(kin::addAll);
    }
    return kin;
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
