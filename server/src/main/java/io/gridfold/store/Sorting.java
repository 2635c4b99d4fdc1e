package io.gridfold.store;

import io.gridfold.cell.Run;
import io.gridfold.cell.RunShare;
import io.gridfold.cell.RunSource;
import io.gridfold.env.Turn;
import io.gridfold.hot.SlabSource;
import io.gridfold.hot.TileSlab;
import io.gridfold.hot.stored.SlabVersion;
import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.Rows;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;

/**
 * Sets the readings that are to be erased apart in <b>doomed</b> segments, a file at a time, and so
 * changes no answer. Nothing of it is in the manifest: a store that is opened again finds the same
 * by looking. See journal/erasing.md. The store's disk job owns it.
 */
final class Sorting {
  /** See {@link TileStore#sort}. */
  record Request(Sorting sorting, boolean hurry, CompletableFuture<Boolean> sorted) {}

  final ErasureFilter filter;

  private final NodeStores node;
  private final Contents contents;
  private final Folder folder;
  private final Sealer sealer;
  private final Regrouping regrouping;

  /** The bounds of the segments that were too large to rewrite, and have been divided. */
  private final Set<Box> divided = new HashSet<>();

  /** The slabs that have been found to need dissolving. */
  private final Set<TileSlab> toDissolve = Collections.newSetFromMap(new WeakHashMap<>());

  private boolean begun;

  Sorting(
      ErasureFilter filter,
      NodeStores node,
      Contents contents,
      Folder folder,
      Sealer sealer,
      Regrouping regrouping) {
    this.filter = filter;
    this.node = node;
    this.contents = contents;
    this.folder = folder;
    this.sealer = sealer;
    this.regrouping = regrouping;
  }

  /** Says that each match is in a segment or a finished slab. Later checkpoints bring none. */
  void begin() {
    if (!begun) {
      begun = true;
      contents.setErasing(ErasureFilter.NONE);
      Version version = contents.version();
      version.segments().forEach(segment -> sealer.unsorted.add(segment.run()));
      version.hot().slabs().forEach(slab -> sealer.unsorted.addAll(slab.slab().stored.files()));
    }
  }

  /**
   * Deals with one file or answers the request, and says whether it has. If the node has no memory
   * for that now, the job is woken later.
   */
  boolean step(Request request, Job job) {
    Version version = contents.version();
    if (!version.hasLooseRows()) {
      begin();
    }
    if (begun && !sealer.hasSpilled() && !regrouping.isUnderWay()) {
      for (Segment segment : version.segments()) {
        if (sealer.unsorted.contains(segment.run())) {
          return sort(segment, request, job);
        }
      }
      for (TileSlab.At slab : version.hot().slabs()) {
        if (!Collections.disjoint(sealer.unsorted, slab.slab().stored.files())
            && sort(slab, request.hurry || !isCostlyToLose(slab, version))) {
          return true;
        }
      }
    }
    return request.sorted.complete(begun && sealer.unsorted.isEmpty());
  }

  /** The division that was under way has to be made again. */
  void onFailure() {
    divided.clear();
  }

  private boolean sort(Segment segment, Request request, Job job) {
    Run run = segment.run();
    RunShare matching = RunShare.matching(run, filter);
    if (matching.rows() == 0 || matching.rows() == run.rows()) {
      sealer.unsorted.remove(run);
      if (matching.rows() > 0) {
        contents.doom(run);
      }
      return true;
    }
    if (!node.policy.mayRewrite(run) && !divided.contains(run.bounds())) {
      return divide(run) ? divided.add(run.bounds()) : request.sorted.complete(false);
    }
    if (folder.freeBytes() < 2 * segment.file().bytes()) {
      return request.sorted.complete(false);
    }
    return node.withRoomFor(run.weight(), job, () -> sealer.split(matching, contents.retained()));
  }

  private boolean sort(TileSlab.At slab, boolean mayDissolve) {
    if (!toDissolve.contains(slab.slab()) && !mayMatch(slab)) {
      slab.slab().stored.files().forEach(sealer.unsorted::remove);
      return true;
    }
    toDissolve.add(slab.slab());
    return mayDissolve && divide(new SlabSource(slab));
  }

  /** Queries would get far slower without it, and it will soon have aged. */
  private boolean isCostlyToLose(TileSlab.At slab, Version version) {
    return slab.rows().rows() > node.settings.slabRows() && version.hot().isInDemand(slab);
  }

  /** A slab that has been trimmed still has the ids of its first bins. */
  private boolean mayMatch(TileSlab.At slab) {
    SlabVersion rows = slab.rows();
    Box ever = rows.bounds().during(rows.millis(0), rows.untilMillis());
    if (!filter.overlaps(ever) || filter.overlapsForAllSensors(ever)) {
      return filter.overlaps(ever);
    }
    byte[] id = new byte[Rows.MAX_SENSOR_BYTES];
    for (int code = 0; code < rows.sensorCount(); Turn.giveWay()) {
      try (var access = rows.columns(ever).open()) {
        for (int end = Math.min(rows.sensorCount(), code + 4_096); code < end; code++) {
          var named = filter.naming(id, 0, access.readId(code, id, 0));
          if (!named.isEmpty() && named.stream().anyMatch(rule -> rule.overlaps(ever))) {
            return true;
          }
        }
      }
    }
    return false;
  }

  private boolean divide(RunSource.Stored source) {
    return regrouping.beginForSorting(List.of(source), contents.retained());
  }
}
