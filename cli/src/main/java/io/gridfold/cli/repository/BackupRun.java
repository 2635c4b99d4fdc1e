package io.gridfold.cli.repository;

import io.gridfold.reading.Hours;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One backup into a repository. */
public final class BackupRun {
  /** Opens {@code /v1/backup} with a query. */
  public interface Source {
    InputStream open(String query);
  }

  /**
   * What is asked for.
   *
   * @param keepMillis 0 if none is given
   * @param full whether to check every older object, give up the damaged ones, and fetch all that
   *     the cluster holds
   * @param purged the names of deleted datasets that are to leave the repository
   */
  public record Order(int parts, long keepMillis, boolean full, Set<String> purged) {}

  /** Is asked before readings go that the last backup's keep covers, and throws to refuse. */
  public interface Operator {
    /**
     * The keep is to be shorter, so each of these series loses the objects that it is given with.
     */
    void confirmShorterKeep(Manifest last, List<Series> losses);

    void confirmPurge(List<Series> losses);

    /** These are the only copies of their readings, and a later read may yet find them sound. */
    void confirmGivingUp(List<HourObject> unreadable);
  }

  /** How it ended. The backup is whole unless its manifest names damaged objects. */
  public record Outcome(Manifest manifest, long addedBytes) {}

  private final Repository repository;
  private final String cluster;
  private final Consumer<String> notes;
  private final int number;
  private final Manifest base;

  /** How far the last backup has brought its series, and any lost ones after it. */
  private final List<Moment> reached;

  /** Whether lost backups left a series of their own, which may lack the older readings. */
  private final boolean hasPartialSeries;

  private final Fetcher fetcher;

  public BackupRun(Repository repository, Source source, String cluster, Consumer<String> notes)
      throws IOException {
    this.repository = repository;
    this.cluster = cluster;
    this.notes = notes;
    var lost = LostBackups.in(repository);
    number = lost.nextNumber();
    Manifest last;
    try {
      last = lost.newest() == 0 ? Manifest.NONE : repository.manifest(lost.newest(), notes);
    } catch (DamagedObjectException e) {
      throw new IOException(
          e.getMessage()
              + (e.mayPass() ? ". If that lasts, delete" : ". Delete")
              + " both. The next backup then builds on the one before, and keeps the lost one's readings",
          e);
    }
    base = lost.addTo(last, notes);
    reached = Stream.concat(Stream.of(last.moment()), continued(last, base)).toList();
    hasPartialSeries = living(base) > living(last);
    fetcher = new Fetcher(repository, source, cluster, number, notes);
  }

  private static long living(Manifest manifest) {
    return manifest.series().stream().filter(one -> !one.deleted()).count();
  }

  private static Stream<Moment> continued(Manifest last, Manifest withLost) {
    var before = new HashMap<String, Moment>();
    last.series().forEach(one -> before.put(one.id(), one.source().at()));
    return withLost.series().stream()
        .filter(one -> before.containsKey(one.id()))
        .filter(one -> !one.source().at().equals(before.get(one.id())))
        .map(one -> one.source().at());
  }

  /** Any thread may ask. */
  public long fetchedRows() {
    return fetcher.fetchedRows();
  }

  /** Writes the backup. Only a whole one then deletes older ones. */
  public Outcome run(Order order, Operator operator) throws IOException {
    Outcome outcome;
    try {
      outcome = write(order, operator, Instant.now().truncatedTo(ChronoUnit.SECONDS));
    } catch (Fetcher.StoreException e) {
      makeRoom(e);
      throw e;
    }
    try {
      if (outcome.manifest.isWhole()) {
        repository.cleanUp(number);
      }
    } catch (IOException e) {
      notes.accept("Nothing more was deleted from the repository: " + e.getMessage());
    }
    try {
      repository.mendManifests(notes);
    } catch (IOException e) {
      notes.accept("An older manifest may be left with no copy: " + e.getMessage());
    }
    return outcome;
  }

  /** What a killed run has left may be what fills the store. */
  private void makeRoom(IOException failure) throws IOException {
    try {
      if (repository.sweep(number) > 0) {
        notes.accept(
            "What earlier runs left unfinished is now deleted, so the next has more room.");
      }
    } catch (Repository.OvertakenException e) {
      throw e;
    } catch (IOException e) {
      failure.addSuppressed(e);
    }
  }

  private Outcome write(Order order, Operator operator, Instant now) throws IOException {
    Predicate<HourObject> isThere = repository.presence(number);
    ClusterState before = fetcher.look();
    var older = new Lineage(repository, base, before, notes);
    var consent = new Consent(operator, base, order, older, before, now.toEpochMilli());

    boolean follows =
        base.cluster().equals(cluster)
            && reached.stream().allMatch(moment -> moment.leadsTo(before.catalog));
    if (base.number() > 0 && !follows) {
      notes.accept(
          "The last backup is not of this cluster's history, so this one is full. The older readings stay.");
    }
    boolean fetchesAll = order.full || !follows || hasPartialSeries;
    Set<String> due =
        base.number() == 0 ? Set.of() : Scrub.aboutToLeave(base, before, order.keepMillis, now);
    Scrub scrub = scrub(base.objects().toList(), isThere, order, due);
    var mending = new Mending(scrub.damage(), notes);
    Set<Fetcher.Place> places =
        fetchesAll
            ? Set.of()
            : mending.places(older.judged(), before, older.restores, base.damaged());
    fetcher.begin();
    List<FinishedPart> again = fetcher.fetchAgain(places);
    List<FinishedPart> parts =
        fetcher.fetchAll(adopt(order, fetchesAll ? Moment.EVER : base.moment(), before, isThere));
    List<FinishedPart> fetched = Stream.concat(again.stream(), parts.stream()).toList();

    ClusterState state = fetcher.latest();
    var lineage = new Lineage(repository, base, state, _ -> {});
    List<Series> all = lineage.with(objectsOf(fetched));
    List<Series> kept =
        mending.withoutReplaced(
            consent.keep(all, state, lineage.restores),
            state,
            lineage.restores,
            objectsOf(fetchesAll ? parts : again),
            fetchesAll);
    if (order.full) {
      kept = mending.withoutDamaged(kept, operator);
    }
    var manifest =
        new Manifest(
            Manifest.FORMAT,
            number,
            cluster,
            state.moment.cut(),
            state.moment.writer(),
            now.toString(),
            order.keepMillis,
            kept,
            scrub.checkedUpTo(),
            mending.report(kept));
    List<HourObject> added = fetched.stream().flatMap(FinishedPart::allObjects).toList();
    repository.commit(manifest, added);
    sayWhatWasDeleted(all, kept);
    return new Outcome(manifest, added.stream().mapToLong(HourObject::bytes).sum());
  }

  private static Map<Integer, List<HourObject>> objectsOf(List<FinishedPart> parts) {
    return FinishedPart.join(parts.stream().map(FinishedPart::objects).toList());
  }

  private Scrub scrub(
      List<HourObject> objects, Predicate<HourObject> isThere, Order order, Set<String> due)
      throws IOException {
    long bytes = order.full ? Long.MAX_VALUE : Scrub.shareOf(objects);
    return Scrub.after(base, repository, objects, isThere, bytes, due);
  }

  private void sayWhatWasDeleted(List<Series> all, List<Series> kept) {
    var lines = new TreeSet<String>();
    for (Series series : all) {
      Predicate<Series> isSame = other -> other.id().equals(series.id());
      if (series.deleted() && base.series().stream().filter(isSame).noneMatch(Series::deleted)) {
        lines.add(
            wordsFor(kept.stream().filter(isSame).findAny().orElse(null)).formatted(series.name()));
      }
    }
    lines.forEach(notes);
  }

  private static String wordsFor(@Nullable Series deleted) {
    if (deleted == null) {
      return "%s was deleted, so only the earlier backups hold it.";
    }
    return deleted.objects().stream().anyMatch(object -> object.fate() == HourObject.Fate.SET_ASIDE)
        ? "The deleted %1$s may never have had all the older readings of that name. Those stay until a backup is given --purge %1$s, and restore loads them with --series "
            + deleted.id()
            + "."
        : "%1$s was deleted. The repository keeps what --keep covers of it, until a backup is given --purge %1$s.";
  }

  /** Each part as far as an earlier run has brought it. */
  private List<FinishedPart> adopt(
      Order order, Moment since, ClusterState state, Predicate<HourObject> isThere)
      throws IOException {
    var best = new HashMap<Hours, FinishedPart>();
    for (FinishedPart left : repository.finishedParts(number)) {
      if (left.cluster().equals(cluster)
          && !left.mends()
          && left.since().equals(since)
          && left.upTo().leadsTo(state.catalog)
          && left.hours().parts() == order.parts
          && left.allObjects().allMatch(isThere)) {
        best.merge(left.hours(), left, (a, b) -> a.upTo().cut() < b.upTo().cut() ? b : a);
      }
    }
    var damage =
        scrub(
                best.values().stream().flatMap(FinishedPart::allObjects).toList(),
                isThere,
                order,
                Set.of())
            .damage();
    best.values()
        .removeIf(part -> part.allObjects().anyMatch(one -> damage.containsKey(one.key())));
    if (!best.isEmpty()) {
      notes.accept(
          "An earlier run finished %d of the %d parts, which are topped up."
              .formatted(best.size(), order.parts));
    }
    return IntStream.rangeClosed(1, order.parts)
        .mapToObj(part -> new Hours(part, order.parts))
        .map(hours -> best.getOrDefault(hours, FinishedPart.empty(cluster, hours, since)))
        .toList();
  }
}
