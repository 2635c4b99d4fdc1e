package io.gridfold.store;

import io.gridfold.env.FileCheck;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pass over every byte of a store's files, a step at a time. Each step first looks at the
 * manifest and the files' lengths. The store's disk job owns it during a step, and the caller of
 * {@link TileStore#scrub} between steps.
 */
public final class Scrub {
  private record Turn(long number, FileCheck check) {}

  private @Nullable Turn current;
  private long checkedBytes;
  private boolean done;

  /** Whether it has found every file whole, those written since it began included. */
  public boolean isDone() {
    return done;
  }

  public long checkedBytes() {
    return checkedBytes;
  }

  /** Checks up to this many more bytes, and returns how many. */
  long step(Folder folder, @Nullable Checkpoint durable, List<TileFile> files, long bytes) {
    if (durable != null) {
      folder.checkManifest(durable.manifest());
    }
    files.forEach(one -> folder.checkSize(one.file()));
    long checked = 0;
    TileFile next;
    while ((next = next(files)) != null && checked < bytes) {
      checked += turnTo(next, folder).check.advance(bytes - checked);
    }
    done = next == null;
    checkedBytes += checked;
    return checked;
  }

  /** The unfinished file, unless it has been merged away; else the one after it. */
  private @Nullable TileFile next(List<TileFile> files) {
    long from = current == null ? 0 : current.number + (current.check.done() ? 1 : 0);
    return files.stream()
        .filter(one -> one.file().number() >= from)
        .min(Comparator.comparingLong(one -> one.file().number()))
        .orElse(null);
  }

  private Turn turnTo(TileFile one, Folder folder) {
    if (current == null || current.number != one.file().number()) {
      // A mapping outlives the file, from which a tile that has no peer can be written again.
      var _ = one.body().bytes(0, 0);
      current = new Turn(one.file().number(), folder.check(one.file()));
    }
    return current;
  }
}
