package io.gridfold.intake;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.ThreadMXBean;
import io.gridfold.admission.Flow;
import io.gridfold.api.Sending;
import io.gridfold.input.Input;
import io.gridfold.input.row.InputFormat;
import io.gridfold.input.row.InputOptions;
import io.gridfold.intake.gateway.Batch;
import io.gridfold.intake.gateway.Write;
import io.gridfold.intake.log.LogFile;
import io.gridfold.ledger.map.ChunkKey;
import io.gridfold.ledger.map.Erasures;
import io.gridfold.ledger.map.Shape;
import io.gridfold.ledger.map.Tiling;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsCodec;
import io.gridfold.reading.Tags;
import io.gridfold.runtime.FileDisk;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Takes the CPU time and the allocations of each stage that a row passes before its store. Run its
 * main with the module's test class path, an empty folder, the rows in a request, and the requests
 * in a batch.
 */
final class WritePathBenchmark {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final SplittableRandom RANDOM = new SplittableRandom();

  static volatile Object result;

  private WritePathBenchmark() {}

  public static void main(String[] args) {
    int rows = Integer.parseInt(args[1]);
    int requests = Integer.parseInt(args[2]);
    var shapes = new ArrayList<Shape>();
    addTiles(Box.ALL, 12, true, shapes);
    var tiling = new Tiling(shapes);

    var bodies = Stream.generate(() -> body(rows)).limit(16L * requests).toList();
    List<Rows> parsed =
        time(
            "parse",
            rows,
            bodies,
            body -> Input.parse(InputFormat.CSV, InputOptions.DEFAULTS, body, NOW_MILLIS).rows());
    var flow = new Flow("d", Flow.Urgency.LIVE);
    var writes =
        parsed.stream()
            .map(some ->
                new Write(
                    flow,
                    Tags.NONE,
                    "",
                    some,
                    Sending.after(0),
                    0,
                    new CompletableFuture<>(),
                    Long.MAX_VALUE))
            .gather(Gatherers.windowFixed(requests))
            .toList();
    int batchRows = rows * requests;
    List<Chunk> chunks =
        time(
            "batch",
            batchRows,
            writes,
            some -> Batch.of(1, some, tiling, Erasures.NONE, 0, true).requests());
    var parts =
        chunks.stream()
            .map(chunk -> chunk.parts().stream().map(Chunk.Part::rows).toList())
            .toList();
    time("bounds", batchRows, parts, some -> some.stream().map(RowsCodec::bounds).toList());
    time("decode", batchRows, parts, some -> some.stream().map(RowsCodec::decode).toList());

    var disk = new FileDisk(Path.of(args[0]));
    int appends = Math.ceilDiv(8 << 20, chunks.getFirst().bytes());
    LogFile[] last = {new LogFile(disk, 0, null)};
    for (boolean reuse : List.of(false, true)) {
      time(
          reuse ? "log, reused" : "log, new",
          appends * batchRows,
          List.of(0),
          _ -> {
            String used = last[0].path();
            last[0].close();
            last[0] = new LogFile(disk, LogFile.number(used) + 1, reuse ? used : null);
            disk.delete(used);
            for (int i = 0; i < appends; i++) {
              last[0].append(Map.of(new ChunkKey(1, i), chunks.get(i % chunks.size())));
            }
            return used;
          });
    }
    disk.delete("intake");
  }

  /** Prints the middle of nine passes, which follow as many untimed ones. */
  private static <A, B> List<B> time(String stage, int rows, List<A> inputs, Function<A, B> work) {
    double[] nanos = new double[9];
    long bytes = 0;
    for (int pass = 0; pass < 2 * nanos.length; pass++) {
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      long startNanos = THREADS.getCurrentThreadCpuTime();
      long done = 0;
      for (long until = System.nanoTime() + 100_000_000; System.nanoTime() < until; ) {
        for (A input : inputs) {
          result = work.apply(input);
          done += rows;
        }
      }
      nanos[pass % nanos.length] = (double) (THREADS.getCurrentThreadCpuTime() - startNanos) / done;
      bytes = (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / done;
    }
    Arrays.sort(nanos);
    System.out.printf(
        Locale.ROOT, "%s: %.1f ns, %d bytes%n", stage, nanos[nanos.length / 2], bytes);
    return inputs.stream().map(work).toList();
  }

  private static byte[] body(int rows) {
    var text = new StringBuilder("sensor,time,lat,lon,value\n");
    for (int row = 0; row < rows; row++) {
      text.append(
          String.format(
              Locale.ROOT,
              "W%016X,2027-01-15T07:%d:%02d.%03dZ,%.7f,%.7f,%.1f\n",
              RANDOM.nextLong(),
              RANDOM.nextInt(200) == 0 ? 58 : 59,
              RANDOM.nextInt(60),
              RANDOM.nextInt(1_000),
              RANDOM.nextDouble(-80, 80),
              RANDOM.nextDouble(-170, 170),
              RANDOM.nextDouble(120)));
    }
    return text.toString().getBytes(UTF_8);
  }

  private static void addTiles(Box box, int count, boolean byLon, List<Shape> shapes) {
    if (count == 1) {
      shapes.add(new Shape(shapes.size() + 1, 1, 1, box));
      return;
    }
    int lon = (int) (((long) box.lonFromE7() + box.lonUntilE7()) / 2);
    int lat = (int) (((long) box.latFromE7() + box.latUntilE7()) / 2);
    addTiles(
        new Box(
            box.lonFromE7(),
            byLon ? lon : box.lonUntilE7(),
            box.latFromE7(),
            byLon ? box.latUntilE7() : lat,
            0,
            Box.FOREVER),
        count / 2,
        !byLon,
        shapes);
    addTiles(
        new Box(
            byLon ? lon : box.lonFromE7(),
            box.lonUntilE7(),
            byLon ? box.latFromE7() : lat,
            box.latUntilE7(),
            0,
            Box.FOREVER),
        count - count / 2,
        !byLon,
        shapes);
  }
}
