package io.gridfold.store;

import io.gridfold.cell.Part;
import io.gridfold.cell.Run;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DiskFullException;
import io.gridfold.reading.Box;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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

  /** Moves the marked rows into segments, under a manifest at the mark's cut. */
  Checkpoint seal(Contents.Mark mark, Box kept) {
    Checkpoint checkpoint = commit(mark.cut(), mark.parts(), kept);
    node.seals.accept(mark.parts().isEmpty() ? 0 : 1);
    return checkpoint;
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

  private Checkpoint commit(long cut, List<? extends Part> parts, Box kept) {
    var wanted = parts.stream().filter(part -> part.bounds().overlaps(kept)).toList();
    return commit(cut, parts, wanted, List.of(), kept);
  }

  private Checkpoint commit(
      long cut,
      List<? extends Part> parts,
      List<? extends Part> wanted,
      List<Segment> written,
      Box kept) {
    List<Segment> before = contents.version().segments();
    var segments = new ArrayList<>(before);
    segments.removeIf(segment -> parts.contains(segment.run()));
    segments.addAll(written);
    int unchanged = segments.size();
    Manifest manifest;
    try {

      for (var group : node.policy.groupsToSeal(wanted)) {
        if (node.mergeInto(folder, group, kept) instanceof Segment segment) {
          segments.add(segment);
          node.totalsCache.enroll(segment.run());
        }
      }
      manifest = new Manifest(cut, segments.stream().map(Segment::file).toList());
      folder.commit(manifest);
    } catch (DiskFullException | DamagedFileException e) {
      folder.abandon();
      throw e;
    }
    contents.sealed(parts, List.copyOf(segments));
    before.stream().map(Segment::run).filter(parts::contains).forEach(node.filters::forget);
    segments.stream().skip(unchanged).map(Segment::run).forEach(node.filters::admit);
    Checkpoint checkpoint = describe(manifest, segments);
    durable = checkpoint;
    return checkpoint;
  }

  private static Checkpoint describe(Manifest manifest, List<Segment> segments) {
    List<Checkpoint.File> files =
        segments.stream()
            .map(segment ->
                new Checkpoint.File(segment.file().name(), segment.file().bytes(), segment.run()))
            .toList();
    return new Checkpoint(manifest.cut(), manifest.encode(), files);
  }
}
