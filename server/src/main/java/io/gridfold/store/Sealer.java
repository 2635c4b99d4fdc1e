package io.gridfold.store;

import io.gridfold.cell.Part;
import io.gridfold.cell.Run;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DiskFullException;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns parts into segments under a new manifest, leaving out the rows outside a box. The store's
 * disk job owns it, and is the only one to change the segments and the folder.
 */
final class Sealer {
  private final NodeStores node;
  private final Contents contents;
  private final Folder folder;
  private volatile @Nullable Checkpoint durable;
  private volatile boolean spilled;

  Sealer(NodeStores node, Contents contents, Folder folder, @Nullable Manifest manifest) {
    this.node = node;
    this.contents = contents;
    this.folder = folder;
    durable = manifest == null ? null : describe(manifest, contents.version().segments());
  }

  /** Any thread may ask. */
  @Nullable Checkpoint durable() {
    return durable;
  }

  /** Whether it has segments with rows that are newer than the manifest. Any thread may ask. */
  boolean hasSpilled() {
    return spilled;
  }

  /**
   * Moves the marked rows into segments, under a manifest at the mark's cut unless it is partway.
   */
  Checkpoint seal(Contents.Mark mark, Box kept) {
    if (mark.partway()) {
      replace(mark.parts(), within(mark.parts(), kept), List.of(), kept, _ -> folder.keepUnnamed());
    } else {
      commit(mark.cut(), mark.parts(), kept);
    }
    spilled = mark.partway();
    node.seals.accept(mark.parts().isEmpty() ? 0 : 1);
    return Objects.requireNonNullElseGet(
        durable, () -> describe(new Manifest(0, List.of()), List.of()));
  }

  /** Replaces some segments by one, or by none, at the same cut. */
  void compact(List<Run> runs, Box kept) {
    Checkpoint last = durable;
    if (last != null) {
      commit(last.cut(), runs, kept);
      node.compactions.accept(1);
    }
  }

  /** Replaces some segments by others that have been written, at the same cut. */
  void swap(List<Run> runs, List<Segment> written) {
    written.forEach(segment -> node.totalsCache.enroll(segment.run()));
    commit(Objects.requireNonNull(durable).cut(), runs, List.of(), written, Box.ALL);
  }

  private void commit(long cut, List<? extends Part> parts, Box kept) {
    commit(cut, parts, within(parts, kept), List.of(), kept);
  }

  private static List<? extends Part> within(List<? extends Part> parts, Box kept) {
    return parts.stream().filter(part -> part.bounds().overlaps(kept)).toList();
  }

  private void commit(
      long cut,
      List<? extends Part> parts,
      List<? extends Part> wanted,
      List<Segment> written,
      Box kept) {
    List<Segment> segments =
        replace(parts, wanted, written, kept, all -> folder.commit(manifest(cut, all)));
    durable = describe(manifest(cut, segments), segments);
  }

  /** Drops segments of the last checkpoint, at the same cut. It may have spilled since. */
  void drop(List<Run> runs) {
    if (durable instanceof Checkpoint last) {
      List<Segment> named =
          contents.version().segments().stream()
              .filter(segment -> !folder.isSpilled(segment) && !runs.contains(segment.run()))
              .toList();
      Manifest manifest = manifest(last.cut(), named);
      replace(runs, List.of(), List.of(), Box.ALL, _ -> folder.commit(manifest));
      durable = describe(manifest, named);
      node.compactions.accept(1);
    }
  }

  /**
   * Replaces parts by segments that have been written, and by new ones of the wanted parts. The
   * version takes the segments once {@code keep} has, and they are returned.
   */
  private List<Segment> replace(
      List<? extends Part> parts,
      List<? extends Part> wanted,
      List<Segment> written,
      Box kept,
      Consumer<List<Segment>> keep) {
    List<Segment> before = contents.version().segments();
    var segments = new ArrayList<>(before);
    segments.removeIf(segment -> parts.contains(segment.run()));
    segments.addAll(written);
    int unchanged = segments.size();
    try {
      for (var group : node.policy.groupsToSeal(wanted)) {
        if (node.mergeInto(folder, group, kept) instanceof Segment segment) {
          segments.add(segment);
          node.totalsCache.enroll(segment.run());
        }
      }
      keep.accept(segments);
    } catch (DiskFullException | DamagedFileException e) {
      folder.abandon();
      throw e;
    }
    contents.sealed(parts, List.copyOf(segments));
    before.stream().map(Segment::run).filter(parts::contains).forEach(node.filters::forget);
    segments.stream().skip(unchanged).map(Segment::run).forEach(node.filters::admit);
    return segments;
  }

  private static Manifest manifest(long cut, List<Segment> segments) {
    return new Manifest(cut, segments.stream().map(Segment::file).toList());
  }

  private static Checkpoint describe(Manifest manifest, List<Segment> segments) {
    List<Checkpoint.File> files =
        segments.stream()
            .map(segment ->
                new Checkpoint.File(segment.file().name(), segment.file().bytes(), segment.run()))
            .toList();
    return new Checkpoint(manifest.cut(), manifest.encode(), files, new Segments(segments)::hold);
  }
}
