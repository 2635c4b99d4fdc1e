package io.gridfold.cli.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.hardwood.InputFile;
import dev.hardwood.Validity;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ColumnReaders;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.ParquetReadException;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.ColumnSchema;
import io.gridfold.input.BadInputException;
import io.gridfold.input.InputOptions;
import io.gridfold.input.Parsed;
import io.gridfold.input.TypedTable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * An open Parquet file, whose other numbers, lists and binary columns are not read. One thread uses
 * it.
 */
public final class ParquetInput implements AutoCloseable {
  private static final Pattern START = Pattern.compile("(?s)PAR[1E].*[\\p{Cntrl}&&\\S]");

  private record Column(int number, ColumnSchema schema, ColumnText text) {
    String name() {
      return schema.fieldPath().toString();
    }
  }

  private record Batch(Column column, Validity validity, ColumnText.Cells cells) {}

  private final ParquetFileReader file;

  /** Reads the footer, and so fails for a file that is cut short or encrypted. */
  public ParquetInput(Path path) throws IOException {
    try {
      file = ParquetFileReader.open(InputFile.of(path));
    } catch (ParquetReadException | UnsupportedOperationException e) {
      throw unreadable(e);
    }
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
    return file.getFileMetaData().numRows();
  }

  /** A tool that rewrites an export may keep its cut, but names itself as the writer. */
  public boolean isExport() {
    FileMetaData footer = file.getFileMetaData();
    return footer.keyValueMetadata().containsKey(ParquetOutput.CUT_KEY)
        && String.valueOf(footer.createdBy()).startsWith("hardwood");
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
            .filter(
                at -> table.needs(at, all.get(at).logicalType() instanceof LogicalType.StringType))
            .mapToObj(at -> new Column(at, all.get(at), ColumnText.of(all.get(at))))
            .toList();
    needed.forEach(this::requireKnownCodec);
    needed.stream()
        .filter(one -> table.holdsSensor(one.number))
        .forEach(ParquetInput::requireExact);
    var projection =
        ColumnProjection.columns(needed.stream().map(Column::name).toArray(String[]::new));
    try (ColumnReaders readers = file.buildColumnReaders(projection).batchSize(batchRows).build()) {
      while (readers.nextBatch()) {
        copy(readers, needed, table);
      }
    } catch (ParquetReadException | UnsupportedOperationException e) {
      throw unreadable(e);
    }
    table.end();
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

  private static void copy(ColumnReaders readers, List<Column> columns, TypedTable table) {
    Batch[] batches =
        columns.stream()
            .map(column -> {
              ColumnReader reader = readers.getColumnReader(column.name());
              return new Batch(
                  column, reader.getLeafValidity(), column.text.ofBatch().apply(reader));
            })
            .toArray(Batch[]::new);
    var text = new StringBuilder();
    for (int row = 0, rows = readers.getRecordCount(); row < rows; row++) {
      for (Batch batch : batches) {
        int number = batch.column.number;
        if (batch.validity.isNull(row)) {
          table.setNull(number);
          continue;
        }
        try {
          text.setLength(0);
          batch.cells.append(row, text);
          table.set(number, text, batch.column.text.isNumber());
        } catch (CharacterCodingException _) {
          table.fail(number, "is not UTF-8");
        }
      }
      table.endRow();
    }
  }

  private static IOException unreadable(RuntimeException cause) {
    return new IOException(
        "this Parquet file is cut short, damaged or encrypted: " + cause.getMessage(), cause);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
