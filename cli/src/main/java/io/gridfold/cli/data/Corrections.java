package io.gridfold.cli.data;

import io.gridfold.api.Erasure;
import io.gridfold.api.Service;
import io.gridfold.cli.data.RestoreRuns.Run;
import io.gridfold.cli.repository.Awaited;
import io.gridfold.client.ErasureState;
import io.gridfold.client.Gridfold;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.ErasureRule;
import io.gridfold.reading.Rows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Orders the erasures of a restore's source and of its datasets, which may both be corrected
 * between two runs. There is one rule: <b>a reading counts as written by the first run that could
 * have loaded it.</b> So what a dataset has erased since stays out, though a lifted erasure refuses
 * no write, and a correction that the source has made since is a later write, which goes in. An
 * erasure's id plays no part. One thread uses it.
 */
final class Corrections {
  /** An erasure of a dataset, or of the one that its marks came from, with the runs around it. */
  private record Own(Erasure erasure, RestoreRuns runs) {
    boolean isLiftedAmid() {
      return runs.precede(erasure);
    }

    /** Whether a run before its lifting could have loaded what followed a source's lifting. */
    boolean follows(String source, Erasure saved) {
      return saved.liftedCut() <= runs.before(erasure).reach(source);
    }

    /** A dataset may be its own source. */
    boolean is(Erasure saved) {
      return erasure.cut() == saved.cut() && erasure.rule().equals(saved.rule());
    }
  }

  /** The rows that some erasures took, but for those that the source stored after others. */
  private record Taken(ErasureFilter erased, ErasureFilter later) {}

  private record Flow(String dataset, String source) {}

  /** The cut of the last lifting in any of its datasets before this run, or 0. */
  final long lastLifting;

  /** The first run that it finishes, of those that took all datasets. */
  private final @Nullable Run first;

  /** The last erasure of the source that this first run knew. */
  private final long knownAtFirst;

  private final Gridfold client;
  private final RestoreReach reach;
  private final SavedReadings saved;
  private final Listing listing;
  private final Map<String, List<ErasureState>> states = new HashMap<>();
  private final Map<Flow, List<Taken>> taken = new HashMap<>();
  private final Set<String> applied = new TreeSet<>();
  private Service.@Nullable Catalog catalog;

  Corrections(Gridfold client, RestoreReach reach, Listing listing) {
    this.client = client;
    this.reach = reach;
    this.listing = listing;
    saved = reach.saved();
    for (String dataset : reach.plan().datasets()) {
      boolean exists = listing.ids().containsKey(dataset);
      states.put(
          dataset, exists ? RestoreCommand.persist(() -> client.erasures(dataset)) : List.of());
    }
    lastLifting = states.keySet().stream().mapToLong(this::lastLifting).max().orElse(0);
    Optional<String> firstMark =
        states.keySet().stream()
            .flatMap(this::marksOf)
            .filter(one -> RestoreMarks.tookAll(one) && !RestoreMarks.isCarried(one))
            .min(
                Comparator.comparing(
                    Corrections::runOf,
                    Comparator.comparingLong(Run::lifting).thenComparingLong(Run::cut)));
    first = firstMark.map(Corrections::runOf).orElse(null);
    knownAtFirst = firstMark.map(RestoreMarks::lastErasureOf).orElse(0L);
  }

  /**
   * A dataset that was whole before the others has no mark left, so the first of theirs stands for
   * it. A carried mark tells of another dataset's liftings, and precedes all of this one's.
   */
  private RestoreRuns earlierRuns(String dataset) {
    var own =
        new RestoreRuns(
            marksOf(dataset)
                .map(one -> RestoreMarks.isCarried(one) ? new Run(0, Awaited.by(one)) : runOf(one))
                .toList());
    if (first == null || own.precede(first.lifting() + 1)) {
      return own;
    }
    long cut = first.cut();
    return own.plus(
        new Run(
            first.lifting(),
            reach.chosenSources(dataset).stream().map(one -> new Awaited(one.id(), cut)).toList()));
  }

  private static Run runOf(String mark) {
    return new Run(RestoreMarks.lastLiftingOf(mark), Awaited.by(mark));
  }

  private long lastLifting(String dataset) {
    return states.getOrDefault(dataset, List.of()).stream()
        .mapToLong(ErasureState::liftedCut)
        .max()
        .orElse(0);
  }

  /** Call it before the run loads any reading. */
  ErasedMeanwhile meanwhile(Uploader uploader) {
    return new ErasedMeanwhile(uploader, saved, states);
  }

  /** Whether a dataset has lifted an erasure amid the restore, which only the marks show. */
  boolean needsMarks() {
    return reach.plan().datasets().stream()
        .anyMatch(one ->
            earlierRuns(one).precede(lastLifting(one))
                || inherited(one).stream().anyMatch(Own::isLiftedAmid));
  }

  private Stream<String> marksOf(String dataset) {
    return reach.ownMarks(dataset, listing).bySource().keySet().stream();
  }

  /** Only a catalog has the rules, and a cluster that has lost readings gives none. */
  private List<Own> own(String dataset, RestoreRuns runs) {
    if (states.getOrDefault(dataset, List.of()).isEmpty()) {
      return List.of();
    }
    try {
      catalog = catalog == null ? RestoreCommand.catalogOf(client) : catalog;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return catalog.erasures(dataset).stream().map(one -> new Own(one, runs)).toList();
  }

  /** A backup carries marks and corrections into a new dataset, but no lifted erasure. */
  private List<Own> inherited(String dataset) {
    var all = new ArrayList<Own>();
    marksOf(dataset)
        .filter(RestoreMarks::isCarried)
        .collect(Collectors.groupingBy(RestoreMarks::homeOf))
        .forEach((home, marks) -> {
          var runs = new RestoreRuns(marks.stream().map(Corrections::runOf).toList());
          saved.erasuresAt(home).forEach(one -> all.add(new Own(one, runs)));
        });
    return all;
  }

  /** The catalog without those lifted amid the restore, whose readings this run leaves out. */
  Service.Catalog hiddenIn(Service.Catalog whole) {
    var others = new HashMap<>(whole.erasures());
    others.replaceAll((dataset, all) -> {
      RestoreRuns runs = earlierRuns(dataset);
      return all.stream().filter(one -> !runs.precede(one)).toList();
    });
    return whole.with(others);
  }

  /** The rows of a series or file that undo no erasure. None of them is erased in the source. */
  Rows others(String dataset, String source, Rows rows) {
    var out = new BitSet(0);
    for (Taken one : taken.computeIfAbsent(new Flow(dataset, source), this::takenFrom)) {
      BitSet matching = one.erased.matching(rows);
      if (!matching.isEmpty()) {
        matching.andNot(one.later.matching(rows));
        out.or(matching);
      }
    }
    if (!out.isEmpty()) {
      applied.add(dataset);
    }
    return ErasureFilter.without(rows, out);
  }

  private List<Taken> takenFrom(Flow flow) {
    RestoreRuns runs = earlierRuns(flow.dataset);
    var line = new ArrayList<>(inherited(flow.dataset));
    if (runs.precede(lastLifting(flow.dataset))) {
      line.addAll(own(flow.dataset, runs));
    }
    List<Erasure> known = saved.erasuresOf(flow.dataset, flow.source);
    Map<Long, List<Own>> byCut =
        line.stream().collect(Collectors.groupingBy(one -> one.erasure.cut()));
    var byLater = new HashMap<List<Erasure>, List<Erasure>>();
    for (Own one : line.stream().filter(Own::isLiftedAmid).toList()) {
      List<Erasure> later =
          known.stream().filter(other -> isLater(other, flow.source, one, byCut)).toList();
      byLater.computeIfAbsent(later, _ -> new ArrayList<>()).add(one.erasure);
    }
    return byLater.entrySet().stream()
        .map(one -> new Taken(Erasure.filterOf(one.getValue()), Erasure.filterOf(one.getKey())))
        .toList();
  }

  /**
   * Whether what a source has stored since it lifted an erasure came after one of the dataset's.
   */
  private static boolean isLater(
      Erasure saved, String source, Own own, Map<Long, List<Own>> byCut) {
    List<Own> same =
        byCut.getOrDefault(saved.cut(), List.of()).stream().filter(one -> one.is(saved)).toList();
    return same.isEmpty()
        ? !own.follows(source, saved)
        : saved.liftedCut() >= own.erasure.liftedCut()
            && same.stream().anyMatch(one -> one.runs.equals(own.runs));
  }

  /**
   * Those of the source's erasures that a dataset has not followed, so that it may hold their
   * matches. It follows one by any with the same rule, unless a run has loaded matches after that.
   */
  List<Erasure> notFollowed(String dataset, List<Erasure> erasures) {
    return notFollowed(dataset, erasures, earlierRuns(dataset));
  }

  /** The same, once this run has loaded its readings, and may have declared erasures. */
  List<Erasure> notFollowedAfter(String dataset, List<Erasure> erasures) {
    RestoreRuns runs =
        earlierRuns(dataset).plus(new Run(lastLifting, reach.chosenSources(dataset)));
    states.put(dataset, RestoreCommand.persist(() -> client.erasures(dataset)));
    catalog = null;
    return notFollowed(dataset, erasures, runs);
  }

  private List<Erasure> notFollowed(String dataset, List<Erasure> erasures, RestoreRuns runs) {
    return erasures.isEmpty() ? erasures : notFollowedBy(own(dataset, runs), dataset, erasures);
  }

  private List<Erasure> notFollowedBy(List<Own> all, String dataset, List<Erasure> erasures) {
    Map<ErasureRule, List<Own>> byRule =
        all.stream().collect(Collectors.groupingBy(own -> own.erasure.rule()));
    return erasures.stream()
        .filter(one ->
            byRule.getOrDefault(one.rule(), List.of()).stream()
                .noneMatch(own ->
                    own.is(one)
                        || own.erasure.liftedCut() == 0
                        || (own.isLiftedAmid() && !isOvertaken(dataset, own, one))))
        .toList();
  }

  /** Whether corrections go in after a dataset's erasure that the source has then erased again. */
  private boolean isOvertaken(String dataset, Own own, Erasure again) {
    // A carried erasure's own runs lack those that came after the carrying.
    RestoreRuns runs = own.runs.plus(earlierRuns(dataset));
    return saved.sourcesOf(dataset).entrySet().stream()
        .anyMatch(source -> {
          String id = source.getKey();
          List<Erasure> known = saved.erasuresOf(dataset, id);
          long readCut =
              again.liftedCut() == 0
                  ? Math.min(again.cut(), source.getValue())
                  : runs.reach(id, cut -> cut < again.cut());
          return known.contains(again)
              && known.stream()
                  .filter(one -> one.rule().overlaps(again.rule().bounds()))
                  .anyMatch(one -> one.liftedCut() <= readCut && !own.follows(id, one));
        });
  }

  /** Fails before a run adds to an unfinished restore whose source has erased or lifted since. */
  void requireFollowed() {
    for (String dataset : reach.plan().datasets()) {
      if (listing.ids().containsKey(dataset) && !earlierRuns(dataset).all().isEmpty()) {
        requireErased(dataset);
        requireLifted(dataset);
      }
    }
  }

  private void requireErased(String dataset) {
    boolean getsStanding = RestoreMarks.haveCreated(reach.ownMarks(dataset, listing));
    Set<ErasureRule> declared =
        rulesOf(getsStanding ? notFollowed(dataset, saved.erasuresOf(dataset)) : List.of());
    List<Erasure> since =
        marksOf(dataset).findAny().isPresent()
            ? reach.missedErasures(dataset, listing)
            : reach.missedErasures(dataset, earlierRuns(dataset), knownAtFirst);
    List<Erasure> late = notFollowed(dataset, since);
    List<Erasure> missed =
        notFollowedBy(inherited(dataset), dataset, late).stream()
            .filter(one -> !declared.contains(one.rule()))
            .toList();
    if (!missed.isEmpty()) {
      throw new IllegalStateException(
          ("%1$s may have got readings that were erased after its restore began, by %2$s. Nothing"
                  + " more was restored. Erase them in %1$s too, with the same options and any new"
                  + " id, lift what was lifted, and run the restore again")
              .formatted(dataset, RestoredErasures.names(missed)));
    }
  }

  private void requireLifted(String dataset) {
    RestoreRuns runs = earlierRuns(dataset);
    Set<ErasureRule> stillErased = rulesOf(saved.erasuresOf(dataset));
    var lifted = new ArrayList<Erasure>();
    for (Awaited source : reach.chosenSources(dataset)) {
      long readCut = runs.reach(source.id());
      saved.erasuresOf(dataset, source.id()).stream()
          .filter(one -> one.liftedCut() > Math.max(readCut, one.doneCut()))
          .filter(one -> one.liftedCut() <= source.cut())
          .filter(one -> !stillErased.contains(one.rule()))
          .forEach(lifted::add);
    }
    List<Own> own = lifted.isEmpty() ? List.of() : own(dataset, runs);
    lifted.removeIf(one -> own.stream().anyMatch(same -> same.is(one)));
    Set<ErasureRule> rules = rulesOf(lifted);
    List<Erasure> standing =
        own.stream()
            .map(Own::erasure)
            .filter(one -> one.liftedCut() == 0 && rules.contains(one.rule()))
            .toList();
    if (!standing.isEmpty()) {
      throw new IllegalStateException(
          ("%1$s would refuse the backup's corrections by %2$s, since its source has lifted the same"
                  + " erasure after the restore began. Nothing more was restored. Lift it in %1$s too"
                  + " and run the restore again, or finish with the first --backup")
              .formatted(dataset, RestoredErasures.names(standing)));
    }
  }

  private static Set<ErasureRule> rulesOf(List<Erasure> erasures) {
    return erasures.stream().map(Erasure::rule).collect(Collectors.toSet());
  }

  void say() {
    applied.forEach(dataset ->
        Progress.say(
            ("%s has erased some of the backup's readings since its restore began, so this run has"
                    + " left them out. A --merge into the finished dataset would load them.")
                .formatted(dataset)));
  }
}
