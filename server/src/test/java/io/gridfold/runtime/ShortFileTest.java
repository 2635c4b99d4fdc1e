package io.gridfold.runtime;

import static org.junit.jupiter.api.Assertions.assertThrows;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Env;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Totals;
import io.gridfold.store.StoreSettings;
import io.gridfold.store.Stores;
import io.gridfold.store.TileStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Reading a real mapping past the end of its file raises SIGBUS, which no fake disk shows. The JVM
 * reports it later from compiled code; {@code -Dshort-file.warm-up=30000} tries that.
 */
class ShortFileTest {
  @Test
  void everyReadOfAFileThatWasCutShortIsDamage(@TempDir Path dir) throws Throwable {
    Executor pool = Executors.newSingleThreadExecutor();
    var env =
        new Env(
            new NettyLoop("main"),
            null,
            pool,
            pool,
            pool,
            pool,
            pool,
            pool,
            null,
            new FileDisk(dir),
            null,
            null,
            InstantSource.system(),
            new PrometheusMeters(),
            new SearchThreads(1, 0));
    // A hot index would answer without the file.
    TileStore store = Stores.of(env, StoreSettings.standard(256 << 20, 0)).create("tile", _ -> {});
    store.add(1, List.of(rows(20_000)));
    store.checkpoint().join();
    List<Rows> repeats = List.of(rows(10));
    Box west = new Box(0, 500, 0, 1_000, 0, Box.FOREVER);
    // Another box each time, so that no total is remembered.
    var asked = new AtomicInteger();
    List<Executable> reads =
        List.of(
            () -> {
              Box box =
                  new Box(
                      asked.incrementAndGet() % 400, 500, asked.get() / 400, 1_000, 0, Box.FOREVER);
              store.current().aggregate(box, Buckets.of(box), new Totals(1));
            },
            () -> store.current().scan(west).next(100),
            () -> store.add(2, repeats));
    for (Executable read : reads) {
      for (int i = 0; i < Integer.getInteger("short-file.warm-up", 100); i++) {
        read.execute();
      }
    }
    cutShort(dir.resolve("tile"));
    for (int i = 0; i < 300; i++) {
      reads.forEach(read -> assertThrows(DamagedFileException.class, read));
    }
    store.close().join();
  }

  private static Rows rows(int count) {
    var random = new Random(1);
    var rows = new RowsBuilder(count);
    for (int row = 0; row < count; row++) {
      rows.add("car", row, random.nextInt(1_000), random.nextInt(1_000), row);
    }
    return rows.build();
  }

  private static void cutShort(Path folder) throws IOException {
    try (var files = Files.newDirectoryStream(folder, "*.segment")) {
      for (Path segment : files) {
        try (var file = new RandomAccessFile(segment.toFile(), "rw")) {
          file.setLength(0);
        }
      }
    }
  }
}
