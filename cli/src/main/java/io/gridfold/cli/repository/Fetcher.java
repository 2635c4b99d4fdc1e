package io.gridfold.cli.repository;

import io.gridfold.api.Export;
import io.gridfold.api.Service;
import io.gridfold.client.Download;
import io.gridfold.client.GridfoldException;
import io.gridfold.input.export.BackupReader;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.Hours;
import io.gridfold.reading.StoredRows;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Brings the parts of one backup from the cluster into objects. In each <b>round</b> the first part
 * takes a fresh cut, and all parts are brought up to it at once. One that finds the cut no longer
 * held takes a later one, and one that keeps breaking off waits for the next round, where the
 * others only need topping up.
 */
final class Fetcher {
  /** One dataset's readings of one hour. */
  record Place(String dataset, long hour) {}

  /** The repository did not take what was fetched. */
  static final class StoreException extends IOException {
    StoreException(IOException cause) {
      super(cause.getMessage(), cause);
    }
  }

  private static final int MOST_ROUNDS = 10;
  private static final int MOST_BREAKS = 3;
  private static final int MOST_REFUSALS = 120;
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private record Opened(InputStream in, BackupReader reader) {}

  private final Repository repository;
  private final BackupRun.Source source;
  private final String cluster;
  private final int number;
  private final Consumer<String> notes;
  private final AtomicLong rows = new AtomicLong();
  private final AtomicInteger streams = new AtomicInteger();
  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();

  /** The latest that any stream has had. Guarded by this. */
  private Service.@Nullable Catalog latest;

  Fetcher(
      Repository repository,
      BackupRun.Source source,
      String cluster,
      int number,
      Consumer<String> notes) {
    this.repository = repository;
    this.source = source;
    this.cluster = cluster;
    this.number = number;
    this.notes = notes;
  }

  /** Any thread may ask. */
  long fetchedRows() {
    return rows.get();
  }

  /** Asks the cluster. Every later stream is of the same history, or fails. */
  ClusterState look() throws IOException {
    Opened stream =
        openFresh(FinishedPart.empty(cluster, new Hours(1, Hours.MOST_PARTS), Moment.EVER));
    stream.in.close();
    return latest();
  }

  /** The cluster at the latest cut that was fetched. */
  synchronized ClusterState latest() {
    return new ClusterState(cluster, Objects.requireNonNull(latest));
  }

  /** Comes before the first object is written. */
  void begin() throws StoreException {
    try {
      repository.noteRunBegun(number);
    } catch (IOException e) {
      throw new StoreException(e);
    }
  }

  /** All that the cluster holds in some places. */
  List<FinishedPart> fetchAgain(Set<Place> places) throws IOException {
    var parts = new ArrayList<FinishedPart>();
    for (int part :
        places.stream()
            .map(place -> Math.floorMod(place.hour, Hours.MOST_PARTS))
            .distinct()
            .toList()) {
      var hours = new Hours(part + 1, Hours.MOST_PARTS);
      parts.add(
          finish(
              new FinishedPart(cluster, hours, true, Moment.EVER, Moment.EVER, Map.of(), Map.of()),
              page -> within(places, page)));
    }
    return parts;
  }

  private static Export.Page within(Set<Place> places, Export.Page page) {
    long[] millis = page.rows().timeMillis();
    return new Export.Page(
        page.dataset(),
        StoredRows.of(page.rows(), 0)
            .keep(row -> places.contains(new Place(page.dataset(), Hours.hourOf(millis[row]))))
            .rows());
  }

  /** Gives parts that together reach from where these began up to the {@link #latest} cut. */
  List<FinishedPart> fetchAll(List<FinishedPart> begun) throws IOException {
    var parts = new ArrayList<>(begun);
    for (int round = 0; round < MOST_ROUNDS; round++) {
      Opened first = openFresh(parts.getFirst());
      Moment aim = Moment.of(first.reader.catalog());
      var tasks =
          parts.stream()
              .map(part ->
                  Tasks.start(
                      () -> topUpOrFail(part, aim.cut(), part.hours().part() == 1 ? first : null)))
              .toList();
      for (int i = 0; i < tasks.size(); i++) {
        parts.set(i, Tasks.resultOf(tasks.get(i)));
      }
      if (failure.get() instanceof Exception cause) {
        throw cause instanceof IOException known
            ? known
            : new IOException(cause.getMessage(), cause);
      }
      if (parts.stream().allMatch(part -> part.upTo().equals(latest().moment))) {
        return parts;
      }
      if (round > 0 && parts.stream().allMatch(part -> part.upTo().cut() >= aim.cut())) {
        // The parts are moments apart, and one stream needs no cut to be held for another.
        parts.add(finish(FinishedPart.empty(cluster, new Hours(1, 1), aim), page -> page));
        return parts;
      }
    }
    throw brokenOff();
  }

  /** Brings one part up to a fresh cut. */
  private FinishedPart finish(FinishedPart part, UnaryOperator<Export.Page> filter)
      throws IOException {
    for (int round = 0; round < MOST_ROUNDS; round++) {
      if (save(part, openFresh(part), filter) instanceof FinishedPart finished) {
        return finished;
      }
    }
    throw brokenOff();
  }

  private static IOException brokenOff() {
    return new IOException(
        "the cluster broke off the backup in each of " + MOST_ROUNDS + " rounds");
  }

  /** Gives the part as it was if it cannot be finished. The first failure ends the others too. */
  private FinishedPart topUpOrFail(FinishedPart part, long cut, @Nullable Opened opened) {
    try {
      for (int breaks = 0; breaks < MOST_BREAKS; breaks++) {
        Opened stream = opened != null && breaks == 0 ? opened : open(part, OptionalLong.of(cut));
        if (save(part, stream, page -> page) instanceof FinishedPart finished) {
          return finished;
        }
      }
    } catch (IOException | RuntimeException e) {
      failure.compareAndSet(null, e);
    }
    return part;
  }

  /** Null if the stream breaks off. */
  private @Nullable FinishedPart save(
      FinishedPart part, Opened stream, UnaryOperator<Export.Page> filter) throws IOException {
    var state = new ClusterState(cluster, stream.reader.catalog());
    streams.incrementAndGet();
    try (var _ = stream.in;
        var writer = new PartWriter(repository.store, number, state)) {
      for (var page = stream.reader.next(); page.isPresent(); page = stream.reader.next()) {
        if (failure.get() != null) {
          throw new CancellationException("another part has failed");
        }
        Export.Page wanted = filter.apply(page.get());
        writer.add(wanted);
        rows.addAndGet(wanted.rows().size());
      }
      FinishedPart finished = part.toppedUp(state, writer.finish());
      if (!finished.objects().isEmpty()) {
        repository.note(number, finished);
      }
      return finished;
    } catch (Download.BrokenException | BadInputException e) {
      notes.accept("part " + part.hours() + " starts again: " + e.getMessage());
      return null;
    } catch (IOException e) {
      throw new StoreException(e);
    } finally {
      streams.decrementAndGet();
    }
  }

  private Opened openFresh(FinishedPart part) throws IOException {
    return open(part, OptionalLong.empty());
  }

  /** At a fresh cut if that one is no longer held. While other parts fill the nodes, it waits. */
  private Opened open(FinishedPart part, OptionalLong cut) throws IOException {
    String query =
        "part="
            + part.hours()
            + (part.upTo().equals(Moment.EVER) ? "" : "&since=" + part.upTo().cut())
            + (cut.isEmpty() ? "" : "&cut=" + cut.getAsLong());
    for (int refusals = 0; ; refusals = streams.get() > 0 ? 1 : refusals + 1) {
      try {
        long leastCut = cut.orElseGet(this::latestCut);
        InputStream in = new BufferedInputStream(source.open(query));
        var stream = new Opened(in, BackupReader.ofPart(in));
        if (stream.reader.catalog().cut() < leastCut || !admit(stream.reader.catalog())) {
          in.close();
          throw new IOException("the cluster went back to older folders during the backup");
        }
        return stream;
      } catch (GridfoldException | Download.BrokenException e) {
        if (e instanceof GridfoldException refusal && refusal.status() == 409 && cut.isPresent()) {
          return openFresh(part);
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

  private synchronized long latestCut() {
    return latest == null ? Cuts.EVER : latest.cut();
  }

  /** Whether a stream is of the same history as all the others. */
  private synchronized boolean admit(Service.Catalog catalog) {
    if (latest == null || Moment.of(latest).leadsTo(catalog)) {
      latest = catalog;
      return true;
    }
    return Moment.of(catalog).leadsTo(latest);
  }
}
