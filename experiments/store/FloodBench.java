package io.gridfold.store;

import io.gridfold.reading.RowsBuilder;
import io.gridfold.runtime.FileDisk;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;

/** The whole cost of a row in one tile, for awkward feeds: sent once, and then all over again. */
public final class FloodBench {
  static final int ROWS = 12_000_000;

  public static void main(String[] args) {
    var disk = new FileDisk(Path.of(args[0]));
    for (String feed : List.of("in order", "any order", "one point", "one point, instant and value", "1% dated 1970")) {
      var tasks = new ArrayDeque<Runnable>();
      var store = new NodeStores(disk, tasks::add, new Counters(), StoreSettings.standard(384 << 20, 9L << 30)).create("tile", _ -> {});
      System.out.print(feed);
      for (int pass = 0; pass < 2; pass++) {
        var random = new SplittableRandom(1);
        long nanos = 0;
        for (int from = 0; from < ROWS; from += 10_000) {
          var rows = new RowsBuilder(10_000);
          boolean point = feed.startsWith("one point");
          boolean same = feed.endsWith("value");
          for (int row = from; row < from + 10_000; row++) {
            long time = StoreBench.ORIGIN + (same ? 0 : feed.equals("any order") ? random.nextInt(ROWS) : row) / 33;
            rows.add(
                "WKST" + (1_000_000_000_000L + (same ? row : row % 170_000)),
                feed.endsWith("1970") && row % 100 == 0 ? row : time,
                point ? 0 : random.nextInt(2_000_000),
                point ? 0 : random.nextInt(2_000_000),
                same ? 0 : random.nextInt(900) * 100_000L);
          }
          long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
          store.add(1, List.of(rows.build()));
          if ((from + 10_000) % 1_000_000 == 0) {
            var _ = store.checkpoint();
          }
          while (!tasks.isEmpty()) {
            tasks.poll().run();
          }
          nanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
        }
        System.out.printf(": %d ns a row, %d held", nanos / ROWS, store.size().rows());
      }
      System.out.printf(", %.1f bytes a row%n", store.size().sealedBytes() / (double) store.size().rows());
      disk.delete("tile");
    }
  }
}
