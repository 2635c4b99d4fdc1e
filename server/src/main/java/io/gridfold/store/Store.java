package io.gridfold.store;

import io.gridfold.env.DamagedFileException;
import io.gridfold.reading.Box;
import io.gridfold.reading.Cuts;
import io.gridfold.reading.Rows;
import io.gridfold.reading.StoredRows;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A tile's store. Callers add rows and leave requests. One background job folds them into the hot
 * index and another works on the files, so that a long compaction never holds new rows up.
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
    folding = new Folding(node, contents, files, onDamage).job;
  }

  @Override
  public TileVersion add(long cut, List<Rows> rows) {
    return add(cut, true, rows);
  }

  @Override
  public void addSome(long cut, List<Rows> rows) {
    add(cut, false, rows);
  }

  @Override
  public void takeOver(StoredRows rows) {
    add(0, true, List.of(rows.rows()), rows.cuts());
  }

  private TileVersion add(long cut, boolean ends, List<Rows> rows) {
    return add(cut, ends, rows, Cuts.of(cut, rows.stream().mapToInt(Rows::size).sum()));
  }

  private TileVersion add(long cut, boolean ends, List<Rows> rows, Cuts cuts) {
    try {
      return contents.add(cut, ends, rows, cuts);
    } finally {
      Contents.Snapshot now = contents.snapshot();
      if ((now.mark() != null && !now.mark().settled())
          || now.version().unfoldedRows() >= node.settings.tailRows() / 4) {
        folding.run();
      }
    }
  }

  @Override
  public long spareBytes(long rows) {
    return contents.spareBytes(rows);
  }

  @Override
  public boolean hasSpilled() {
    return files.hasSpilled();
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
    folding.run();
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
    CompletableFuture<Void> closed = files.close();
    folding.run();
    return closed;
  }
}
