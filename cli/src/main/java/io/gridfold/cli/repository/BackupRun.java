package io.gridfold.cli.repository;

import io.gridfold.api.Service;
import io.gridfold.client.Download;
import io.gridfold.client.GridfoldException;
import io.gridfold.input.BackupReader;
import io.gridfold.input.BadInputException;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.Hours;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One backup into a repository. In each <b>round</b> the first part takes a fresh cut, and all
 * parts are brought up to it at once. A part that breaks off is tried again while the cut is held,
 * and otherwise in the next round, where the others only need topping up.
 */
public final class BackupRun {
  /** Opens {@code /v1/backup} with a query. */
  public interface Source {
    InputStream open(String query);
  }

  /**
   * How it ended.
   *
   * @param missing the older objects that the manifest needs, and that are gone or cut short
   */
  public record Outcome(Manifest manifest, long addedBytes, List<HourObject> missing) {}

  private static final int MOST_ROUNDS = 10;
  private static final int MOST_BREAKS = 3;
  private static final int MOST_REFUSALS = 120;
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private record Stream(InputStream in, BackupReader reader) {}

  private final Repository repository;
  private final Source source;
  private final String cluster;
  private final Consumer<String> notes;
  private final int number;
  private final Manifest base;
  private final AtomicLong rows = new AtomicLong();
  private final AtomicInteger streams = new AtomicInteger();
  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();

  public BackupRun(Repository repository, Source source, String cluster, Consumer<String> notes)
      throws IOException {
    this.repository = repository;
    this.source = source;
    this.cluster = cluster;
    this.notes = notes;
    number = repository.newestBackup() + 1;
    try {
      base = number == 1 ? Manifest.NONE : repository.manifest(number - 1);
    } catch (DamagedObjectException e) {
      throw new IOException(
          e.getMessage() + ". Delete it, and the next backup builds on the one before", e);
    }
  }

  /** The backup that this one builds on. */
  public Manifest base() {
    return base;
  }

  /** Any thread may ask. */
  public long fetchedRows() {
    return rows.get();
  }

  /**
   * If it is {@code full}, it fetches all that the cluster holds, and gives up the older objects
   * that are damaged.
   */
  public Outcome run(int parts, long keepMillis, boolean full) throws IOException {
    Map<String, Long> sizes = repository.objectSizes(number);
    Predicate<HourObject> isThere =
        object -> sizes.getOrDefault(object.key(), -1L) >= object.bytes();
    Service.Catalog present = presentCatalog();
    boolean follows =
        base.cluster().equals(cluster) && new Moment(base.cut(), base.writer()).leadsTo(present);
    long sinceCut = full || !follows ? Cuts.EVER : base.cut();
    if (number > 1 && !follows) {
      notes.accept(
          "The last backup is not of this cluster's history, so this one is full. The older readings stay.");
    }
    List<FinishedPart> finished = adopt(parts, sinceCut, present, isThere);
    Service.Catalog catalog = fetchAll(finished);
    Map<Integer, List<HourObject>> added =
        FinishedPart.join(finished.stream().map(FinishedPart::objects).toList());
    Manifest kept = full ? withoutDamage() : base;
    if (!follows) {
      Set<String> deleted = repository.restoredAndDeleted(cluster, catalog);
      kept =
          kept.with(
              kept.series().stream()
                  .filter(one -> one.isOf(cluster, catalog) || !deleted.contains(one.name()))
                  .toList());
    }
    Manifest manifest =
        kept.next(
            cluster, catalog, added, keepMillis, Instant.now().truncatedTo(ChronoUnit.SECONDS));
    repository.commit(number, manifest);
    Set<String> lost =
        base.objects().filter(isThere.negate()).map(HourObject::key).collect(Collectors.toSet());
    return new Outcome(
        manifest,
        added.values().stream().flatMap(List::stream).mapToLong(HourObject::bytes).sum(),
        manifest.objects().filter(object -> lost.contains(object.key())).toList());
  }

  private Service.Catalog presentCatalog() throws IOException {
    var least =
        new FinishedPart(
            cluster, new Hours(1, Hours.MOST_PARTS), Cuts.EVER, Cuts.EVER, 0, Map.of());
    Stream stream = Objects.requireNonNull(open(least, OptionalLong.empty()));
    stream.in.close();
    return stream.reader.catalog();
  }

  /** For after {@link #run}. */
  public void cleanUp() throws IOException {
    repository.cleanUp(number);
  }

  /** Sound objects always stay, since nothing shows that the cluster still has their readings. */
  private Manifest withoutDamage() throws IOException {
    List<HourObject> objects = base.objects().toList();
    var reader = new ObjectReader(repository, objects);
    var damaged = new HashSet<HourObject>();
    for (HourObject object : objects) {
      try {
        reader.next(_ -> {});
      } catch (DamagedObjectException e) {
        damaged.add(object);
        notes.accept(e.getMessage() + ". This backup has only what the cluster still holds of it.");
      }
    }
    return base.without((_, object) -> damaged.contains(object));
  }

  /** Each part as far as an earlier run has brought it. */
  private List<FinishedPart> adopt(
      int parts, long sinceCut, Service.Catalog present, Predicate<HourObject> isThere)
      throws IOException {
    var best = new ArrayList<FinishedPart>();
    for (int part = 1; part <= parts; part++) {
      best.add(new FinishedPart(cluster, new Hours(part, parts), sinceCut, sinceCut, 0, Map.of()));
    }
    for (FinishedPart left : repository.finishedParts(number)) {
      if (left.cluster().equals(cluster)
          && left.sinceCut() == sinceCut
          && left.writer() == present.writerOf(left.cut())
          && left.hours().parts() == parts
          && left.cut() > best.get(left.hours().part() - 1).cut()
          && left.objects().values().stream().flatMap(List::stream).allMatch(isThere)) {
        best.set(left.hours().part() - 1, left);
      }
    }
    long adopted = best.stream().filter(part -> part.cut() > sinceCut).count();
    if (adopted > 0) {
      notes.accept(
          "An earlier run finished %d of the %d parts, which are topped up."
              .formatted(adopted, parts));
    }
    return best;
  }

  /** Replaces each part with one at the cut whose catalog it returns. */
  private Service.Catalog fetchAll(List<FinishedPart> parts) throws IOException {
    for (int round = 0; round < MOST_ROUNDS; round++) {
      Stream first = Objects.requireNonNull(open(parts.getFirst(), OptionalLong.empty()));
      long cut = first.reader.catalog().cut();
      var tasks =
          parts.stream()
              .map(part ->
                  Tasks.start(
                      () -> topUpOrFail(part, cut, part.hours().part() == 1 ? first : null)))
              .toList();
      for (int i = 0; i < tasks.size(); i++) {
        parts.set(i, Tasks.resultOf(tasks.get(i)));
      }
      if (failure.get() instanceof Exception cause) {
        throw new IOException(cause.getMessage(), cause);
      }
      if (parts.stream().allMatch(part -> part.cut() == cut)) {
        return first.reader.catalog();
      }
    }
    throw new IOException("the cluster broke off the backup in each of " + MOST_ROUNDS + " rounds");
  }

  /** The first failure ends the other parts too. */
  private FinishedPart topUpOrFail(FinishedPart part, long cut, @Nullable Stream opened) {
    try {
      return topUp(part, cut, opened);
    } catch (IOException | RuntimeException e) {
      failure.compareAndSet(null, e);
      return part;
    }
  }

  /** Gives the part as it was if it cannot be finished at this cut. */
  private FinishedPart topUp(FinishedPart part, long cut, @Nullable Stream opened)
      throws IOException {
    for (int breaks = 0; breaks < MOST_BREAKS; breaks++) {
      Stream stream = opened != null && breaks == 0 ? opened : open(part, OptionalLong.of(cut));
      if (stream == null) {
        break;
      }
      try {
        FinishedPart finished = part.toppedUp(stream.reader.catalog(), save(stream));
        if (!finished.objects().isEmpty()) {
          repository.note(number, finished);
        }
        return finished;
      } catch (Download.BrokenException | BadInputException e) {
        notes.accept("part " + part.hours() + " starts again: " + e.getMessage());
      }
    }
    return part;
  }

  private Map<Integer, List<HourObject>> save(Stream stream) throws IOException {
    streams.incrementAndGet();
    try (var _ = stream.in;
        var writer = new PartWriter(repository.store, number, stream.reader.catalog().ids())) {
      for (var page = stream.reader.next(); page.isPresent(); page = stream.reader.next()) {
        if (failure.get() != null) {
          throw new IOException("another part has failed");
        }
        writer.add(page.get());
        rows.addAndGet(page.get().rows().size());
      }
      return writer.finish();
    } finally {
      streams.decrementAndGet();
    }
  }

  /** Null if the cut is no longer held. While other parts fill the nodes, it waits for them. */
  private @Nullable Stream open(FinishedPart part, OptionalLong cut) throws IOException {
    String query =
        "part="
            + part.hours()
            + (part.cut() == Cuts.EVER ? "" : "&since=" + part.cut())
            + (cut.isEmpty() ? "" : "&cut=" + cut.getAsLong());
    for (int refusals = 0; ; refusals = streams.get() > 0 ? 1 : refusals + 1) {
      try {
        InputStream in = new BufferedInputStream(source.open(query));
        return new Stream(in, BackupReader.ofPart(in));
      } catch (GridfoldException | Download.BrokenException e) {
        if (e instanceof GridfoldException refusal && refusal.status() == 409 && cut.isPresent()) {
          return null;
        }
        if (refusals == MOST_REFUSALS
            || failure.get() != null
            || (e instanceof GridfoldException refusal && !refusal.isTransient())) {
          throw e;
        }
        if (refusals % 10 == 0) {
          notes.accept("retrying: " + e.getMessage());
        }
      }
      LockSupport.parkNanos(PAUSE.toNanos());
    }
  }
}
