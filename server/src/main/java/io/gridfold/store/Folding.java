package io.gridfold.store;

import io.gridfold.env.DamagedFileException;
import io.gridfold.hot.HotIndex;
import io.gridfold.reading.Box;
import java.util.function.Consumer;

/**
 * A store's work in memory: it gives new rows to the hot index and the kept pieces, and lets the
 * index tend itself. Any thread may leave a request. Its job owns the index.
 */
final class Folding {
  final Job job;

  private final NodeStores node;
  private final Contents contents;
  private final DiskWork files;
  private final Consumer<DamagedFileException> onDamage;
  private final HotIndex index;

  Folding(
      NodeStores node, Contents contents, DiskWork files, Consumer<DamagedFileException> onDamage) {
    this.node = node;
    this.contents = contents;
    this.files = files;
    this.onDamage = onDamage;
    job = new Job(node.folding, this::step);
    index = new HotIndex(node.settings.hotShape(), node.hotMemory, job);
  }

  /** A checkpoint's rows are folded even while folding is paused, since their tails then go. */
  private boolean step() {
    Contents.Snapshot now = contents.snapshot();
    Contents.Mark unsettled =
        now.mark() instanceof Contents.Mark mark && !mark.settled() ? mark : null;
    boolean more = false;
    if (files.isClosing()) {
      index.end();
      now.version().pieces().close();
      contents.folded(null, now.version().unfoldedRows());
    } else if (unsettled != null || node.mayFold(job)) {
      more = fold(now.version());
    }
    if (unsettled != null) {
      if (!files.isClosing() && contents.retained().untilMillis() < Box.FOREVER) {
        index.onTileEnd(contents.retained().untilMillis());
        contents.folded(index.version(), 0);
      }
      contents.settle(unsettled);
      files.job.run();
    }
    return more;
  }

  /** Says whether the index has more to do. */
  private boolean fold(Version version) {
    version.forEachUnfolded((tail, first) -> {
      index.add(tail.contents(), first, tail.rows());
      contents.folded(index.version(), tail.rows() - first);
    });
    version.pieces().keepUp(version);
    TileStore.Size size = version.size();
    try (var _ = version.hold()) {
      if (!index.step(version, size.rows() - size.sealedRows())) {
        return false;
      }
    } catch (DamagedFileException damage) {
      index.end();
      onDamage.accept(damage);
    } catch (OutdatedException _) {
      // This step stood still for seconds. The next takes the newest version.
    }
    contents.folded(index.version(), 0);
    return true;
  }
}
