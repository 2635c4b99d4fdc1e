package io.gridfold.cli.repository;

import io.gridfold.reading.Unrestored;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The one place that decides which backups stay: the newest seven whole ones, the newest seven that
 * succeeded, and any that the cluster is still restoring. One that has left no verdict may have
 * succeeded, so it stays as those do, but does not count.
 */
record Pruning(Repository repository, Consumer<String> notes) {
  private static final int KEPT = 7;

  /** Deletes the others, and what the runs up to this one wrote and no kept backup needs. */
  void after(int backup, boolean succeeds) throws IOException {
    Map<Integer, Boolean> verdicts = repository.verdicts();
    verdicts.put(backup, succeeds);
    var kept = new HashSet<Integer>();
    var needed = new HashSet<String>();
    List<Integer> all = repository.backups();
    if (!all.contains(backup)) {
      throw new IOException(repository + " no longer lists backup " + backup);
    }
    Manifest newest = repository.manifest(all.getFirst());
    Set<Integer> awaited = awaitedBy(newest);
    int whole = 0;
    int succeeded = 0;
    for (int number : all) {
      if (whole < KEPT
          || (succeeded < KEPT && verdicts.getOrDefault(number, true))
          || awaited.contains(number)) {
        Manifest manifest = repository.manifest(number);
        whole += manifest.isWhole() ? 1 : 0;
        succeeded += verdicts.getOrDefault(number, false) ? 1 : 0;
        kept.add(number);
        manifest.amendedBy(newest).objects().forEach(object -> needed.add(object.key()));
      }
    }
    if (!kept.contains(backup)) {
      throw new IOException(repository + " no longer lists backup " + backup + " among its newest");
    }
    repository.deleteUpTo(backup, kept, needed);
  }

  private Set<Integer> awaitedBy(Manifest newest) throws IOException {
    var numbers = new HashSet<Integer>();
    for (Series series : newest.series()) {
      if (!series.deleted()) {
        for (Manifest backup :
            repository.findAwaited(Unrestored.parse(series.unrestored()), newest)) {
          numbers.add(backup.number());
          notes.accept(
              "Backup %d stays until the restore of %s is finished with --merge, or given up."
                  .formatted(backup.number(), series.name()));
        }
      }
    }
    return numbers;
  }
}
