package io.gridfold.store;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks a tile's manifest and then each segment, round and round. The disk job owns it. */
final class Scrubber {
  private final Folder folder;
  private @Nullable FileCheck current;

  Scrubber(Folder folder) {
    this.folder = folder;
  }

  /** Checks about this many bytes, but no more than the rest of a round. Returns how many. */
  long scrub(byte[] manifest, List<Segment> segments, long bytes) {
    long checked = 0;
    while (checked < bytes) {
      FileCheck check = next(segments);
      current = check;
      if (check == null) {
        folder.checkManifest(manifest);
        return checked + manifest.length;
      }
      checked += check.advance(bytes - checked);
    }
    return checked;
  }

  /** The unfinished check, unless its file has been merged away; else the next file's. */
  private @Nullable FileCheck next(List<Segment> segments) {
    FileCheck last = current;
    long from = last == null ? 0 : last.file().number() + (last.done() ? 1 : 0);
    return segments.stream()
        .map(Segment::file)
        .filter(file -> file.number() >= from)
        .min(Comparator.comparingLong(Manifest.Entry::number))
        .map(file -> last != null && file.equals(last.file()) ? last : folder.check(file))
        .orElse(null);
  }
}
