package io.gridfold.store;

import io.gridfold.env.Checksums;
import io.gridfold.env.Disk;
import io.gridfold.env.Mappable;
import io.gridfold.env.Turn;
import io.gridfold.hot.HeadFrames;
import io.gridfold.hot.HotVersion;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsCodec;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rows that were in a head at one checkpoint. It is read only to open or to copy the tile, and
 * the next checkpoint replaces it. It is a row of frames: a length, a CRC32C and a body. A body is
 * one of {@link HeadFrames}. In format 1 it is the length of some {@link RowsCodec encoded rows},
 * and those.
 */
final class HeadFile implements TileFile, Mappable {
  /** The words of its outline. */
  private static final int ROWS = 0;

  private static final int UNTIL_MILLIS = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Manifest.Entry file;
  private final MappedFile mapped;
  private volatile @Nullable MemorySegment bytes;

  /** The same, once it must stay. */
  private @Nullable MemorySegment kept;

  HeadFile(Manifest.Entry file, MappedFile mapped) {
    this.file = file;
    this.mapped = mapped;
  }

  /** Writes a version's head, and returns the file's outline. */
  static long[] write(HotVersion hot, Consumer<ByteBuffer> out) {
    new HeadFrames()
        .write(
            hot,
            (body, length) -> {
              Turn.giveWay();
              int check = Checksums.crc32c(body, 0, length);
              out.accept(ByteBuffer.allocate(HEADER_BYTES).putInt(length).putInt(check).flip());
              out.accept(ByteBuffer.wrap(body, 0, length));
            });
    return new long[] {hot.headRows(), hot.headTimes().untilMillis()};
  }

  /** Hands on the rows of each sound frame, and says whether all were. */
  static boolean read(Disk disk, String path, Consumer<Rows> sink) {
    return read(disk, path, Long.MAX_VALUE, sink);
  }

  /** The same in passes, each of which holds about so many bytes of ids, and gives their rows. */
  static boolean read(Disk disk, String path, long idBytes, Consumer<Rows> sink) {
    long size = disk.size(path);
    boolean sound = true;
    for (long idsFrom = 0, idsUntil; idsFrom < size; idsFrom = idsUntil) {
      idsUntil = size;
      var frames = new HeadFrames();
      long at = idsFrom;
      while (at + HEADER_BYTES <= size) {
        ByteBuffer header = ByteBuffer.wrap(disk.read(path, at, HEADER_BYTES));
        int length = header.getInt();
        if (length < Integer.BYTES || length > size - at - HEADER_BYTES) {
          return false;
        }
        byte[] body = disk.read(path, at + HEADER_BYTES, length);
        if (header.getInt() != Checksums.crc32c(body)) {
          sound = false;
        } else if (!HeadFrames.isOne(body)) {
          sink.accept(RowsCodec.decode(Arrays.copyOfRange(body, Integer.BYTES, length)));
        } else if (HeadFrames.hasIds(body) && at - idsFrom > idBytes) {
          idsUntil = Math.min(idsUntil, at);
        } else {
          frames.read(body, sink);
        }
        at += HEADER_BYTES + length;
      }
      sound &= at == size;
    }
    return sound;
  }

  static int rows(Manifest.Entry file) {
    return (int) Objects.requireNonNull(file.outline())[ROWS];
  }

  @Override
  public int rows() {
    return rows(file);
  }

  /** All its rows are earlier than this. */
  long untilMillis() {
    return Objects.requireNonNull(file.outline())[UNTIL_MILLIS];
  }

  @Override
  public Manifest.Entry file() {
    return file;
  }

  @Override
  public Mappable body() {
    return this;
  }

  @Override
  public MappedFile mapped() {
    return mapped;
  }

  @Override
  public MemorySegment bytes(long from, long length) {
    return map(false).asSlice(from, length);
  }

  @Override
  public void keepMapped() {
    var _ = map(true);
  }

  @Override
  public void unmap() {
    bytes = null;
  }

  private synchronized MemorySegment map(boolean keep) {
    MemorySegment known = kept != null ? kept : bytes;
    known = known != null ? known : mapped.mapFor(this);
    bytes = known;
    kept = keep ? known : kept;
    return known;
  }
}
