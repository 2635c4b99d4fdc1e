package io.gridfold.cli.parquet;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.compression.CodecExpansion;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.encoding.RleBitPackingHybridDecoder;
import dev.hardwood.internal.metadata.DataPageHeader;
import dev.hardwood.internal.metadata.DataPageHeaderV2;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.thrift.FileMetaDataWriter;
import dev.hardwood.internal.thrift.PageHeaderReader;
import dev.hardwood.internal.thrift.PageHeaderWriter;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.internal.thrift.ThriftCompactWriter;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetReadException;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;

/**
 * Writes some columns of a file again, uncompressed and without the zeros that fastparquet leaves
 * after a page's values. Other readers pass over those, but Hardwood 1.1.0 takes them for damage.
 * One thread uses it, once.
 */
final class UnpaddedCopy {
  private static final byte[] MAGIC = "PAR1".getBytes(US_ASCII);

  private final InputFile in;
  private final HardwoodContextImpl context;
  private final OutputStream out;
  private long written;

  UnpaddedCopy(InputFile in, HardwoodContext context, OutputStream out) {
    this.in = in;
    this.context = HardwoodContextImpl.of(context);
    this.out = out;
  }

  /** The other columns keep their places in the schema, but cannot be read. */
  void write(FileMetaData footer, List<ColumnSchema> columns) throws IOException {
    put(MAGIC, MAGIC.length);
    var groups = new ArrayList<RowGroup>();
    for (RowGroup group : footer.rowGroups()) {
      var chunks = new ArrayList<>(group.columns());
      for (ColumnSchema column : columns) {
        try {
          chunks.set(column.columnIndex(), copy(column, chunks.get(column.columnIndex())));
        } catch (IndexOutOfBoundsException | IllegalArgumentException | ArithmeticException e) {
          throw new ParquetReadException("a page of " + column.name() + " has a wrong length", e);
        }
      }
      groups.add(new RowGroup(chunks, group.totalByteSize(), group.numRows()));
    }
    var thrift = new ThriftCompactWriter();
    FileMetaDataWriter.write(
        thrift,
        new FileMetaData(1, footer.schema(), footer.numRows(), groups, Map.of(), "", List.of()));
    byte[] end = thrift.toByteArray();
    out.write(end);
    out.write(ByteBuffer.allocate(Integer.BYTES).order(LITTLE_ENDIAN).putInt(end.length).array());
    out.write(MAGIC);
  }

  private ColumnChunk copy(ColumnSchema column, ColumnChunk chunk) throws IOException {
    ColumnMetaData old = chunk.metaData();
    ByteBuffer pages =
        in.readRange(chunk.chunkStartOffset(), Math.toIntExact(old.totalCompressedSize())).slice();
    long start = written;
    long dataStart = start;
    while (pages.hasRemaining()) {
      var thrift = new ThriftCompactReader(pages.slice());
      PageHeader header = PageHeaderReader.read(thrift);
      int at = pages.position() + thrift.getBytesRead();
      ByteBuffer body = pages.slice(at, header.compressedPageSize());
      pages.position(at + body.remaining());
      if (header.crc() != null && header.crc() != crc(body.slice())) {
        throw new ParquetReadException("a page does not match its checksum");
      }
      switch (header.type()) {
        case DICTIONARY_PAGE -> {
          copyDictionary(column, header, plain(old.codec(), body, header.uncompressedPageSize()));
          dataStart = written;
        }
        case DATA_PAGE ->
            copyFirstVersion(
                column,
                header.dataPageHeader(),
                plain(old.codec(), body, header.uncompressedPageSize()));
        case DATA_PAGE_V2 -> copySecondVersion(column, header, old.codec(), body);
        default -> throw new ParquetReadException("a page has the type " + header.type());
      }
    }
    var mended =
        new ColumnMetaData(
            old.type(),
            old.encodings(),
            old.pathInSchema(),
            CompressionCodec.UNCOMPRESSED,
            old.numValues(),
            written - start,
            written - start,
            Map.of(),
            dataStart,
            dataStart == start ? null : start,
            null,
            null,
            null,
            null,
            List.of(),
            null);
    return new ColumnChunk(mended, null, null, null, null, "");
  }

  private void copyDictionary(ColumnSchema column, PageHeader header, byte[] page)
      throws IOException {
    int values = header.dictionaryPageHeader().numValues();
    int size = unpaddedSize(column, Encoding.PLAIN, values, page, 0);
    var thrift = new ThriftCompactWriter();
    PageHeaderWriter.writeDictionaryPageV1(
        thrift, values, size, size, crc(page, size), Encoding.PLAIN);
    putPage(thrift, page, size);
  }

  private void copyFirstVersion(ColumnSchema column, DataPageHeader header, byte[] page)
      throws IOException {
    int filled = header.numValues();
    int valuesAt = 0;
    int deepest = column.maxDefinitionLevel();
    if (deepest > 0) {
      if (header.definitionLevelEncoding() != Encoding.RLE) {
        throw new ParquetReadException("a page marks its nulls in an older way");
      }
      int length = ByteBuffer.wrap(page).order(LITTLE_ENDIAN).getInt(0);
      int bits = Integer.SIZE - Integer.numberOfLeadingZeros(deepest);
      filled =
          RleBitPackingHybridDecoder.counted(
              new RleBitPackingHybridDecoder(page, Integer.BYTES, length, bits)
                  .readLevelsCounting(new int[filled], filled, deepest));
      valuesAt = Integer.BYTES + length;
    }
    int size = unpaddedSize(column, header.encoding(), filled, page, valuesAt);
    var thrift = new ThriftCompactWriter();
    PageHeaderWriter.writeDataPageV1(
        thrift, header.numValues(), size, size, crc(page, size), header.encoding());
    putPage(thrift, page, size);
  }

  /** Its marks of nulls are never compressed. A column that is no list has no other marks. */
  private void copySecondVersion(
      ColumnSchema column, PageHeader outer, CompressionCodec codec, ByteBuffer body)
      throws IOException {
    DataPageHeaderV2 header = outer.dataPageHeaderV2();
    int valuesAt = header.definitionLevelsByteLength();
    ByteBuffer stored = body.slice(valuesAt, body.remaining() - valuesAt);
    byte[] values =
        plain(
            header.isCompressed() && stored.hasRemaining() ? codec : CompressionCodec.UNCOMPRESSED,
            stored,
            outer.uncompressedPageSize() - valuesAt);
    byte[] page =
        ByteBuffer.allocate(valuesAt + values.length)
            .put(body.slice(0, valuesAt))
            .put(values)
            .array();
    int rows = header.numValues();
    int nulls = header.numNulls();
    int size = unpaddedSize(column, header.encoding(), rows - nulls, page, valuesAt);
    var thrift = new ThriftCompactWriter();
    PageHeaderWriter.writeDataPageV2(
        thrift,
        rows,
        nulls,
        rows,
        size,
        size,
        crc(page, size),
        header.encoding(),
        valuesAt,
        0,
        false);
    putPage(thrift, page, size);
  }

  private byte[] plain(CompressionCodec codec, ByteBuffer stored, int size) {
    CodecExpansion.requireWithinExpansion("a page's size", codec, stored.remaining(), size);
    Decompressor decompressor = context.decompressorFactory().getDecompressor(codec);
    return context.decode(
        buffers -> decompressor.decompress(stored, size, new byte[size], buffers));
  }

  /** A page stays whole unless only zeros follow its values, so that damage is still noticed. */
  private static int unpaddedSize(
      ColumnSchema column, Encoding encoding, int values, byte[] page, int valuesAt) {
    if (encoding != Encoding.PLAIN) {
      return page.length;
    }
    long end =
        valuesAt
            + switch (column.type()) {
              case BOOLEAN -> Math.ceilDiv(values, Byte.SIZE);
              case INT32, FLOAT -> 4L * values;
              case INT64, DOUBLE -> 8L * values;
              case INT96 -> 12L * values;
              case FIXED_LEN_BYTE_ARRAY -> (long) column.typeLength() * values;
              case BYTE_ARRAY -> textBytes(values, page, valuesAt);
            };
    for (long at = end; at < page.length; at++) {
      if (page[(int) at] != 0) {
        return page.length;
      }
    }
    return (int) Math.min(end, page.length);
  }

  private static long textBytes(int values, byte[] page, int valuesAt) {
    ByteBuffer cells = ByteBuffer.wrap(page).order(LITTLE_ENDIAN);
    long end = valuesAt;
    for (int left = values; left > 0; left--) {
      end += Integer.BYTES + Integer.toUnsignedLong(cells.getInt(Math.toIntExact(end)));
    }
    return end - valuesAt;
  }

  private static int crc(byte[] page, int size) {
    return crc(ByteBuffer.wrap(page, 0, size));
  }

  private static int crc(ByteBuffer bytes) {
    var crc = new CRC32();
    crc.update(bytes);
    return (int) crc.getValue();
  }

  private void putPage(ThriftCompactWriter header, byte[] page, int size) throws IOException {
    byte[] bytes = header.toByteArray();
    put(bytes, bytes.length);
    put(page, size);
  }

  private void put(byte[] bytes, int size) throws IOException {
    out.write(bytes, 0, size);
    written += size;
  }
}
