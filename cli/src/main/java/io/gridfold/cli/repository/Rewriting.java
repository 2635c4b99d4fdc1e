package io.gridfold.cli.repository;

import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.Hours;
import io.gridfold.reading.Rows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Writes the objects of all kept backups again without their erased readings. No manifest ever
 * changes: the new one says which object stands for which, and the old objects go only once it is
 * committed. So a run that is killed leaves every backup as it was. One thread uses it.
 */
public final class Rewriting {
  /** Stands for an object in every backup. With no rows it has no key, and nothing is left. */
  public record Replacement(String key, long bytes, long rows) {}

  private record Task(HourObject object, Future<Replacement> result) {}

  private final Repository repository;
  private final Manifest draft;

  /** By the keys of the objects that this run has replaced. */
  private final Map<String, Replacement> replaced = new HashMap<>();

  private final List<HourObject> written = new ArrayList<>();
  private final List<String> damage = new ArrayList<>();

  /** Takes the manifest that the run would commit without it. */
  Rewriting(Repository repository, Manifest draft) {
    this.repository = repository;
    this.draft = draft;
  }

  List<HourObject> written() {
    return written;
  }

  int replacedCount() {
    return replaced.size();
  }

  /** What is wrong with the objects that may still have erased readings. */
  List<String> damage() {
    return damage;
  }

  /** Gives the manifest to commit. */
  Manifest run(int atOnce) throws IOException {
    var erased =
        new ErasedReadings(draft.erasures().stream().filter(one -> !one.rewritten()).toList());
    var filters = new LinkedHashMap<String, ErasureFilter>();
    var objects = new ArrayList<HourObject>();
    var named = new HashSet<String>();
    for (Manifest backup : keptBackups()) {
      backup.objects().forEach(object -> named.add(object.key()));
      for (Series series : backup.amendedBy(draft).series()) {
        for (HourObject object : series.objects()) {
          ErasureFilter filter = erased.in(series, object);
          if (filter.overlaps(Box.ALL.during(object.startMillis(), object.untilMillis()))
              && filters.putIfAbsent(object.key(), filter) == null) {
            objects.add(object);
          }
        }
      }
    }
    var tasks = new ArrayDeque<Task>();
    for (HourObject object : objects) {
      ErasureFilter filter = filters.getOrDefault(object.key(), ErasureFilter.NONE);
      tasks.add(new Task(object, Tasks.start(() -> rewrite(object, filter))));
      finish(tasks, atOnce - 1);
    }
    finish(tasks, 0);
    // A run with the same number spares what a note has.
    var all = new Hours(1, 1);
    repository.note(
        draft.number(),
        new FinishedPart(
            draft.cluster(), all, true, Moment.EVER, draft.moment(), Map.of(0, written), Map.of()));
    return result(named);
  }

  private List<Manifest> keptBackups() throws IOException {
    var all = new ArrayList<>(List.of(draft));
    for (int backup : repository.backups()) {
      try {
        all.add(repository.manifest(backup));
      } catch (DamagedObjectException e) {
        damage.add(String.valueOf(e.getMessage()));
      }
    }
    return all;
  }

  private void finish(ArrayDeque<Task> tasks, int left) throws IOException {
    while (tasks.size() > left) {
      Task task = tasks.remove();
      try {
        Replacement result = Tasks.resultOf(task.result);
        if (!result.key.equals(task.object.key())) {
          replaced.put(task.object.key(), result);
          task.object.replacedBy(result).forEach(written::add);
        }
      } catch (DamagedObjectException e) {
        damage.add(String.valueOf(e.getMessage()));
      }
    }
  }

  /** Most objects of an hour may have no match, so it looks before it writes. */
  private Replacement rewrite(HourObject object, ErasureFilter filter) throws IOException {
    var matches = new AtomicBoolean();
    var others = new AtomicBoolean();
    new ObjectReader(repository, List.of(object))
        .next(rows -> {
          int count = filter.matching(rows).cardinality();
          matches.compareAndSet(false, count > 0);
          others.compareAndSet(false, count < rows.size());
        });
    if (!matches.get()) {
      return new Replacement(object.key(), object.bytes(), object.rows());
    }
    if (!others.get()) {
      return new Replacement("", 0, 0);
    }
    String dataset = Repository.datasetOf(object.key());
    try (var writer = new ObjectWriter(repository.store, draft.number(), dataset, object.hour())) {
      new ObjectReader(repository, List.of(object)).next(rows -> add(filter.others(rows), writer));
      HourObject made = writer.finish(object.cut(), object.lastFall());
      return new Replacement(made.key(), made.bytes(), made.rows());
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static void add(Rows rows, ObjectWriter writer) {
    try {
      if (rows.size() > 0) {
        long latest = Arrays.stream(rows.timeMillis(), 0, rows.size()).max().orElseThrow();
        writer.add(Frames.pack(rows, rows.numbers()), rows.size(), latest);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** An earlier replacement stays while some manifest names its object, or may. */
  private Manifest result(Set<String> named) {
    var all = new HashMap<>(draft.replacements());
    all.keySet().removeIf(key -> damage.isEmpty() && !named.contains(key));
    all.replaceAll((_, earlier) -> replaced.getOrDefault(earlier.key, earlier));
    all.putAll(replaced);
    return draft.amended(
        draft.erasures().stream()
            .map(one -> damage.isEmpty() ? one.afterRewriting() : one)
            .toList(),
        all);
  }
}
