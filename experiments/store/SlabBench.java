package io.gridfold.hot;

import io.gridfold.hot.memory.BlockPool;
import io.gridfold.hot.memory.Epochs;
import io.gridfold.hot.search.SearchScratch;
import io.gridfold.hot.slab.BuildScratch;
import io.gridfold.hot.slab.Columns;
import io.gridfold.hot.slab.HotShape;
import io.gridfold.cell.SensorTable;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.SlabWriter;
import io.gridfold.hot.slab.Splits;
import io.gridfold.hot.slab.ValueCode;
import io.gridfold.hot.stored.SlabDirectory;
import io.gridfold.hot.stored.SlabFile;
import io.gridfold.hot.stored.SlabLoad;
import io.gridfold.hot.stored.SlabVersion;
import io.gridfold.hot.stored.StoredSlab;
import io.gridfold.bench.workload.Query;
import io.gridfold.bench.workload.QueryMix;
import io.gridfold.bench.workload.Reading;
import io.gridfold.env.Disk;
import io.gridfold.reading.Box;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsBuilder;
import io.gridfold.reading.Totals;
import io.gridfold.walk.Walk;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/** The part of FileBench that needs this package. All times are the thread's CPU, with the kernel's. */
public final class SlabBench {
  static final int BIN_BITS = Integer.getInteger("binBits", 12);
  static final int QUERIES = Integer.getInteger("queries", 4_000);
  static final int BATCH = 1_000;

  record File(Disk disk, String name) implements SlabFile.Source {
    public MemorySegment map(SlabFile file) {
      return disk.map(name);
    }

    public Consumer<MemorySegment> readAhead(MemorySegment file) {
      return disk.readAhead(file);
    }
  }

  final Disk disk;
  final long origin;
  final Box tile;
  final HotShape shape = HotShape.of(HotShape.MOST_BIN_ROWS, 9L << 30, 1L << 30);
  final Epochs readers = new Epochs(new BlockPool(2L << 30));
  final SensorTable table = new SensorTable();
  final List<Reading> kept = new ArrayList<>();
  final Random random = new Random(1);
  SlabWriter writer;
  StoredSlab stored;
  long addNanos;
  long writeNanos;
  long diskNanos;
  int files;

  public SlabBench(Disk disk, long origin, Box tile) {
    this.disk = disk;
    this.origin = origin;
    this.tile = tile;
  }

  static long timed(Runnable work) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.run();
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
  }

  static String id(Reading row) {
    return "W%016x".formatted(row.sensor());
  }

  /** Rows that come after their bin has closed are left out. */
  public void write(LongFunction<List<Reading>> ticks, long periodMillis, long delayMillis, long checkpointMillis) {
    var head = new ArrayList<Reading>();
    for (long until = 1 << BIN_BITS, tick = 0; writer == null || !writer.isFull(); until += 1 << BIN_BITS) {
      for (; tick * periodMillis < until + delayMillis; tick++) {
        head.addAll(ticks.apply(tick));
      }
      long end = origin + until;
      add(head.stream().filter(row -> row.timeMillis() < end && row.timeMillis() >= end - (1 << BIN_BITS)).toList());
      head.removeIf(row -> row.timeMillis() < end);
      if (until % checkpointMillis < 1 << BIN_BITS || writer.isFull()) {
        stored.saved(write(stored.version().unsaved()));
      }
    }
    writer.finish();
    System.out.printf("%d rows, %d sensors, %d leaves; closing bins %.1f ns a row; memory %.2f bytes%n",
        writer.rows(), table.remembered(), writer.slab().splits.leaves(), each(addNanos), each(stored.poolBytes()));
    reportFiles();
  }

  double each(long amount) {
    return (double) amount / writer.rows();
  }

  void add(List<Reading> rows) {
    if (writer == null) {
      long[] places = rows.stream().mapToLong(row -> Splits.place(row.lonE7(), row.latE7())).toArray();
      boolean dense = new Splits(places, shape.depth(rows.size(), false)).isDense;
      var splits = new Splits(places, shape.depth(rows.size(), dense));
      long[] values = rows.stream().mapToLong(Reading::valueE6).toArray();
      var code = ValueCode.covering(values, values.length, Long.MAX_VALUE, Long.MIN_VALUE, ValueCode.WIDEST_STEP_E6, Integer.getInteger("valueBits", 0));
      writer = new SlabWriter(new Slab(shape, origin, BIN_BITS, splits, code), readers, shape.slabBins(), rows.size());
      stored = new StoredSlab(writer);
    }
    Splits splits = writer.slab().splits;
    long[] order = IntStream.range(0, rows.size()).parallel()
        .mapToLong(i -> (long) (splits.leafOf(rows.get(i).lonE7(), rows.get(i).latE7()) / Slab.CELL_LEAVES) << 32 | i).sorted().toArray();
    var bin = new Columns();
    bin.makeRoom(rows.size());
    bin.sensors = new int[rows.size()];
    for (long key : order) {
      Reading row = rows.get((int) key);
      bin.lons[bin.size] = row.lonE7();
      bin.lats[bin.size] = row.latE7();
      bin.times[bin.size] = row.timeMillis();
      bin.values[bin.size] = row.valueE6();
      Rows one = new RowsBuilder(1).add(id(row), 0, 0, 0, 0).build();
      bin.sensors[bin.size++] = table.number(one.sensorBytes(), one.sensorOffsets(), new int[1], 1)[0];
    }
    random.ints(BATCH, 0, rows.size()).forEach(i -> kept.add(rows.get(i)));
    splits.route(bin, splits.depth);
    addNanos += timed(() -> {
      if (!writer.add(bin, table, BuildScratch.get())) {
        throw new IllegalStateException("the slab ended early; try -DvalueBits");
      }
    });
    stored.newVersion();
  }

  SlabFile write(SlabFile.Draft draft) {
    String name = "slab/" + ++files;
    long[][] outline = new long[1][];
    try (Disk.Output out = disk.create(name)) {
      writeNanos += timed(() -> outline[0] = draft.writeTo(bytes -> diskNanos += timed(() -> out.append(bytes))));
      out.sync();
    }
    return SlabFile.outlined(outline[0], new File(disk, name));
  }

  void reportFiles() {
    List<SlabFile> all = stored.files();
    long directories = all.stream().mapToLong(file -> SlabDirectory.byteSize(file.outline.format(), file.outline.depth(), 0)).sum();
    long text = stored.version().sensorBytes();
    System.out.printf("%d files: %.2f bytes a row (directories %.2f, codes %.2f, ids %.2f); %.1f ns a row, %.1f of them the kernel's%n",
        all.size(), each(all.stream().mapToLong(SlabFile::byteSize).sum()), each(directories),
        each(all.stream().mapToLong(file -> file.outline.rowsAt()).sum() - directories - text), each(text), each(writeNanos), each(diskNanos));
    writeNanos = 0;
    diskNanos = 0;
  }

  public void read(QueryMix mix) {
    var boxes = new ArrayList<Box>();
    long until = stored.untilMillis();
    while (boxes.size() < QUERIES) {
      Query query = mix.next(until, random);
      var box = new Box(query.box().westE7(), query.box().eastE7() + 1, query.box().southE7(), query.box().northE7() + 1,
          origin + random.nextInt(30_000), until - random.nextInt(30_000));
      if (!query.saved() && box.overlaps(tile)) {
        boxes.add(box);
      }
    }
    Collections.shuffle(kept, random);
    SlabVersion parts = SlabVersion.of(stored.files());
    read("memory", stored.version(), boxes);
    read("parts", parts, boxes);
    System.out.print("joined from files, ");
    stored.replaceFiles(write(parts.joined(0)));
    reportFiles();
    System.out.print("joined from memory, ");
    stored.replaceFiles(write(stored.version().joined(0)));
    reportFiles();
    while (stored.dropOldest()) {}
    read("file", stored.version(), boxes);
    System.out.print("trimmed, ");
    stored.replaceFiles(write(stored.version().joined(0)));
    reportFiles();
    SlabLoad load = stored.beginLoad(0);
    long nanos = timed(load);
    stored.finishLoad(load);
    System.out.printf("loaded in %.1f ns a row, to %.2f bytes%n", each(nanos), each(stored.poolBytes()));
    read("loaded", stored.version(), boxes);
    disk.delete("slab");
  }

  /** Reports the last of three rounds. */
  void read(String name, SlabVersion version, List<Box> boxes) {
    if (boxes.isEmpty()) {
      return;
    }
    String report = "";
    for (int round = 0; round < 3; round++) {
      long[] found = new long[4];
      long searches = timed(() -> boxes.forEach(box -> {
        var totals = new Totals(1);
        version.offer(Walk.of(box, Buckets.of(box), totals), null, SearchScratch.begin());
        SearchScratch.end();
        found[0] = 31 * found[0] + Arrays.hashCode(totals.pack());
      }));
      long scan = round == 1 ? 0 : timed(() -> version.scan(Box.ALL).forEachRemaining(rows -> found[1] += rows.size()));
      long[] sought = new long[2];
      for (int from = 0; from < kept.size(); from += BATCH) {
        int moved = from / BATCH % 2;
        var batch = new RowsBuilder(BATCH);
        kept.subList(from, from + BATCH).forEach(row -> batch.add(moved == 0 ? id(row) : "new",
            row.timeMillis() ^ (1_021 * moved), row.latE7(), row.lonE7() + (row.valueE6() == 0 ? 0 : moved), row.valueE6()));
        sought[moved] += timed(() -> version.markHeld(batch.build(), IntStream.range(0, BATCH).toArray(), BATCH, _ -> found[2 + moved]++));
      }
      if (found[1] != (round == 1 ? 0 : writer.rows()) || found[2] != kept.size() / 2 || found[3] != 0) {
        throw new IllegalStateException("wrong rows from " + name);
      }
      report = "%-7s a new box %.0f us (digest %x); a scanned row %.0f ns; a repeat %d ns; a new late row %d ns".formatted(
          name, searches / 1e3 / boxes.size(), found[0], each(scan), 2 * sought[0] / kept.size(), 2 * sought[1] / kept.size());
    }
    System.out.println(report);
  }
}
