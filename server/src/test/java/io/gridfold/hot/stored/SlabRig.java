package io.gridfold.hot.stored;

import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.cell.SensorTable;
import io.gridfold.env.Hold;
import io.gridfold.hot.memory.BlockPool;
import io.gridfold.hot.memory.Epochs;
import io.gridfold.hot.slab.BuildScratch;
import io.gridfold.hot.slab.Columns;
import io.gridfold.hot.slab.HotShape;
import io.gridfold.hot.slab.Slab;
import io.gridfold.hot.slab.SlabWriter;
import io.gridfold.hot.slab.Splits;
import io.gridfold.hot.slab.ValueCode;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/** Writes given rows into one slab, a bin at a time. Its pool overwrites what is freed. */
public final class SlabRig {
  public static final long START = 1_800_000_000_123L;

  public record Row(String sensor, long time, int lon, int lat, long value, int tag) {}

  /** A file on the heap, which reads as zeros once nothing holds it. */
  static final class Bytes implements SlabFile.Source {
    final byte[] bytes;
    int holds = 1;

    /** Unless it is null, the pages that are hidden until they have been announced. */
    byte[] hidden;

    Bytes(byte[] bytes) {
      this.bytes = bytes;
    }

    @Override
    public String name() {
      return "a slab";
    }

    @Override
    public MemorySegment map(SlabFile file) {
      return MemorySegment.ofArray(bytes);
    }

    @Override
    public Consumer<MemorySegment> readAhead(MemorySegment file) {
      return range -> {
        if (hidden != null) {
          int from = (int) range.address();
          System.arraycopy(hidden, from, bytes, from, (int) range.byteSize());
        }
      };
    }

    void hideUntilAnnounced() {
      hidden = bytes.clone();
      Arrays.fill(bytes, (byte) 0);
    }

    @Override
    public synchronized Hold hold() {
      if (holds == 0) {
        throw new TooLate();
      }
      holds++;
      return this::release;
    }

    synchronized void release() {
      if (--holds == 0) {
        Arrays.fill(bytes, (byte) 0);
      }
    }
  }

  static final class TooLate extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  final HotShape shape = HotShape.of(1_024, 0, 1L << 40);
  final Epochs readers = new Epochs(new BlockPool(60 << 20));
  final List<Row> written = new ArrayList<>();
  final SlabWriter writer;
  final StoredSlab stored;
  private final List<Row> rows;
  private final SensorTable table = new SensorTable();

  public SlabRig(List<Row> rows, int binBits, int depth) {
    long[] places =
        rows.stream().limit(20_000).mapToLong(row -> Splits.place(row.lon, row.lat)).toArray();
    var splits = new Splits(places, depth);
    this.rows =
        rows.stream()
            .sorted(
                Comparator.comparingInt(row -> splits.leafOf(row.lon, row.lat) / Slab.CELL_LEAVES))
            .toList();
    long[] values = rows.stream().mapToLong(Row::value).toArray();
    var code =
        ValueCode.covering(values, values.length, Long.MAX_VALUE, Long.MIN_VALUE, 1_000_000, 0);
    writer = new SlabWriter(new Slab(shape, START, binBits, splits, code), readers, 128, 0);
    stored = new StoredSlab(writer);
    number("a sensor with no rows");
  }

  /** The rows in one joined file. */
  public static SlabVersion joined(List<Row> rows, int binBits, int depth) {
    var rig = new SlabRig(rows, binBits, depth);
    rig.saveAll(4);
    rig.join(0);
    return SlabVersion.of(rig.stored.files());
  }

  boolean hasMore() {
    return written.size() < rows.size();
  }

  SlabVersion addBin() {
    List<Row> some =
        rows.stream()
            .filter(row -> (row.time - START) >> writer.slab().binBits == writer.bins())
            .toList();
    var bin = new Columns();
    bin.size = some.size();
    bin.lons = some.stream().mapToInt(Row::lon).toArray();
    bin.lats = some.stream().mapToInt(Row::lat).toArray();
    bin.times = some.stream().mapToLong(Row::time).toArray();
    bin.values = some.stream().mapToLong(Row::value).toArray();
    bin.sensors = some.stream().mapToInt(row -> number(row.sensor)).toArray();
    bin.tags = new char[some.stream().anyMatch(row -> row.tag != 0) ? bin.size : 0];
    for (int i = 0; i < bin.tags.length; i++) {
      bin.tags[i] = (char) some.get(i).tag;
    }
    bin.nodes = new int[bin.size];
    writer.slab().splits.route(bin, writer.slab().splits.depth);
    assertTrue(writer.slab().code.encode(bin.values, bin.size));
    writer.write(bin, writer.cellRows(bin), table, BuildScratch.get());
    written.addAll(some);
    return stored.newVersion();
  }

  private int number(String sensor) {
    byte[] id = sensor.getBytes(StandardCharsets.UTF_8);
    return table.number(id, new int[] {0, id.length}, new int[1], 1)[0];
  }

  void save() {
    if (stored.version().unsaved() instanceof SlabFile.Draft draft) {
      stored.saved(write(draft));
    }
  }

  /** Writes all the bins, as parts of so many. */
  List<SlabFile> saveAll(int bins) {
    while (hasMore()) {
      if (addBin().endBin % bins == 0) {
        save();
      }
    }
    writer.finish();
    save();
    return stored.files();
  }

  void join(long fromMillis) {
    List<SlabFile> parts = stored.files();
    stored.replaceFiles(write(stored.version().joined(fromMillis)));
    parts.forEach(part -> ((Bytes) part.source).release());
  }

  public static SlabFile write(SlabFile.Draft draft) {
    var out = new ByteArrayOutputStream();
    long[] outline =
        draft.writeTo(bytes -> out.write(bytes.array(), bytes.arrayOffset(), bytes.limit()));
    return SlabFile.outlined(outline, new Bytes(out.toByteArray()));
  }

  static byte[] bytes(SlabFile file) {
    return ((Bytes) file.source).bytes;
  }
}
