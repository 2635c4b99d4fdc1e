package io.gridfold.cli.parquet;

import static dev.hardwood.metadata.RepetitionType.OPTIONAL;
import static dev.hardwood.metadata.RepetitionType.REQUIRED;

import dev.hardwood.HardwoodContext;
import dev.hardwood.OutputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.writer.ColumnBatch;
import dev.hardwood.writer.ColumnEncoding;
import dev.hardwood.writer.Compression;
import dev.hardwood.writer.ParquetFileWriter;
import dev.hardwood.writer.WriterConfig;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tag;
import io.gridfold.reading.Tags;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Writes the readings of one cut as Parquet. Only {@link #finish} writes the footer, so no program
 * takes a part for the whole. One thread uses it at a time.
 */
public final class ParquetOutput implements AutoCloseable {
  static final String CUT_KEY = "gridfold.cut";

  private static final int FIELDS = 5;

  /** Its threads spin while they wait for each other, and more than two gained no time. */
  private final HardwoodContext context = HardwoodContext.create(2);

  private final ParquetFileWriter file;
  private final Tags tags;
  private boolean finished;

  private static FileSchema schema(Tags tags) {
    var columns =
        FileSchema.builder("readings")
            .primitive("sensor", LogicalType.string(), REQUIRED)
            .primitive("time", LogicalType.timestamp(true, LogicalType.TimeUnit.MILLIS), REQUIRED)
            .primitive("lat", PhysicalType.DOUBLE, REQUIRED)
            .primitive("lon", PhysicalType.DOUBLE, REQUIRED)
            .primitive("value", LogicalType.decimal(18, 6), REQUIRED);
    for (Tag tag : tags.list()) {
      columns =
          tag.isAngle()
              ? columns.primitive(tag.key(), PhysicalType.INT32, OPTIONAL)
              : columns.primitive(tag.key(), LogicalType.string(), OPTIONAL);
    }
    return columns.build();
  }

  /** The stream stays open. */
  public ParquetOutput(OutputStream out, long cut, Tags tags) throws IOException {
    this.tags = tags;
    // A group of rows waits in memory, in buffers that double as they grow.
    long groupBytes =
        Math.min(
            WriterConfig.DEFAULT_ROW_GROUP_BUFFER_TARGET_BYTES,
            Runtime.getRuntime().maxMemory() / 8);
    // Times and places seldom repeat. Trying a dictionary for them took a sixth of the CPU.
    var config =
        WriterConfig.builder()
            .compression(Compression.zstd().level(1))
            .columnEncoding("time", ColumnEncoding.PLAIN)
            .columnEncoding("lat", ColumnEncoding.PLAIN)
            .columnEncoding("lon", ColumnEncoding.PLAIN)
            .rowGroupBufferTargetBytes(groupBytes)
            .build();
    file = ParquetFileWriter.create(new StreamFile(out), schema(tags), context, config);
    file.keyValueMetadata(CUT_KEY, Long.toString(cut));
  }

  public void write(Rows rows) throws IOException {
    int size = rows.size();
    int[] offsets = rows.sensorOffsets();
    var sensors = new byte[size][];
    Arrays.setAll(
        sensors, row -> Arrays.copyOfRange(rows.sensorBytes(), offsets[row], offsets[row + 1]));
    file.columnWriter()
        .writeBatch(batch -> {
          batch
              .bytes("sensor", sensors)
              .longs("time", Arrays.copyOf(rows.timeMillis(), size))
              .doubles("lat", degrees(rows.latE7(), size))
              .doubles("lon", degrees(rows.lonE7(), size))
              .longs("value", Arrays.copyOf(rows.valueE6(), size));
          for (int tag = 0; tag < tags.list().size(); tag++) {
            addTag(batch, rows, tag);
          }
        });
  }

  private void addTag(ColumnBatch batch, Rows rows, int tag) {
    Tag declared = tags.list().get(tag);
    int[] choices = new int[rows.size()];
    boolean[] nulls = new boolean[rows.size()];
    for (int row = 0; row < rows.size(); row++) {
      choices[row] = tags.choice(rows.tag(row), tag);
      nulls[row] = choices[row] == Tag.NULL;
    }
    if (declared.isAngle()) {
      Arrays.setAll(choices, row -> choices[row] - 1);
      batch.ints(FIELDS + tag, choices, nulls);
    } else {
      var names = new byte[declared.choices()][];
      Arrays.setAll(names, choice -> declared.text(choice).getBytes(StandardCharsets.UTF_8));
      var cells = new byte[choices.length][];
      Arrays.setAll(cells, row -> names[choices[row]]);
      batch.bytes(FIELDS + tag, cells, nulls);
    }
  }

  /** Dividing gives the nearest double, whose shortest form is the stored decimal. */
  private static double[] degrees(int[] e7, int size) {
    return Arrays.stream(e7, 0, size).mapToDouble(one -> one / 1e7).toArray();
  }

  public void finish() throws IOException {
    finished = true;
    file.close();
  }

  @Override
  public void close() throws IOException {
    try (context) {
      if (!finished) {
        file.abort();
      }
    }
  }

  /** Whoever owns the stream also closes or discards it. */
  private static final class StreamFile implements OutputFile {
    private final WritableByteChannel out;
    private long writtenBytes;

    StreamFile(OutputStream out) {
      this.out = Channels.newChannel(out);
    }

    @Override
    public void write(ByteBuffer data) throws IOException {
      while (data.hasRemaining()) {
        writtenBytes += out.write(data);
      }
    }

    @Override
    public long position() {
      return writtenBytes;
    }

    @Override
    public long length() {
      return writtenBytes;
    }

    @Override
    public void create() {}

    @Override
    public void close() {}

    @Override
    public void discard() {}
  }
}
