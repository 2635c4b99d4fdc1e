package io.gridfold.store;

import io.gridfold.env.FileCheck;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a tile's segments, round and round. Each turn first looks at the manifest and the files'
 * lengths, so a lost file is found however long a round takes. The disk job owns it.
 */
final class Scrubber {
  private final Folder folder;
  private @Nullable Turn current;

  private record Turn(Manifest.Entry file, FileCheck check) {}

  Scrubber(Folder folder) {
    this.folder = folder;
  }

  /** Checks about this many bytes, but no more than the rest of a round. Returns how many. */
  long scrub(byte[] manifest, List<Segment> segments, long bytes) {
    folder.checkManifest(manifest);
    segments.forEach(segment -> folder.checkSize(segment.file()));
    long checked = 0;
    while (checked < bytes) {
      Turn turn = next(segments);
      current = turn;
      if (turn == null) {
        break;
      }
      checked += turn.check.advance(bytes - checked);
    }
    return checked + manifest.length;
  }

  /** The unfinished check, unless its file has been merged away; else the next file's. */
  private @Nullable Turn next(List<Segment> segments) {
    Turn last = current;
    long from = last == null ? 0 : last.file().number() + (last.check.done() ? 1 : 0);
    return segments.stream()
        .map(Segment::file)
        .filter(file -> file.number() >= from)
        .min(Comparator.comparingLong(Manifest.Entry::number))
        .map(file ->
            last != null && file.equals(last.file()) ? last : new Turn(file, folder.check(file)))
        .orElse(null);
  }
}
