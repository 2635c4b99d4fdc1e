package io.gridfold.store;

import io.gridfold.bench.workload.Query;
import io.gridfold.bench.workload.QueryMix;
import io.gridfold.bench.workload.Windows;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Totals;
import io.gridfold.runtime.FileDisk;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;

/**
 * Old tiles, from the files that RivalsBench has aged. {@code -Dstep} is {@code cold}, which asks
 * with an empty page cache, {@code month}, which links them into as many as 30 days have, or {@code
 * cold-month}, which times a node's part of a box over 30 days with an empty page cache.
 */
public final class DaysBench {
  static final long HOUR = 3_600_000;
  static final long FROM = StoreBench.ORIGIN / HOUR * HOUR;
  static final ArrayDeque<Runnable> TASKS = new ArrayDeque<>();
  static final StoreSettings SETTINGS = StoreSettings.standard(384 << 20, 0);

  public static void main(String[] args) throws Exception {
    Path root = Path.of(args[0]);
    var disk = new FileDisk(root);
    var node = new NodeStores(disk, TASKS::add, new Counters(), SETTINGS);
    List<String> names = disk.list("").stream().filter(name -> name.matches("\\d+")).toList();
    String step = System.getProperty("step", "cold");
    if (step.equals("month")) {
      month(root, names, node);
      return;
    }
    if (step.equals("cold-month")) {
      coldMonth(root, names, node);
      return;
    }
    List<TileStore> tiles = names.stream().map(name -> node.open(name, System.out::println)).toList();
    askCold(root, tiles, "whole hour", FROM, FROM + HOUR);
    askCold(root, tiles, "ten minutes", FROM + 1_234_567, FROM + 1_834_567);
  }

  /** New boxes of one size that hold rows of these tiles. */
  static List<Box> boxes(Query.Size size, int count, List<TileStore> tiles) {
    var drawn = StoreBench.WORKLOAD.queries();
    var shares = Arrays.stream(Query.Size.values()).map(one -> one == size ? 100.0 : 0).toList();
    var mix =
        new QueryMix(
            StoreBench.WORLD,
            new QueryMix.Settings(shares, drawn.shapes(), Windows.trailing(HOUR), 0, 0, 0),
            FROM + HOUR);
    var random = new Random(2);
    var boxes = new ArrayList<Box>();
    while (boxes.size() < count) {
      var place = mix.next(FROM + HOUR, random).box();
      var box = new Box(place.westE7(), place.eastE7() + 1, place.southE7(), place.northE7() + 1, 0, Box.FOREVER);
      if (ask(tiles, box, 0, Box.FOREVER).count(0) > 0) {
        boxes.add(box);
      }
    }
    return boxes;
  }

  /** Each call moves an edge, so that no total is remembered. */
  static int asked;

  static Totals ask(List<TileStore> tiles, Box box, long... times) {
    var buckets =
        new Buckets(
            new int[] {box.lonFromE7(), box.lonUntilE7() + asked++ % 4_096},
            new int[] {box.latFromE7(), box.latUntilE7()},
            times);
    var totals = new Totals(buckets.count());
    tiles.forEach(tile -> tile.current().aggregate(Box.ALL, buckets, totals));
    return totals;
  }

  static void askCold(Path root, List<TileStore> tiles, String name, long... times) throws Exception {
    boxes(Query.Size.DISTRICT, 5_000, tiles);
    List<Box> boxes = boxes(Query.Size.DISTRICT, 12, tiles);
    long[] nanos = new long[boxes.size()];
    long[] bytes = new long[boxes.size()];
    for (int i = 0; i < nanos.length; i++) {
      evict(root, tiles);
      long before = readBytes();
      long start = System.nanoTime();
      ask(tiles, boxes.get(i), times);
      nanos[i] = System.nanoTime() - start;
      bytes[i] = readBytes() - before;
    }
    System.out.printf("DISTRICT, %s, cold: %s us, %s KiB read%n", name, meanAndP99(nanos, 1_000), meanAndP99(bytes, 1_024));
  }

  static String meanAndP99(long[] values, int unit) {
    Arrays.sort(values);
    return "%.0f/%d".formatted(Arrays.stream(values).average().orElse(0) / unit, values[values.length * 99 / 100] / unit);
  }

  /** Takes these files alone out of the page cache, which keeps what is mapped. */
  static void evict(Path root, List<TileStore> tiles) throws Exception {
    tiles.forEach(tile -> tile.durable().files().forEach(file -> file.body().unmap()));
    System.gc();
    Thread.sleep(200);
    String each = "find $0 -name '*.segment' | xargs -P 4 -I {} dd if={} iflag=nocache count=0 status=none";
    new ProcessBuilder("sh", "-c", each, root.toString()).inheritIO().start().waitFor();
  }

  static long readBytes() throws Exception {
    return Files.readAllLines(Path.of("/proc/self/io")).stream()
        .filter(line -> line.startsWith("read_bytes"))
        .mapToLong(line -> Long.parseLong(line.split(" ")[1]))
        .sum();
  }

  static void month(Path root, List<String> names, NodeStores node) throws Exception {
    int count = Integer.getInteger("links", 8_200);
    for (int tile = 0; tile < count; tile++) {
      Path folder = root.resolve("month/" + tile);
      if (!Files.exists(folder)) {
        Files.createDirectories(folder);
        try (var files = Files.list(root.resolve(names.get(tile % names.size())))) {
          for (Path file : files.toList()) {
            Files.createLink(folder.resolve(file.getFileName()), file);
          }
        }
      }
    }
    var tiles = new ArrayList<TileStore>();
    long start = System.nanoTime();
    for (int tile = 0; tile < count; tile++) {
      new StoredTile(new FileDisk(root), "month/" + tile).age();
      tiles.add(node.open("month/" + tile, System.out::println));
    }
    long opened = System.nanoTime() - start;
    System.gc();
    System.out.printf(
        "%d tiles, %d segments and %.1f TB opened in %.1f s on one thread, with %d mappings and %d MiB of heap%n",
        count,
        tiles.stream().mapToInt(tile -> tile.durable().files().size()).sum(),
        tiles.stream().mapToLong(tile -> tile.size().sealedBytes()).sum() / 1e12,
        opened / 1e9,
        mappings(),
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
    // A box meets one tile of each of 810 layers.
    List<TileStore> column = tiles.subList(0, 810 * names.size());
    List<Box> boxes = boxes(Query.Size.DISTRICT, 100, tiles.subList(0, names.size()));
    long[] nanos = new long[boxes.size()];
    long most = 0;
    for (int i = 0; i < nanos.length; i++) {
      start = System.nanoTime();
      ask(column, boxes.get(i), 0, Box.FOREVER);
      nanos[i] = System.nanoTime() - start;
      most = Math.max(most, mappings());
    }
    System.out.printf("DISTRICT over 30 days: %s ms on one thread%n", meanAndP99(nanos, 1_000_000));
    for (int tile = 0; tile < count; tile++) {
      tiles.get(tile).durable().files().forEach(file -> file.contents(0, 0));
      most = tile % 100 == 0 ? Math.max(most, mappings()) : most;
    }
    try (var open = Files.list(Path.of("/proc/self/fd"))) {
      System.out.printf("with every segment read: %d mappings at most, %d open files%n", most, open.count());
    }
  }

  /**
   * Links would share their pages, so each of four threads asks a copy of its own. A box is asked
   * of twelve cold tiles, and their time is scaled to a node's share of 810.
   */
  static void coldMonth(Path root, List<String> names, NodeStores node) throws Exception {
    var copies = new ArrayList<List<TileStore>>();
    for (int copy = 0; copy < 4; copy++) {
      var tiles = new ArrayList<TileStore>();
      for (String name : names) {
        String folder = "copies/" + copy + "-" + name;
        if (!Files.exists(root.resolve(folder))) {
          Files.createDirectories(root.resolve("copies"));
          new ProcessBuilder("sh", "-c", "cp -r $0 $1 && sync $1/*", name, folder).directory(root.toFile()).inheritIO().start().waitFor();
        }
        tiles.add(node.open(folder, System.out::println));
      }
      copies.add(tiles);
    }
    boxes(Query.Size.DISTRICT, 5_000, copies.getFirst());
    List<Box> boxes = boxes(Query.Size.DISTRICT, Integer.getInteger("boxes", 300), copies.getFirst());
    long[] nanos = new long[boxes.size()];
    long[] bytes = new long[boxes.size()];
    try (var pool = Executors.newFixedThreadPool(copies.size())) {
      for (int i = 0; i < 3 * boxes.size(); i++) {
        Box box = boxes.get(i % boxes.size());
        evict(root.resolve("copies"), copies.stream().flatMap(List::stream).toList());
        long before = readBytes();
        long start = System.nanoTime();
        for (var answer : pool.invokeAll(copies.stream().<Callable<Totals>>map(tiles -> () -> ask(tiles, box, 0, Box.FOREVER)).toList())) {
          answer.get();
        }
        nanos[i % boxes.size()] += System.nanoTime() - start;
        bytes[i % boxes.size()] += readBytes() - before;
      }
    }
    System.out.printf("a cold tile: %s us among four at once, %s KiB read%n", meanAndP99(nanos, 12_000), meanAndP99(bytes, 12 * 1_024));
    for (int nodes : new int[] {12, 18, 30, 60}) {
      System.out.printf("DISTRICT over 30 days on %d nodes, cold: %s ms%n", nodes, meanAndP99(nanos, 12_000_000 / 810 * nodes));
    }
  }

  static long mappings() throws Exception {
    return Files.readAllLines(Path.of("/proc/self/maps")).size();
  }
}
