package io.gridfold.store;

import static io.gridfold.store.StoreBench.*;

import io.gridfold.bench.workload.Focus;
import io.gridfold.bench.workload.Query;
import io.gridfold.reading.Selection;
import java.util.Arrays;
import io.gridfold.bench.workload.QueryMix;
import io.gridfold.reading.*;
import io.gridfold.runtime.FileDisk;
import java.nio.file.Path;
import java.util.Random;

/** Ages the first tile that StoreBench has left, and times its rewriting and searches. See README.md. */
public final class OldHourBench {
  public static void main(String[] args) {
    var counters = new Counters();
    var settings = StoreSettings.standard(384 << 20, 0);
    var stores = new NodeStores(new FileDisk(Path.of(args[0])), timed(FOLD_NANOS), timed(SEAL_NANOS), () -> 0, counters, settings);
    TileStore store = stores.open("0", System.out::println);
    double rows = store.size().rows();
    long bytes = store.size().sealedBytes();
    stores.noteRows(Integer.MAX_VALUE, ORIGIN + 3 * settings.recentMillis());
    store.retain(Box.ALL.during(0, ORIGIN / 3_600_000 * 3_600_000 + 3_600_000));
    for (Runnable task; (task = TASKS.get().poll()) != null; ) {
      task.run();
    }
    System.out.printf(
        "%.0f M rows: %.0f ns a row, %d regroupings, %d compactions, from %.2f to %.2f bytes a row%n",
        rows / 1e6, SEAL_NANOS.sum() / rows, counters.get("gridfold_regroupings_total"),
        counters.get("gridfold_compactions_total"), bytes / rows, store.size().sealedBytes() / rows);
    var mix = new QueryMix(WORLD, WORKLOAD.queries().withoutSavedBoxes(), ORIGIN);
    for (long window : new long[] {600_000, 7_200_000, 600_000, 7_200_000}) {
      var random = new Random(window + DIGEST.sum());
      long[] bySize = new long[Query.Size.values().length];
      long start = THREAD.getCurrentThreadCpuTime();
      for (int i = 0; i < 30_000; i++) {
        long until = ORIGIN + (window > 3_600_000 ? 3_600_000 : random.nextLong(window, 3_500_000));
        var totals = new Totals(1);
        Query query = mix.next(ORIGIN, random);
        Selection some = Selection.ALL.tagged(RegionBench.where(WORLD.hasTags() ? Focus.DIRECTIONS.of(query).direction() : null));
        long begun = THREAD.getCurrentThreadCpuTime();
        store.current().aggregate(Box.ALL, Buckets.of(buckets(query, ORIGIN).bounds().during(until - window, until)).selecting(some), totals);
        bySize[query.size().ordinal()] += THREAD.getCurrentThreadCpuTime() - begun;
        DIGEST.add(totals.count(0));
      }
      System.out.printf("%d minutes: %.1f us a query, digest %x; ms for each size %s%n", window / 60_000, (THREAD.getCurrentThreadCpuTime() - start) / 30e6, DIGEST.sum(), Arrays.toString(Arrays.stream(bySize).map(nanos -> nanos / 1_000_000).toArray()));
    }
  }
}
