package io.gridfold.cli.repository;

import io.gridfold.api.Erasure;
import io.gridfold.reading.Box;
import io.gridfold.reading.ErasureFilter;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/**
 * What the erasures of later datasets take from a deleted one of their name. The cluster could not
 * count that when it asked, and a repository may have the only copy.
 *
 * @param rows how many match, counting those too that are held twice
 */
public record NamesakeLoss(Series series, List<Erasure> erasures, long rows) {
  static NamesakeLoss count(
      Repository repository,
      Series series,
      ErasedReadings erased,
      BiConsumer<String, DamagedObjectException> onUnreadableKey)
      throws IOException {
    List<Erasure> erasures = erased.ofNamesakes(series);
    ErasureFilter filter = Erasure.filterOf(erasures);
    List<HourObject> objects =
        series.objects().stream()
            .filter(one -> filter.overlaps(Box.ALL.during(one.startMillis(), one.untilMillis())))
            .toList();
    var matches = new AtomicLong();
    var reader = new ObjectReader(repository, objects);
    for (HourObject object : objects) {
      try {
        reader.next(rows -> matches.addAndGet(filter.matching(rows).cardinality()));
      } catch (DamagedObjectException e) {
        onUnreadableKey.accept(object.key(), e);
      }
    }
    return new NamesakeLoss(series, erasures, matches.get());
  }
}
