package io.gridfold.cli.parquet;

import dev.hardwood.HardwoodContext;
import dev.hardwood.internal.DecodeBuffers;
import dev.hardwood.internal.HardwoodContextImpl;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.reader.ParquetReadException;
import java.lang.reflect.Field;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Objects;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * Has lz4-java decompress a page in Hadoop's frames, as Spark writes it. A frame is its plain
 * length, and then as many chunks as that takes, each after its compressed length.
 *
 * <p>It stands in for that of Hardwood 1.1.0, which expects one chunk in a frame, and takes a chunk
 * for plain bytes if the two lengths happen to be equal.
 *
 * @param unframed reads the bare blocks that other writers store under the same codec
 */
record HadoopLz4(Decompressor unframed) implements Decompressor {
  private static final LZ4SafeDecompressor CHUNKS = LZ4Factory.safeInstance().safeDecompressor();

  /** Hardwood has no setting for a codec, so this replaces a field of one context. */
  static void useIn(HardwoodContext context) {
    DecompressorFactory usual = HardwoodContextImpl.of(context).decompressorFactory();
    var mended =
        new DecompressorFactory(null) {
          @Override
          public Decompressor getDecompressor(CompressionCodec codec) {
            return codec == CompressionCodec.LZ4
                ? new HadoopLz4(usual.getDecompressor(CompressionCodec.LZ4_RAW))
                : usual.getDecompressor(codec);
          }
        };
    try {
      Field factory = HardwoodContextImpl.class.getDeclaredField("decompressorFactory");
      factory.setAccessible(true);
      factory.set(context, mended);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this release of Hardwood keeps its codecs elsewhere", e);
    }
  }

  @Override
  public byte[] decompress(ByteBuffer compressed, int size, byte[] page, DecodeBuffers buffers) {
    ByteBuffer in = compressed.slice();
    // A bare block starts with a count of literals, which as a length would be 256 MiB or more.
    if (in.remaining() < Integer.BYTES || Integer.compareUnsigned(in.getInt(0), size) > 0) {
      return unframed.decompress(compressed, size, page, buffers);
    }
    try {
      for (int done = 0; done < size; ) {
        int end = done + Objects.checkIndex(in.getInt(), size - done + 1);
        while (done < end) {
          int length = in.getInt();
          done +=
              CHUNKS.decompress(in, in.position(), length, ByteBuffer.wrap(page), done, end - done);
          in.position(in.position() + length);
        }
      }
      return page;
    } catch (LZ4Exception
        | BufferUnderflowException
        | IndexOutOfBoundsException
        | IllegalArgumentException e) {
      throw new ParquetReadException("a page is not valid LZ4", e);
    }
  }

  @Override
  public String getName() {
    return "LZ4";
  }
}
