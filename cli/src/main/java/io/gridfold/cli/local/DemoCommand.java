package io.gridfold.cli.local;

import io.gridfold.bench.FeedCommand;
import io.gridfold.client.Answer;
import io.gridfold.client.Grid;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import io.gridfold.client.Query;
import io.gridfold.runtime.FileDisk;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Three nodes, a feed of simulated cars, and an answer every second. */
@Command(
    name = "demo",
    description = {
      "Start three nodes and a feed of simulated cars, and show live answers.",
      "Without --dir, it keeps an hour of readings, and deletes them when it stops."
    })
public final class DemoCommand implements Callable<Integer> {
  private static final String DATASET = "speed";
  private static final int CARS_PER_CORE = 15_000;
  private static final int CARS_AT_FULL_SCALE = 2_000_000;

  @Mixin private LocalOptions options = new LocalOptions();

  @Option(names = "--cars", description = "Each reports every 5 s. Default: 15000 for each core.")
  private int cars = CARS_PER_CORE * Math.min(Runtime.getRuntime().availableProcessors(), 32);

  private volatile boolean stopping;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path scratch = options.dir == null ? Files.createTempDirectory("gridfold-demo") : null;
    if (scratch != null) {
      options.dir = scratch;
    }
    // Its own feed is light, and warms the nodes.
    options.warmUp = Objects.requireNonNullElse(options.warmUp, "off");
    try (var cluster = new LocalCluster(options, 3)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> end(cluster, scratch), "clean-up"));
      cluster.start();
      Thread feed = Thread.ofPlatform().daemon().name("feed").start(() -> feed(cluster.urls()));
      System.out.printf(
          Locale.ROOT,
          "%,d cars report their speed every 5 s.%n%nThe live map is at %s/%n"
              + "Press Ctrl-C to stop.%n%nOver the last ten minutes:%n",
          cars,
          cluster.urls().getFirst());
      Gridfold client = Gridfold.at(cluster.urls()).build();
      boolean bounded = scratch == null;
      while (!feed.join(Duration.ofSeconds(1)) && !stopping) {
        try {
          show(client);
          if (!bounded) {
            client.request("PUT", Query.of(DATASET).path("retention"), "{\"retention\":\"1h\"}");
            bounded = true;
          }
        } catch (GridfoldException e) {
          if (e.status() != 404 && !stopping) {
            System.out.println("No answer: " + e.getMessage());
          }
        }
      }
    }
    return stopping ? 0 : 1;
  }

  private void feed(List<String> urls) {
    new CommandLine(new FeedCommand())
        .setOut(new PrintWriter(Writer.nullWriter()))
        .execute(
            "--url=" + String.join(",", urls),
            "--dataset=" + DATASET,
            "--scale=" + (double) cars / CARS_AT_FULL_SCALE,
            "--seed=1",
            "--tags",
            "--preload=1m");
  }

  /** Asks about the whole world, and about the busiest square of two degrees. */
  private static void show(Gridfold client) {
    Query recent = Query.of(DATASET).last(Duration.ofMinutes(10));
    List<Grid.Cell> cells = client.grid(recent.box(-180, -90, 180, 90), 180, 90).cells();
    if (cells.isEmpty()) {
      return;
    }
    Grid.Cell busiest = cells.stream().max(Comparator.comparingLong(Grid.Cell::count)).get();
    int west = 2 * busiest.col() - 180;
    int south = 2 * busiest.row() - 90;
    long beganNanos = System.nanoTime();
    Answer answer = client.aggregate(recent.box(west, south, west + 2, south + 2));
    Answer.Window city = answer.windows().getFirst();
    System.out.printf(
        Locale.ROOT,
        "cut %d: %,d readings; bbox=%d,%d,%d,%d has %,d, avg %.2f, max %s km/h (%.1f ms)%n",
        answer.cut(),
        cells.stream().mapToLong(Grid.Cell::count).sum(),
        west,
        south,
        west + 2,
        south + 2,
        city.count(),
        city.avg(),
        city.max(),
        (System.nanoTime() - beganNanos) / 1e6);
  }

  private void end(LocalCluster cluster, @Nullable Path scratch) {
    stopping = true;
    cluster.stop();
    if (scratch != null) {
      new FileDisk(scratch).delete("");
    }
  }
}
