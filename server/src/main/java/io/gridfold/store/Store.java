package io.gridfold.store;

import io.gridfold.cell.Filter;
import io.gridfold.cell.Run;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DiskFullException;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A tile's store. Callers only leave requests; one background job at a time takes the most urgent
 * step, and queues itself again until none is left. The job owns the plain fields.
 */
final class Store implements TileStore {
  private final NodeStores node;
  private final Contents contents;
  private final Upkeep upkeep;
  private final Scrubber scrubber;
  private final Consumer<DamagedFileException> onDamage;
  private final Runnable wake = this::wake;
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final AtomicReference<Box> retained = new AtomicReference<>(Box.ALL);
  private final AtomicLong scrubBytes = new AtomicLong();

  /** Calls for the job that it has not yet answered. It is queued or running unless this is 0. */
  private final AtomicInteger wakes = new AtomicInteger();

  private volatile boolean closing;

  /** The box for which no segment is worth trimming. */
  private Box trimmedTo = Box.ALL;

  /** Set by a full disk or by damage. Segments are then left alone until the next checkpoint. */
  private boolean stalled;

  Store(
      NodeStores node,
      Folder folder,
      @Nullable Manifest manifest,
      List<Segment> segments,
      Consumer<DamagedFileException> onDamage) {
    this.node = node;
    this.onDamage = onDamage;
    contents = new Contents(node, manifest == null ? 0 : manifest.cut(), segments);
    upkeep = new Upkeep(node, contents, folder, manifest);
    scrubber = new Scrubber(folder);
  }

  @Override
  public TileVersion add(long cut, List<Rows> rows) {
    try {
      return contents.add(cut, rows);
    } finally {
      Contents.Snapshot now = contents.snapshot();
      if (now.mark() != null || !now.version().closed().isEmpty()) {
        wake();
      }
    }
  }

  @Override
  public TileVersion current() {
    return contents.version();
  }

  @Override
  public void foldTail() {
    if (node.folding.pass(wake)) {
      contents.requestClose();
      wake();
    }
  }

  @Override
  public CompletableFuture<Checkpoint> checkpoint() {
    var result = new CompletableFuture<Checkpoint>();
    contents.requestMark(result);
    wake();
    return result;
  }

  @Override
  public @Nullable Checkpoint durable() {
    return upkeep.durable();
  }

  @Override
  public void retain(Box box) {
    Box before = retained.getAndAccumulate(box, Box::intersect);
    if (!before.intersect(box).equals(before)) {
      wake();
    }
  }

  @Override
  public void scrub(long bytes) {
    scrubBytes.accumulateAndGet(bytes, Math::max);
    wake();
  }

  @Override
  public Size size() {
    return contents.version().size();
  }

  @Override
  public CompletableFuture<Void> close() {
    closing = true;
    wake();
    return closed;
  }

  private void wake() {
    if (wakes.getAndIncrement() == 0) {
      node.background.execute(this::work);
    }
  }

  private void work() {
    int answered = wakes.get();
    boolean more = true;
    try {
      more = step();
    } catch (DiskFullException e) {
      stalled = true;
    } catch (DamagedFileException e) {
      stalled = true;
      onDamage.accept(e);
    }
    if (more || wakes.addAndGet(-answered) > 0) {
      node.background.execute(this::work);
    }
  }

  /** Returns whether there was anything to do. */
  private boolean step() {
    Contents.Snapshot now = contents.snapshot();
    if (now.mark() != null) {
      seal(now.mark());
      return true;
    }
    if (closing) {
      now.version().segments().forEach(segment -> node.filters.forget(segment.run()));
      closed.complete(null);
      return false;
    }
    return fold(now.version()) || scrubSome(now.version()) || (!stalled && tidy(now.version()));
  }

  private void seal(Contents.Mark mark) {
    if (closed.isDone()) {
      contents.clearMark();
      mark.result().completeExceptionally(new IllegalStateException("the store is closed"));
      return;
    }
    Checkpoint checkpoint;
    try {
      checkpoint = upkeep.seal(mark, retained());
    } catch (DiskFullException | DamagedFileException e) {
      contents.clearMark();
      mark.result().completeExceptionally(e);
      throw e;
    }
    stalled = false;
    contents.clearMark();
    mark.result().complete(checkpoint);
  }

  private boolean fold(Version version) {
    List<Run> runs = node.policy.runsToMerge(version.runs());
    if ((runs.isEmpty() && version.closed().isEmpty()) || !node.folding.pass(wake)) {
      return false;
    }
    upkeep.fold(
        runs.isEmpty() ? node.policy.groups(version.closed()).getFirst() : runs, retained());
    return true;
  }

  private boolean scrubSome(Version version) {
    long bytes = scrubBytes.getAndSet(0);
    Checkpoint durable = upkeep.durable();
    if (bytes <= 0 || durable == null) {
      return false;
    }
    node.scrubbedBytes.accept(scrubber.scrub(durable.manifest(), version.segments(), bytes));
    return true;
  }

  /** Trims, filters or merges segments. */
  private boolean tidy(Version version) {
    Box kept = retained();
    List<Run> all = version.segments().stream().map(Segment::run).toList();
    if (!kept.equals(trimmedTo)) {
      List<Run> outside = all.stream().filter(run -> !run.bounds().overlaps(kept)).toList();
      if (!outside.isEmpty()) {
        upkeep.compact(outside, kept);
        return true;
      }
      for (Run run : all) {
        if (Upkeep.worthTrimming(run, kept)) {
          return alone(() -> upkeep.compact(List.of(run), kept));
        }
      }
      trimmedTo = kept;
    }
    for (Run run : all) {
      if (run.wantsFilter() && node.filters.fits(run)) {
        return alone(() -> {
          run.setFilter(Filter.of(run));
          node.filters.admit(run);
        });
      }
    }
    List<Run> runs = node.policy.segmentsToMerge(version.segments());
    return !runs.isEmpty() && alone(() -> upkeep.compact(runs, kept));
  }

  private boolean alone(Runnable task) {
    if (!node.compacting.enter(wake)) {
      return false;
    }
    try {
      task.run();
    } finally {
      node.compacting.open();
    }
    return true;
  }

  private Box retained() {
    return Objects.requireNonNull(retained.get());
  }
}
