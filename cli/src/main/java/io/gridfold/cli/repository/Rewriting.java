package io.gridfold.cli.repository;

import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.Rows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Writes the objects of all kept backups again without their erased readings. No manifest ever
 * changes: the new one says which object stands for which, and the old objects go only once it is
 * committed. So a run that is killed leaves every backup as it was. It notes each object that it
 * has dealt with, and the next run goes on from there. One thread uses it.
 */
public final class Rewriting {
  /** Stands for an object in every backup. With no rows it has no key, and nothing is left. */
  public record Replacement(String key, long bytes, long rows) {}

  /** What some rules have made of the object with a key: itself, if nothing in it matches. */
  record Step(String key, UUID rules, Replacement result) {}

  private record Suspect(Series series, HourObject object, ErasedReadings.Rules rules) {}

  private record Task(HourObject object, Future<Replacement> result) {}

  private final Repository repository;
  private final Manifest draft;
  private final Predicate<HourObject> isThere;
  private final ErasedReadings erased;

  /** The keys in the kept manifests. */
  private final Set<String> named = new HashSet<>();

  /** By the keys of the objects that this run has replaced. */
  private final Map<String, Replacement> replaced = new HashMap<>();

  private final List<HourObject> written = new ArrayList<>();
  private final List<String> damage = new ArrayList<>();

  /** Takes the manifest that the run would commit without it. */
  Rewriting(Repository repository, Manifest draft, Predicate<HourObject> isThere) {
    this.repository = repository;
    this.draft = draft;
    this.isThere = isThere;
    erased = new ErasedReadings(draft.erasures().stream().filter(one -> !one.rewritten()).toList());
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
  Manifest run(int atOnce, BackupRun.Operator operator) throws IOException {
    var tasks = new ArrayDeque<Task>();
    for (Suspect suspect :
        confirmed(leftAfter(repository.rewritingSteps(draft.number())), operator)) {
      tasks.add(new Task(suspect.object, Tasks.start(() -> step(suspect))));
      finish(tasks, atOnce - 1);
    }
    finish(tasks, 0);
    return result(
        draft.erasures().stream()
            .map(one -> damage.isEmpty() ? one.afterRewriting() : one)
            .toList());
  }

  /** Asks before a deleted dataset loses readings, and leaves out what could not be counted. */
  private List<Suspect> confirmed(Collection<Suspect> suspects, BackupRun.Operator operator)
      throws IOException {
    var losses = new ArrayList<NamesakeLoss>();
    var uncounted = new HashMap<String, DamagedObjectException>();
    for (List<Suspect> some :
        suspects.stream().collect(Collectors.groupingBy(one -> one.series.id())).values()) {
      Series series = some.getFirst().series.with(some.stream().map(Suspect::object).toList());
      losses.add(NamesakeLoss.count(repository, series, erased, uncounted::put));
    }
    losses.removeIf(loss -> loss.rows() == 0);
    if (!losses.isEmpty()) {
      operator.confirmErasing(losses);
    }
    uncounted.values().forEach(e -> damage.add(String.valueOf(e.getMessage())));
    return suspects.stream().filter(one -> !uncounted.containsKey(one.object.key())).toList();
  }

  /** The same for a backup that rewrites nothing, and would else delete what killed runs wrote. */
  Manifest keepEarlierWork() throws IOException {
    List<Step> steps = repository.rewritingSteps(draft.number());
    if (steps.isEmpty()) {
      return draft;
    }
    var _ = leftAfter(steps);
    return result(draft.erasures());
  }

  /** Takes over the steps that still hold, and gives the objects that have none. */
  private Collection<Suspect> leftAfter(List<Step> steps) throws IOException {
    Map<String, Suspect> left = suspects();
    for (Step step : steps) {
      if (left.get(step.key) instanceof Suspect suspect
          && suspect.rules.name().equals(step.rules)
          && suspect.object.replacedBy(step.result).allMatch(isThere)) {
        left.remove(step.key);
        take(suspect.object, step.result);
      }
    }
    return left.values();
  }

  private Map<String, Suspect> suspects() throws IOException {
    var byKey = new LinkedHashMap<String, Suspect>();
    for (Manifest backup : keptBackups()) {
      backup.objects().forEach(object -> named.add(object.key()));
      for (Series series : backup.amendedBy(draft).series()) {
        for (HourObject object : series.objects()) {
          ErasedReadings.Rules rules = erased.rulesFor(series, object);
          if (rules.filter().overlaps(Box.ALL.during(object.startMillis(), object.untilMillis()))) {
            byKey.putIfAbsent(object.key(), new Suspect(series, object, rules));
          }
        }
      }
    }
    return byKey;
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
        take(task.object, Tasks.resultOf(task.result));
      } catch (DamagedObjectException e) {
        damage.add(String.valueOf(e.getMessage()));
      }
    }
  }

  private void take(HourObject object, Replacement result) {
    if (!result.key.equals(object.key())) {
      replaced.put(object.key(), result);
      object.replacedBy(result).forEach(written::add);
    }
  }

  private Replacement step(Suspect suspect) throws IOException {
    Replacement result = rewrite(suspect.object, suspect.rules.filter());
    repository.note(draft.number(), new Step(suspect.object.key(), suspect.rules.name(), result));
    return result;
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
  private Manifest result(List<SavedErasure> erasures) {
    var all = new HashMap<>(draft.replacements());
    all.keySet().removeIf(key -> damage.isEmpty() && !named.contains(key));
    all.replaceAll((_, earlier) -> replaced.getOrDefault(earlier.key, earlier));
    all.putAll(replaced);
    return draft.amended(erasures, all);
  }
}
