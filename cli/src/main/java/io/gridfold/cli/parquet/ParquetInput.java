package io.gridfold.cli.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.internal.schema.LeafAnnotation;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.ParquetReadException;
import dev.hardwood.schema.ColumnSchema;
import io.gridfold.input.TypedTable;
import io.gridfold.input.row.InputOptions;
import io.gridfold.input.row.Parsed;
import io.gridfold.input.text.BadInputException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** An open Parquet file, whose other numbers and lists are not read. One thread uses it. */
public final class ParquetInput implements AutoCloseable {
  private static final Pattern START = Pattern.compile("(?s)PAR[1E].*[\\p{Cntrl}&&\\S]");

  /** With its share of the pages' headers. */
  private static final long LONG_CELL_BYTES = 1_024;

  private static final int EMPTY_FILE_BYTES = 1 << 20;

  /** The marks at both ends of a file, and its footer's length. */
  private static final int FRAME_BYTES = 12;

  private static final String NO_ROWS_IN_NO_GROUPS = "\026\000\031\000";
  private static final byte THRIFT_STRUCT = 12;

  /** It warns of each column's empty notes in a file of fastparquet, though no note is read. */
  private static final Logger FOOTERS = Logger.getLogger(ThriftCompactReader.class.getName());

  static {
    FOOTERS.setFilter(line -> !line.getMessage().contains("ColumnMetaData.key_value_metadata"));
  }

  private record Column(int number, ColumnSchema schema, ColumnText text) {
    String name() {
      return schema.fieldPath().toString();
    }
  }

  private final HardwoodContext context = HardwoodContext.create();
  private final InputFile source;
  private final ParquetFileReader file;

  /** Reads the footer, and so fails for a file that is cut short or encrypted. */
  public ParquetInput(Path path) throws IOException {
    source = source(path);
    try {
      file = ParquetFileReader.open(source, context);
    } catch (ParquetReadException | UnsupportedOperationException e) {
      context.close();
      throw unreadable(e);
    } catch (IOException e) {
      context.close();
      throw e;
    }
    if (file.getFileMetaData().rowGroups().stream()
        .flatMap(group -> group.columns().stream())
        .anyMatch(chunk -> chunk.metaData().codec() == CompressionCodec.LZ4)) {
      HadoopLz4.useIn(context);
    }
  }

  /** In a file with no rows, fastparquet gives the empty list of their groups no type. */
  private static InputFile source(Path path) throws IOException {
    if (Files.size(path) <= EMPTY_FILE_BYTES) {
      var bytes = ByteBuffer.wrap(Files.readAllBytes(path)).order(ByteOrder.LITTLE_ENDIAN);
      int footerBytes = bytes.limit() - FRAME_BYTES;
      int at = new String(bytes.array(), ISO_8859_1).indexOf(NO_ROWS_IN_NO_GROUPS);
      if (at >= 0 && footerBytes > 0 && bytes.getInt(Integer.BYTES + footerBytes) == footerBytes) {
        return InputFile.of(bytes.put(at + NO_ROWS_IN_NO_GROUPS.length() - 1, THRIFT_STRUCT));
      }
    }
    return InputFile.of(path);
  }

  /** Whether a regular file begins as Parquet does, plain or encrypted, and as no text does. */
  public static boolean isIn(Path path) throws IOException {
    try (InputStream in = Files.newInputStream(path)) {
      return START.matcher(new String(in.readNBytes(8), ISO_8859_1)).lookingAt();
    }
  }

  /** Whether a regular file is a whole export in this format. */
  public static boolean isExportIn(Path path) {
    try (var table = new ParquetInput(path)) {
      return table.isExport();
    } catch (IOException _) {
      return false;
    }
  }

  public long rows() {
    return file.getFileMetaData().rowGroups().stream().mapToLong(RowGroup::numRows).sum();
  }

  /** A tool that rewrites an export may keep its cut, but names itself as the writer. */
  public boolean isExport() {
    FileMetaData footer = file.getFileMetaData();
    return footer.keyValueMetadata().containsKey(ParquetOutput.CUT_KEY)
        && String.valueOf(footer.createdBy()).startsWith("hardwood");
  }

  /** Iceberg's own writers say so, wherever the table's log is. */
  public boolean isOfIceberg() {
    return file.getFileMetaData().keyValueMetadata().containsKey("iceberg.schema");
  }

  /** The names of its tags, if it is an export, or a tool has rewritten one and kept its cut. */
  public List<String> exportedTags() {
    return file.getFileMetaData().keyValueMetadata().containsKey(ParquetOutput.CUT_KEY)
        ? file.getFileSchema().getColumns().stream()
            .map(one -> one.fieldPath().toString())
            .filter(name -> !List.of("sensor", "time", "lat", "lon", "value").contains(name))
            .toList()
        : List.of();
  }

  /** The names of its structs and lists, which hold no one cell for a row. */
  public List<String> groups() {
    return file.getFileSchema().getColumns().stream()
        .filter(one -> one.fieldPath().elements().size() > 1 || one.maxRepetitionLevel() > 0)
        .map(one -> one.fieldPath().topLevelName())
        .distinct()
        .toList();
  }

  /** Hands on batches of readings, with their bad rows. */
  public void read(
      InputOptions options, LongSupplier clockMillis, int batchRows, Consumer<Parsed> sink)
      throws IOException {
    // A list has no one cell for a row.
    List<ColumnSchema> all =
        file.getFileSchema().getColumns().stream()
            .filter(one -> one.maxRepetitionLevel() == 0)
            .toList();
    List<String> names = all.stream().map(one -> one.fieldPath().toString()).toList();
    var table = new TypedTable(names, options, clockMillis, batchRows, sink);
    List<Column> needed =
        IntStream.range(0, all.size())
            .filter(at -> table.needs(at, holdsShortText(all.get(at))))
            .mapToObj(at -> new Column(at, all.get(at), spelling(table, at, all.get(at))))
            .toList();
    needed.forEach(this::requireKnownCodec);
    needed.stream()
        .filter(one -> table.holdsSensor(one.number))
        .forEach(ParquetInput::requireExact);
    try {
      try {
        copyRows(file, needed, batchRows, table);
      } catch (ParquetReadException _) {
        // Nothing in the footer shows that fastparquet has appended to another writer's file.
        try (ParquetFileReader copy = unpadded(needed)) {
          copyRows(copy, needed, batchRows, table);
        }
      }
    } catch (ParquetReadException | UnsupportedOperationException e) {
      throw unreadable(e);
    }
    table.end();
  }

  /** Goes on after the rows that the table has. */
  private void copyRows(
      ParquetFileReader from, List<Column> needed, int batchRows, TypedTable table)
      throws IOException {
    // A name may be empty or repeated, so each is asked for by its place. The file closes them.
    var cursors = new ArrayList<ColumnCursor>();
    for (Column column : needed) {
      ColumnReader reader =
          from.buildColumnReader(column.schema.columnIndex()).batchSize(batchRows).build();
      cursors.add(new ColumnCursor(column.number, reader, column.text));
    }
    for (ColumnCursor cursor : cursors) {
      cursor.skip(table.rows());
    }
    for (long left = rows() - table.rows(); left > 0; left--) {
      for (ColumnCursor cursor : cursors) {
        cursor.copyNext(table);
      }
      table.endRow();
    }
  }

  /** The copy has no name once it is open, so its room is free again however the command ends. */
  private ParquetFileReader unpadded(List<Column> needed) throws IOException {
    Path copy = Files.createTempFile("gridfold-", ".parquet");
    try {
      try (var out = new BufferedOutputStream(Files.newOutputStream(copy))) {
        new UnpaddedCopy(source, context, out)
            .write(file.getFileMetaData(), needed.stream().map(Column::schema).toList());
      } catch (IOException e) {
        throw new IOException("cannot copy its columns to " + copy + ": " + e.getMessage(), e);
      }
      return ParquetFileReader.open(InputFile.of(copy), context);
    } finally {
      Files.delete(copy);
    }
  }

  /**
   * A column of pictures or documents holds no hemispheres, and searching it could fill the heap.
   */
  private boolean holdsShortText(ColumnSchema column) {
    return ColumnText.isText(column)
        && file.getFileMetaData().rowGroups().stream()
            .map(group -> group.columns().get(column.columnIndex()).metaData())
            .allMatch(chunk ->
                chunk.totalUncompressedSize() <= LONG_CELL_BYTES * (chunk.numValues() + 1));
  }

  private ColumnText spelling(TypedTable table, int number, ColumnSchema column) {
    if (!table.needs(number, false)) {
      return ColumnText.ofUnread(column);
    }
    LogicalType declared =
        LeafAnnotation.effective(
            file.getFileMetaData().schema().stream()
                .filter(SchemaElement::isPrimitive)
                .toList()
                .get(column.columnIndex()));
    return table.holdsOnlyTags(number)
        ? ColumnText.ofTag(column, declared)
        : ColumnText.of(column, declared);
  }

  /** Floats round long ids into one, and spell the sensor 17 as 17.0. */
  private static void requireExact(Column sensors) {
    PhysicalType type = sensors.schema.type();
    if (type == PhysicalType.FLOAT || type == PhysicalType.DOUBLE) {
      throw new BadInputException(
          "the sensors' column "
              + BadInputException.quote(sensors.name())
              + " holds floating-point numbers, which may have lost digits; write it as text or integers");
    }
  }

  /** Each group of rows names its own, so all are looked at before any row is stored. */
  private void requireKnownCodec(Column column) {
    for (RowGroup group : file.getFileMetaData().rowGroups()) {
      CompressionCodec codec = group.columns().get(column.schema.columnIndex()).metaData().codec();
      if (codec == CompressionCodec.BROTLI || codec == CompressionCodec.LZO) {
        throw new BadInputException(
            "the file is compressed with " + codec + "; write it with zstd, Snappy, gzip or LZ4");
      }
    }
  }

  private static IOException unreadable(RuntimeException cause) {
    return new IOException(
        "this Parquet file is cut short, damaged or encrypted: " + cause.getMessage(), cause);
  }

  @Override
  public void close() throws IOException {
    try (context) {
      file.close();
    }
  }
}
