package io.gridfold.store;

import io.gridfold.cell.Run;
import io.gridfold.cell.RunSource;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.Mappable;
import io.gridfold.hot.TileSlab;
import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureFilter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A store's background work on its files, most urgent first: checkpoints, scrubbing, sorting,
 * trimming and compacting. Any thread may leave a request. Its job owns the plain fields.
 */
final class DiskWork {
  private record Scrubbing(Scrub scrub, long bytes, CompletableFuture<Void> ended) {}

  final Job job;
  final SlabUpkeep slabs;
  final DueHours hours;

  private final NodeStores node;
  private final Contents contents;
  private final Sealer sealer;
  private final Regrouping regrouping;
  private final Folder folder;
  private final Consumer<DamagedFileException> onDamage;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final Queue<Scrubbing> scrubs = new ConcurrentLinkedQueue<>();
  private volatile boolean closing;

  /** From the first request until the drop. */
  private volatile @Nullable Sorting sorting;

  private volatile Sorting.@Nullable Request toSort;

  /** The box for which no segment is worth trimming. */
  private Box trimmedTo = Box.ALL;

  /**
   * Set by a full disk or by damage. No merge then begins until a commit succeeds, or the node has
   * it {@link #retry}.
   */
  private volatile boolean stalled;

  /** The box for which it has tried to drop the segments that lie wholly outside. */
  private Box droppedTo = Box.ALL;

  DiskWork(
      NodeStores node,
      Contents contents,
      Folder folder,
      @Nullable Manifest manifest,
      Consumer<DamagedFileException> onDamage) {
    this.node = node;
    this.contents = contents;
    this.onDamage = onDamage;
    sealer = new Sealer(node, contents, folder, manifest);
    this.folder = folder;
    regrouping = new Regrouping(node, folder, sealer);
    hours = new DueHours(node, folder, regrouping);
    slabs = new SlabUpkeep(node, folder, sealer, regrouping);
    job = new Job(node.background, this::step);
  }

  @Nullable Checkpoint durable() {
    return sealer.durable();
  }

  boolean hasSpilled() {
    return sealer.hasSpilled();
  }

  CompletableFuture<Void> scrub(Scrub scrub, long bytes) {
    var ended = new CompletableFuture<Void>();
    scrubs.add(new Scrubbing(scrub, bytes, ended));
    job.run();
    return ended;
  }

  CompletableFuture<Boolean> sort(ErasureFilter filter, boolean hurry) {
    Sorting now = sorting;
    if (now == null) {
      now = new Sorting(filter, node, contents, folder, sealer, regrouping);
      contents.setErasing(filter);
      sorting = now;
    }
    var request = new Sorting.Request(now, hurry, new CompletableFuture<>());
    toSort = request;
    job.run();
    return request.sorted();
  }

  void dropSorted() {
    sorting = null;
    toSort = null;
    contents.dropDoomed();
  }

  CompletableFuture<Void> close() {
    closing = true;
    job.run();
    return closed;
  }

  void retry() {
    stalled = false;
    job.run();
  }

  private boolean step() {
    try {
      return DamagedFileException.whileMapped(this::takeMostUrgent);
    } catch (DiskFullException e) {
      stalled = true;
      node.retryLater(this);
    } catch (DamagedFileException e) {
      stalled = true;
      onDamage.accept(e);
    }
    regrouping.end();
    giveUpSorting();
    return true;
  }

  private void giveUpSorting() {
    if (toSort instanceof Sorting.Request request) {
      request.sorting().onFailure();
      request.sorted().complete(false);
    }
  }

  private boolean takeMostUrgent() {
    regrouping.finishEnding();
    Contents.Snapshot now = contents.snapshot();
    Contents.Mark mark = now.mark();
    if (mark != null) {
      return now.settled() instanceof Contents.Settled rows
          && node.withRoomToSeal(RunSource.weight(rows.side()), job, () -> seal(mark, rows));
    }
    if (closing) {
      hours.withdraw();
      regrouping.end();
      if (regrouping.isUnderWay()) {
        return false;
      }
      now.version().segments().forEach(segment -> node.filters.forget(segment.run()));
      folder.close();
      contents.close();
      closed.complete(null);
      scrubs.forEach(left -> left.ended.complete(null));
      giveUpSorting();
      return false;
    }
    Box kept = contents.retained();
    return scrubSome(now.version())
        || dropOutside(now.version(), kept)
        || (toSort instanceof Sorting.Request asked
            && !asked.sorted().isDone()
            && asked.sorting().step(asked, job))
        || (!hasSpilled()
            && (regrouping.isUnderWay()
                ? regrouping.step(job)
                : !stalled && tidy(contents.workable(), kept)));
  }

  /**
   * It gives room back and needs next to none, so each new box is tried even while stalled or
   * spilled.
   */
  private boolean dropOutside(Version version, Box kept) {
    if (kept.equals(stalled ? droppedTo : trimmedTo) || regrouping.isUnderWay()) {
      return false;
    }
    droppedTo = kept;
    var files = new ArrayList<Mappable>();
    version.segments().stream()
        .filter(segment -> !folder.isSpilled(segment) && !segment.run().bounds().overlaps(kept))
        .forEach(segment -> files.add(segment.run()));
    if (version.segments().head() instanceof HeadFile head
        && head.untilMillis() <= kept.fromMillis()) {
      files.add(head);
    }
    List<Mappable> spilled =
        version.segments().files.stream().filter(folder::isSpilled).map(TileFile::body).toList();
    List<TileSlab> ended =
        version.hot().slabs().stream()
            .filter(slab -> slab.finished() && !slab.rows().bounds().overlaps(kept))
            .map(TileSlab.At::slab)
            .filter(slab -> Collections.disjoint(slab.stored.files(), spilled))
            .toList();
    if ((files.isEmpty() && ended.isEmpty()) || sealer.durable() == null) {
      return false;
    }
    sealer.swap(files, ended, List.of());
    node.compactions.accept(1);
    stalled = false;
    return true;
  }

  private void seal(Contents.Mark mark, Contents.Settled rows) {
    if (closed.isDone()) {
      contents.clearMark();
      mark.result().completeExceptionally(new IllegalStateException("the store is closed"));
      return;
    }
    Checkpoint checkpoint;
    try {
      checkpoint = sealer.seal(mark, rows, contents.retained());
    } catch (DiskFullException | DamagedFileException e) {
      contents.clearMark();
      mark.result().completeExceptionally(e);
      throw e;
    }
    stalled = false;
    contents.clearSealedMark(rows);
    if (!mark.partway()
        && sorting instanceof Sorting asked
        && asked.filter.equals(mark.erasing())) {
      asked.begin();
    }
    mark.result().complete(checkpoint);
  }

  private boolean scrubSome(Version version) {
    if (!(scrubs.poll() instanceof Scrubbing asked)) {
      return false;
    }
    contents.locators.onScrub();
    folder.sweepAgain();
    try {
      node.scrubbedBytes.accept(
          asked.scrub.step(folder, sealer.durable(), version.segments().files, asked.bytes));
    } finally {
      asked.ended.complete(null);
    }
    return true;
  }

  private boolean tidy(Version version, Box kept) {
    var old = new OldHours(node, version);
    if (slabs.step(version.hot(), old, kept, job)) {
      return true;
    }
    List<Run> all = version.segments().stream().map(Segment::run).toList();
    List<Run> workable = all.stream().filter(node.policy::mayRewrite).toList();
    if (!kept.equals(trimmedTo)) {
      for (Run run : workable) {
        Box needed = expiresSoon(run, kept) ? kept.during(0, kept.untilMillis()) : kept;
        if (isWorthTrimming(run.rowsIn(needed), run.rows())) {
          return compact(List.of(run), kept);
        }
      }
      trimmedTo = kept;
    }
    if (node.policy
            .overlapping(version.segments(), version.tails().all())
            .anyMatch(runs -> regrouping.beginInTime(runs, kept))
        || contents.locators.tend(version.segments(), folder, node.filters)) {
      return true;
    }
    List<Run> runs = node.policy.segmentsToMerge(version.segments(), old::isForCompacting);
    if (!runs.isEmpty()) {
      return compact(runs, kept);
    }
    boolean growing = all.stream().anyMatch(run -> node.policy.waits(run, old::isForCompacting));
    for (Run run : workable) {
      // While later segments are turning old, one with room for them is rewritten with them.
      if (run.suitsShortWindows()
          && old.isForCompacting(run)
          && !(growing && 2 * run.weight() <= node.settings.segmentRows())) {
        return compact(List.of(run), kept);
      }
    }
    return hours.step(old, version.segments(), kept, job);
  }

  /**
   * Whether the horizon will have passed a regrouped segment within an hour. Trimming it meanwhile
   * would cost each replica up to three times what regrouping it did.
   */
  private boolean expiresSoon(Run run, Box kept) {
    long leftMillis = run.usualTimes().untilMillis() - kept.fromMillis();
    return run.hasPeriod() && leftMillis > 0 && leftMillis <= node.hourMillis();
  }

  /** Whether enough of a file lies outside the tile's box to pay for rewriting it. */
  static boolean isWorthTrimming(long rowsInside, long rows) {
    return 4 * rowsInside <= 3 * rows;
  }

  private boolean compact(List<Run> runs, Box kept) {
    return node.withRoomFor(RunSource.weight(runs), job, () -> sealer.compact(runs, kept));
  }
}
