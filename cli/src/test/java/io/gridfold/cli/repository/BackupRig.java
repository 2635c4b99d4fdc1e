package io.gridfold.cli.repository;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.api.Service;
import io.gridfold.cli.repository.MadeUpCluster.Reading;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tags;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** An operator's steps, between a made-up cluster and a repository in memory. */
class BackupRig implements BackupRun.Operator {
  final MemoryStore store = new MemoryStore();
  final List<String> notes = new CopyOnWriteArrayList<>();
  volatile MadeUpCluster cluster = new MadeUpCluster();
  volatile Consumer<String> beforeStream = _ -> {};
  final Semaphore answers = new Semaphore(0);
  boolean saysYes;
  int questions;

  /** Says whether the backup is whole. A keep of 0 days is none. */
  boolean backUp(long keepDays, boolean full, String... purged) throws IOException {
    BackupRun.Source source =
        query -> {
          beforeStream.accept(query);
          try {
            return cluster.open(query);
          } finally {
            answers.release();
          }
        };
    return new BackupRun(new Repository(store), source, cluster.id, notes::add)
        .run(new BackupRun.Order(3, keepDays * MadeUpCluster.DAY, full, Set.of(purged)), this)
        .manifest()
        .isWhole();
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
    return new Repository(store).find(OptionalLong.empty());
  }

  /** What a plain restore would load, with the tags. */
  Map<Reading, Set<String>> restorable() throws IOException {
    return copyOf(living(newest())).readings();
  }

  /** What any restore of the newest backup could load. */
  Set<Reading> kept() throws IOException {
    return copyOf(newest().series()).readings().keySet();
  }

  /** Restores a dataset that the cluster lacks, with a key that may write or not. */
  void restore(String name, boolean mayWrite) throws IOException {
    restore(
        newest(),
        living(newest()).stream().filter(one -> one.name().equals(name)).toList(),
        0,
        mayWrite,
        true);
  }

  /**
   * Restores series of one name from a time on. One that breaks off loads only the last two days.
   */
  void restore(
      Manifest backup, List<Series> chosen, long fromMillis, boolean mayWrite, boolean ends)
      throws IOException {
    if (chosen.isEmpty()) {
      return;
    }
    if (!cluster.has(chosen.getLast().name())) {
      cluster.retain(
          chosen.getLast().name(), chosen.getLast().retentionMillis() / MadeUpCluster.DAY);
    }
    List<Series> noted =
        chosen.stream().map(one -> one.within(fromMillis, Long.MAX_VALUE)).toList();
    if (mayWrite) {
      new Repository(store)
          .noteRestoreBegun(cluster.id, cluster.catalog(), chosen, fromMillis, Long.MAX_VALUE);
    } else {

      cluster.origins.addAll(
          Origins.of(cluster.catalog(), chosen, backup, fromMillis, Long.MAX_VALUE).values());
    }
    load(
        chosen,
        ends ? fromMillis : Math.max(fromMillis, MadeUpCluster.NOW - 2 * MadeUpCluster.DAY),
        cluster);
    if (mayWrite && ends) {
      new Repository(store)
          .noteRestore(
              cluster.id, cluster.catalog(), noted.stream().filter(chosen::contains).toList());
    }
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
    answer();
  }

  @Override
  public void confirmPurge(List<Series> losses) {
    answer();
  }

  @Override
  public void confirmGivingUp(List<HourObject> unreadable) {
    answer();
  }

  private void answer() {
    questions++;
    if (!saysYes) {
      throw new IllegalStateException("nothing was done");
    }
  }
}
