package io.gridfold.cli.data;

import io.gridfold.api.Erasure;
import io.gridfold.client.ErasureState;
import io.gridfold.reading.ErasureFilter;
import io.gridfold.reading.Rows;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Keeps out of a running restore what its datasets erase meanwhile. Its readings count as written
 * when it began, but the cluster takes them again once such an erasure is lifted. One thread uses
 * it.
 */
final class ErasedMeanwhile {
  /** An erasure takes longer than this to be done, and only then can it be lifted. */
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private record Seen(long atNanos, Set<String> ids, ErasureFilter filter) {}

  private final Uploader uploader;
  private final SavedReadings saved;
  private final Map<String, List<ErasureState>> atStart;
  private final Map<String, Seen> seen = new HashMap<>();

  ErasedMeanwhile(Uploader uploader, SavedReadings saved, Map<String, List<ErasureState>> atStart) {
    this.uploader = uploader;
    this.saved = saved;
    this.atStart = Map.copyOf(atStart);
  }

  /** Call it just before the rows are sent. */
  Rows others(String dataset, Rows rows) {
    if (rows.size() == 0) {
      return rows;
    }
    Seen last = seen.get(dataset);
    if (last == null || System.nanoTime() - last.atNanos >= LOOK_NANOS) {
      long atNanos = System.nanoTime();
      Set<String> ids = changedIds(dataset);
      ErasureFilter filter =
          last != null && last.ids.equals(ids)
              ? last.filter
              : uploader.ask(() -> filterOf(dataset, ids));
      last = new Seen(atNanos, ids, filter);
      seen.put(dataset, last);
    }
    return last.filter.others(rows);
  }

  /** The restore itself declares its source's, which matter only once they are lifted. */
  private Set<String> changedIds(String dataset) {
    Map<String, Long> liftings = new HashMap<>();
    saved.erasuresOf(dataset).forEach(one -> liftings.put(one.name(), 0L));
    atStart
        .getOrDefault(dataset, List.of())
        .forEach(one -> liftings.put(one.id(), one.liftedCut()));
    return uploader.ask(() -> uploader.cluster().erasures(dataset)).stream()
        .filter(one -> liftings.getOrDefault(one.id(), -1L) != one.liftedCut())
        .map(ErasureState::id)
        .collect(Collectors.toSet());
  }

  private ErasureFilter filterOf(String dataset, Set<String> ids) {
    if (ids.isEmpty()) {
      return ErasureFilter.NONE;
    }
    try {
      return Erasure.filterOf(
          RestoreCommand.catalogOf(uploader.cluster()).erasures(dataset).stream()
              .filter(one -> ids.contains(one.name()))
              .toList());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
