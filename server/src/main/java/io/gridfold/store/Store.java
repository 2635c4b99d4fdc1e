package io.gridfold.store;

import io.gridfold.cell.Part;
import io.gridfold.cell.Run;
import io.gridfold.cell.Tail;
import io.gridfold.env.DamagedFileException;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A tile's store. Callers add rows and leave requests. One background job folds in memory and
 * another works on the files, so that a long compaction never holds new rows in their tails.
 */
final class Store implements TileStore {
  private final NodeStores node;
  private final Contents contents;
  private final DiskWork files;
  private final Job folding;

  Store(
      NodeStores node,
      Folder folder,
      @Nullable Manifest manifest,
      List<Segment> segments,
      Consumer<DamagedFileException> onDamage) {
    this.node = node;
    contents = new Contents(node, manifest == null ? 0 : manifest.cut(), segments);
    files = new DiskWork(node, contents, folder, manifest, onDamage);
    folding = new Job(node.background, this::fold);
  }

  @Override
  public TileVersion add(long cut, List<Rows> rows) {
    try {
      return contents.add(cut, rows);
    } finally {
      Contents.Snapshot now = contents.snapshot();
      if (now.mark() != null || !now.version().closed().isEmpty()) {
        folding.run();
      }
    }
  }

  @Override
  public int batchRows() {
    return contents.batchRows;
  }

  @Override
  public TileVersion current() {
    return contents.version();
  }

  @Override
  public void foldTail() {
    if (node.mayFold(folding)) {
      contents.requestClose();
      folding.run();
    }
  }

  @Override
  public CompletableFuture<Checkpoint> checkpoint() {
    var result = new CompletableFuture<Checkpoint>();
    contents.requestMark(result);
    folding.run();
    return result;
  }

  @Override
  public @Nullable Checkpoint durable() {
    return files.durable();
  }

  @Override
  public void retain(Box box) {
    if (contents.retain(box)) {
      files.job.run();
    }
  }

  @Override
  public CompletableFuture<Void> scrub(Scrub scrub, long bytes) {
    return files.scrub(scrub, bytes);
  }

  @Override
  public Size size() {
    return contents.version().size();
  }

  @Override
  public CompletableFuture<Void> close() {
    return files.close();
  }

  /** One step of the folding job. It never merges rows from both sides of a mark. */
  private boolean fold() {
    Contents.Snapshot now = contents.snapshot();
    Contents.Mark mark = now.mark();
    List<? extends Part> marked = mark == null ? List.of() : mark.parts();
    boolean allowed = !files.isClosing() && node.mayFold(folding);
    if (mark != null && !mark.settled()) {
      // The last tail is folded first, so that it does not wait for the disk.
      List<Tail> last = now.version().closed().stream().filter(marked::contains).toList();
      if (allowed && last.size() == 1) {
        merge(last);
      }
      contents.settle(mark);
      files.job.run();
      return true;
    }
    if (!allowed) {
      return false;
    }
    List<Tail> tails = without(now.version().closed(), marked);
    List<Run> runs = node.policy.runsToMerge(without(now.version().runs(), marked));
    if (!runs.isEmpty() && node.withRoomFor(runs, folding, () -> merge(runs))) {
      return true;
    }
    if (!tails.isEmpty()) {
      merge(node.policy.tailsToFold(tails));
    }
    return !tails.isEmpty();
  }

  private void merge(List<? extends Part> parts) {
    Run run = node.merge(parts, contents.retained());
    if (run != null) {
      node.partials.enroll(run);
    }
    contents.folded(parts, run);
  }

  private static <T> List<T> without(List<T> parts, List<? extends Part> marked) {
    return Version.replaced(parts, marked, List.of());
  }
}
