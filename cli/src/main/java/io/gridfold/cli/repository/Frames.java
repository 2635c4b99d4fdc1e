package io.gridfold.cli.repository;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * The format of an object: frames, end to end. Each has the lengths of its body and of its rows, a
 * CRC-32C, and the body, which is {@link RowsCodec}'s bytes under zstd. The checksum also covers
 * the object's key and the frame's offset, so a frame proves itself before the rest has been read.
 */
final class Frames {
  static final int HEAD_BYTES = 3 * Integer.BYTES;
  static final int MOST_BYTES = 16 << 20;
  private static final int CHECKSUM_AT = 2 * Integer.BYTES;
  private static final int LEVEL = 1;

  /** An object's bytes, in order. */
  interface Source {
    /** Fills the rest of an array, and says whether there were bytes enough. */
    boolean fill(byte[] into, int from) throws IOException;
  }

  private Frames() {}

  /** A frame that is yet to be {@linkplain #seal sealed}. */
  static byte[] pack(Rows rows, int[] chosen) {
    byte[] plain = RowsCodec.encode(rows, chosen);
    byte[] body = Zstd.compress(plain, LEVEL);
    return ByteBuffer.allocate(HEAD_BYTES + body.length)
        .putInt(body.length)
        .putInt(plain.length)
        .putInt(0)
        .put(body)
        .array();
  }

  static void seal(byte[] frame, String key, long offset) {
    ByteBuffer.wrap(frame).putInt(CHECKSUM_AT, checksum(frame, key, offset));
  }

  /** Hands on the frames of an object, up to any damage. */
  static void read(HourObject object, Source in, Consumer<byte[]> sink) throws IOException {
    for (long offset = 0; offset < object.bytes(); ) {
      byte[] head = new byte[HEAD_BYTES];
      int length = in.fill(head, 0) ? ByteBuffer.wrap(head).getInt() : -1;
      if (length < 0 || length > MOST_BYTES) {
        throw damaged(object, offset);
      }
      byte[] frame = Arrays.copyOf(head, HEAD_BYTES + length);
      if (!in.fill(frame, HEAD_BYTES)
          || ByteBuffer.wrap(frame).getInt(CHECKSUM_AT) != checksum(frame, object.key(), offset)) {
        throw damaged(object, offset);
      }
      sink.accept(frame);
      offset += frame.length;
    }
  }

  static Rows unpack(byte[] frame) {
    byte[] plain = new byte[ByteBuffer.wrap(frame).getInt(Integer.BYTES)];
    Zstd.decompressByteArray(plain, 0, plain.length, frame, HEAD_BYTES, frame.length - HEAD_BYTES);
    return RowsCodec.decode(plain);
  }

  private static DamagedObjectException damaged(HourObject object, long offset) {
    return new DamagedObjectException(object + ", is damaged from byte " + offset + " on");
  }

  private static int checksum(byte[] frame, String key, long offset) {
    var crc = new CRC32C();
    crc.update((key + "@" + offset).getBytes(UTF_8));
    crc.update(frame, 0, CHECKSUM_AT);
    crc.update(frame, HEAD_BYTES, frame.length - HEAD_BYTES);
    return (int) crc.getValue();
  }
}
