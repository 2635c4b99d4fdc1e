package io.gridfold.store;

import io.gridfold.cell.Part;
import io.gridfold.cell.Run;
import io.gridfold.cell.RunBuilder;
import io.gridfold.cell.Search;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DiskFullException;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The steps that rearrange a tile's rows: folding, sealing and compacting. The store's background
 * job takes one at a time, and is the only one to change the runs, the segments and the folder.
 * Each step leaves out the rows that lie outside the box that it is given.
 */
final class Upkeep {
  private final NodeStores node;
  private final Contents contents;
  private final Folder folder;
  private volatile @Nullable Checkpoint durable;

  Upkeep(NodeStores node, Contents contents, Folder folder, @Nullable Manifest manifest) {
    this.node = node;
    this.contents = contents;
    this.folder = folder;
    durable = manifest == null ? null : describe(manifest, contents.version().segments());
  }

  @Nullable Checkpoint durable() {
    return durable;
  }

  /** Merges parts in memory into one run. */
  void fold(List<? extends Part> parts, Box kept) {
    Run run = merge(parts, kept, false);
    contents.rearrange(
        contents.version().segments(), parts, run == null ? List.of() : List.of(run));
  }

  /** Moves the marked rows into segments, under a manifest at the mark's cut. */
  Checkpoint seal(Contents.Mark mark, Box kept) {
    Version version = contents.version();
    var parts = new ArrayList<Part>(version.runs());
    version.closed().stream().filter(mark.tails()::contains).forEach(parts::add);
    Checkpoint checkpoint = commit(mark.cut(), parts, kept);
    node.seals.accept(parts.isEmpty() ? 0 : 1);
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

  /** Whether enough of a segment lies outside a box to pay for rewriting it. */
  static boolean worthTrimming(Run run, Box kept) {
    var inside = new Totals(1);
    run.aggregate(new Search(kept, Buckets.of(kept), inside, null));
    return 4 * inside.count(0) <= 3L * run.rows();
  }

  private Checkpoint commit(long cut, List<? extends Part> parts, Box kept) {
    List<Segment> before = contents.version().segments();
    var segments = new ArrayList<>(before);
    segments.removeIf(segment -> parts.contains(segment.run()));
    int unchanged = segments.size();
    Manifest manifest;
    try {
      List<? extends Part> wanted = parts.stream().filter(p -> p.bounds().overlaps(kept)).toList();
      for (var group : node.policy.groups(wanted)) {
        Run run = merge(group, kept, true);
        if (run != null) {
          segments.add(folder.write(run));
          node.partials.enroll(segments.getLast().run());
        }
      }
      manifest = new Manifest(cut, segments.stream().map(Segment::file).toList());
      folder.commit(manifest);
    } catch (DiskFullException | DamagedFileException e) {
      folder.abandon();
      throw e;
    }
    contents.rearrange(List.copyOf(segments), parts, List.of());
    before.stream().map(Segment::run).filter(parts::contains).forEach(node.filters::forget);
    segments.stream().skip(unchanged).map(Segment::run).forEach(node.filters::admit);
    Checkpoint checkpoint = describe(manifest, segments);
    durable = checkpoint;
    return checkpoint;
  }

  private static Checkpoint describe(Manifest manifest, List<Segment> segments) {
    List<Checkpoint.File> files =
        segments.stream()
            .map(segment -> new Checkpoint.File(segment.file().name(), segment.run().bytes()))
            .toList();
    return new Checkpoint(manifest.cut(), manifest.encode(), files);
  }

  private @Nullable Run merge(List<? extends Part> parts, Box kept, boolean lasting) {
    Run run = RunBuilder.merge(parts, kept, node.settings.shape(), lasting);
    if (run != null) {
      node.builtRows.accept(run.rows());
      node.cellSplits.accept((run.rows() - 1) / node.settings.leafRows());
    }
    return run;
  }
}
