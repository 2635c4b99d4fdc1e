package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.cli.repository.MadeUpCluster.Reading;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.io.IOException;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.junit.jupiter.api.function.Executable;

/** An operator's steps, between a made-up cluster and a repository in memory. */
class BackupRig implements BackupRun.Operator {
  volatile MemoryStore store = new MemoryStore();
  final List<String> notes = new CopyOnWriteArrayList<>();
  volatile MadeUpCluster cluster = new MadeUpCluster();
  volatile Consumer<String> beforeStream = _ -> {};
  final Semaphore answers = new Semaphore(0);
  boolean saysYes;
  final List<String> asked = new CopyOnWriteArrayList<>();
  boolean clocksAgree = true;
  boolean believesClocks = true;
  BackupRun.Outcome outcome;

  /** Says whether the backup is whole. A keep of 0 days is none. */
  boolean backUp(long keepDays, boolean full, String... purged) throws IOException {
    return run(new BackupRun.Order(3, keepDays * MadeUpCluster.DAY, full, false, Set.of(purged)));
  }

  boolean giveUp(long keepDays) throws IOException {
    return run(new BackupRun.Order(3, keepDays * MadeUpCluster.DAY, false, true, Set.of()));
  }

  boolean rewrite(long keepDays) throws IOException {
    run(new BackupRun.Order(3, keepDays * MadeUpCluster.DAY, false, false, Set.of(), true));
    return outcome.unerased().isEmpty();
  }

  boolean run(BackupRun.Order order) throws IOException {
    BackupRun.Source source =
        query -> {
          beforeStream.accept(query);
          try {
            return cluster.open(query);
          } finally {
            answers.release();
          }
        };
    var seen = new BackupRun.Cluster(cluster.id, clocksAgree ? cluster.nowMillis : 0, source);
    outcome = new BackupRun(new Repository(store), seen, notes::add).run(order, this);
    return outcome.manifest().isWhole();
  }

  /** A command must fail with this cause, and leave the repository as it was. */
  void assertRefused(String cause, Executable command) {
    var before = Map.copyOf(store.objects);
    String said = assertThrows(IOException.class, command).getMessage();
    assertTrue(said.contains(cause), said);
    assertEquals(before, Map.copyOf(store.objects));
  }

  void backUp(long keepDays) throws IOException {
    assertTrue(backUp(keepDays, false), notes::toString);
  }

  /** A backup that is killed as it is about to write under a folder. */
  void killBackup(long keepDays, String folder) {
    var dead = new AtomicBoolean();
    store.fault =
        (verb, key) -> {
          dead.compareAndSet(
              false,
              verb.equals("write") && (key.startsWith(folder) || key.startsWith("manifests")));
          if (dead.get()) {
            throw new IOException("killed");
          }
        };
    assertThrows(IOException.class, () -> backUp(keepDays));
    store.fault = MemoryStore.Fault.NONE;
  }

  /** The later backups lose their manifests. Release 0.5.0 leaves no notes either. */
  void loseAfter(int backup, boolean hasNotes) {
    store
        .objects
        .keySet()
        .removeIf(key ->
            Repository.backupOf(key) > backup
                && key.matches(hasNotes ? "(manifests|copies)/.*" : "(?!readings).*"));
  }

  Manifest newest() throws IOException {
    return new Repository(store).findNewest(notes::add);
  }

  Manifest salvage() throws IOException {
    return new Repository(store).salvage(notes::add);
  }

  Map<Reading, Set<String>> salvaged() throws IOException {
    return copyOf(living(salvage())).readings();
  }

  /** What a plain restore would load, with the tags. */
  Map<Reading, Set<String>> restorable() throws IOException {
    return copyOf(living(newest())).readings();
  }

  /** What any restore of the newest backup could load. */
  Set<Reading> kept() throws IOException {
    var all = new HashSet<Reading>();
    for (Series series : newest().series()) {
      all.addAll(copyOf(List.of(series)).readings().keySet());
    }
    return all;
  }

  void restore(String name) throws IOException {
    restore(living(newest()).stream().filter(one -> one.name().equals(name)).toList(), 0);
  }

  /** Restores series of one name from a time on. */
  void restore(List<Series> chosen, long fromMillis) throws IOException {
    if (!chosen.isEmpty() && !cluster.has(chosen.getLast().name())) {
      cluster.retain(
          chosen.getLast().name(), chosen.getLast().retentionMillis() / MadeUpCluster.DAY);
    }
    load(chosen, fromMillis, cluster);
  }

  static List<Series> living(Manifest backup) {
    return backup.series().stream().flatMap(Series::livingPart).toList();
  }

  /** A new cluster with no retentions, into which some series were restored. */
  MadeUpCluster copyOf(List<Series> chosen) throws IOException {
    var fresh = new MadeUpCluster();
    load(chosen, 0, fresh);
    return fresh;
  }

  private void load(List<Series> chosen, long fromMillis, MadeUpCluster into) throws IOException {
    for (SavedDataset saved : SavedDataset.allOf(chosen, _ -> true)) {
      Service.DatasetInfo info = saved.info();
      into.declare(info.name(), into.tags(info.name()).joinedWith(info.tags()).text());
      for (SavedDataset.Item item : saved.items().stream().sorted(SavedDataset.ORDER).toList()) {
        load(info.name(), item.object().keptFrom(fromMillis), item.tags(), into);
      }
    }
  }

  private void load(String name, HourObject object, Tags tags, MadeUpCluster into)
      throws IOException {
    new ObjectReader(new Repository(store), List.of(object))
        .next(read -> {
          Rows rows = into.tags(name).recoded(read, tags);
          for (int row = 0; row < rows.size(); row++) {
            if (rows.timeMillis()[row] >= object.fromMillis()) {
              into.store(
                  new Reading(name, rows.timeMillis()[row], rows.valueE6()[row]), rows.tag(row));
            }
          }
        });
  }

  @Override
  public void confirmShorterKeep(Manifest last, List<Series> losses) {
    answer("shorter keep");
  }

  @Override
  public void confirmPurge(List<Series> losses) {
    answer("purge");
  }

  @Override
  public void confirmGivingUp(List<String> losses) {
    answer("give up");
  }

  @Override
  public void confirmErasing(List<NamesakeLoss> losses) {
    answer("erase " + losses.stream().mapToLong(NamesakeLoss::rows).sum());
  }

  @Override
  public boolean believesClocks(Instant repositoryTime, List<Series> losses) {
    notes.add("the clocks have jumped");
    return believesClocks;
  }

  private void answer(String question) {
    asked.add(question);
    if (!saysYes) {
      throw new IllegalStateException("nothing was done");
    }
  }
}
