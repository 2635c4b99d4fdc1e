package io.gridfold.store;

import static io.gridfold.store.StoreBench.*;

import io.gridfold.bench.workload.Focus;
import io.gridfold.bench.workload.Query;
import io.gridfold.reading.Selection;
import java.util.Arrays;
import io.gridfold.bench.workload.QueryMix;
import io.gridfold.reading.*;
import io.gridfold.runtime.FileDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.Random;

/**
 * Ages two copies of the first tile that StoreBench has left. One rewrites its first hour, and the
 * other takes that. It then times searches. See README.md.
 */
public final class OldHourBench {
  static final Box HOUR = Box.ALL.during(ORIGIN / 3_600_000 * 3_600_000, ORIGIN / 3_600_000 * 3_600_000 + 3_600_000);

  static final class Replica {
    final Counters counters = new Counters();
    final FileDisk disk;
    final TileStore store;
    DueHour due;

    /** Its files are links to the original's, which stay as they are. */
    Replica(Path tiles, String name) throws IOException {
      Path folder = tiles.resolveSibling(name);
      disk = new FileDisk(folder);
      disk.delete("0");
      Files.createDirectories(folder.resolve("0"));
      try (var files = Files.list(tiles.resolve("0"))) {
        for (Path file : files.toList()) {
          Files.createLink(folder.resolve("0").resolve(file.getFileName()), file);
        }
      }
      var settings = StoreSettings.standard(384 << 20, 0);
      var stores = new NodeStores(disk, timed(FOLD_NANOS), timed(SEAL_NANOS), () -> 0, counters, settings);
      store = stores.open("0", System.out::println);
      store.shareOldHours(hour -> due = hour);
      stores.noteRows(Integer.MAX_VALUE, ORIGIN + 2 * 3_600_000 + 300_000);
      store.scrub(new Scrub(), 0);
      drain();
    }

    /** Returns the CPU time that it took. */
    long proceed(List<DueHour.Offer> offers) throws IOException {
      ((Version) store.current()).segments().files.forEach(file -> file.mapped().evict(0, file.file().bytes()));
      long read = bytesRead();
      long began = System.nanoTime();
      long start = THREAD.getCurrentThreadCpuTime();
      due.proceed(offers, offers.isEmpty());
      drain();
      System.out.printf("%d MB read from the disk in %.0f s%n", (bytesRead() - read) / 1_000_000, (System.nanoTime() - began) / 1e9);
      return THREAD.getCurrentThreadCpuTime() - start;
    }
  }

  static long bytesRead() throws IOException {
    return Long.parseLong(Files.readString(Path.of("/proc/self/io")).replaceAll("(?s).*\\nread_bytes: (\\d+).*", "$1"));
  }

  static void drain() {
    for (Runnable task; (task = TASKS.get().poll()) != null; ) {
      task.run();
    }
  }

  static DueHour.Offer offer(Checkpoint hour, FileDisk disk) {
    return new DueHour.Offer() {
      public byte[] manifest() {
        return hour.manifest();
      }

      public void fetch(String folder, List<String> names, Consumer<Boolean> ended) {
        for (int i = 0; i < names.size(); i++) {
          Checkpoint.File file = hour.files().get(i);
          new Checkpoint.File(names.get(i), file.bytes(), file.body()).writeTo(disk, folder);
          disk.evict(folder + "/" + names.get(i), 0, file.bytes());
          ((io.gridfold.cell.Run) file.body()).evict();
        }
        ended.accept(true);
      }
    };
  }

  public static void main(String[] args) throws IOException {
    var writer = new Replica(Path.of(args[0]), "writer");
    var taker = new Replica(Path.of(args[0]), "taker");
    TileStore store = taker.store;
    double rows = store.current().count(HOUR, Cuts.EVER);
    long written = writer.proceed(List.of());
    Checkpoint hour = writer.store.durable().regroupedIn(HOUR);
    long taken = taker.proceed(List.of(offer(hour, taker.disk)));
    System.out.printf(
        "%.0f M rows, and %.1f M beside the hour: rewriting %.0f ns a row, taking %.0f (%d taken), three replicas %.0f; %d segments, %.2f bytes a row%n",
        rows / 1e6, taker.counters.get("gridfold_store_built_rows_total") / 1e6, written / rows, taken / rows,
        taker.counters.get("gridfold_old_hours_taken_total"), (written + 2 * taken) / rows, hour.files().size(),
        hour.files().stream().mapToLong(Checkpoint.File::bytes).sum() / rows);
    if (!Boolean.getBoolean("searches")) {
      return;
    }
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
