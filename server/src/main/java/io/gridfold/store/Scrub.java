package io.gridfold.store;

import io.gridfold.env.FileCheck;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pass over every byte of a store's segments, a step at a time. Each step first looks at the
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
  long step(Folder folder, @Nullable Checkpoint durable, List<Segment> segments, long bytes) {
    if (durable != null) {
      folder.checkManifest(durable.manifest());
    }
    segments.forEach(segment -> folder.checkSize(segment.file()));
    long checked = 0;
    Segment next;
    while ((next = next(segments)) != null && checked < bytes) {
      checked += turnTo(next, folder).check.advance(bytes - checked);
    }
    done = next == null;
    checkedBytes += checked;
    return checked;
  }

  /** The unfinished file, unless it has been merged away; else the one after it. */
  private @Nullable Segment next(List<Segment> segments) {
    long from = current == null ? 0 : current.number + (current.check.done() ? 1 : 0);
    return segments.stream()
        .filter(segment -> segment.file().number() >= from)
        .min(Comparator.comparingLong(segment -> segment.file().number()))
        .orElse(null);
  }

  private Turn turnTo(Segment segment, Folder folder) {
    if (current == null || current.number != segment.file().number()) {
      // A mapping outlives the file, from which a tile that has no peer can be written again.
      var _ = segment.run().bytes();
      current = new Turn(segment.file().number(), folder.check(segment.file()));
    }
    return current;
  }
}
