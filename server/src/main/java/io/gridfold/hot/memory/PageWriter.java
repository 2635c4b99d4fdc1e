package io.gridfold.hot.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.gridfold.env.Checksums;
import io.gridfold.env.Disk;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Turns a stream of bytes into {@link Pages}. The thread that makes it uses it. */
public final class PageWriter {
  private final Consumer<ByteBuffer> out;
  private final int salt;
  private final CRC32C crc = new CRC32C();

  /** The pages that have not been handed on. The last is not full. */
  private byte[] pages = new byte[16 * Pages.BYTES];

  private int size;
  private long offset;
  private long digest;

  public PageWriter(Consumer<ByteBuffer> out, int salt) {
    this.out = out;
    this.salt = salt;
  }

  /** Where the next byte goes. */
  public long offset() {
    return offset;
  }

  /** A hash of all the bytes so far. */
  public long digest() {
    return digest + Checksums.crc32c(pages, size - size % Pages.BYTES, size % Pages.BYTES);
  }

  public void put(MemorySegment bytes, long from, long length) {
    for (long at = from, until = from + length; at < until; ) {
      int room = Pages.BODY_BYTES - size % Pages.BYTES;
      int some = (int) Math.min(room, until - at);
      MemorySegment.copy(bytes, JAVA_BYTE, at, pages, size, some);
      at += some;
      size += some;
      offset += some;
      if (some == room) {
        seal();
      }
    }
  }

  public void put(long[] words) {
    put(MemorySegment.ofArray(words), 0, (long) Long.BYTES * words.length);
  }

  public void putZeros(long length) {
    if (length != 0) {
      put(MemorySegment.ofArray(new byte[Math.toIntExact(length)]), 0, length);
    }
  }

  /** Adds zeros until just so many bytes are left of a page. */
  public void leave(int bytes) {
    putZeros(Math.floorMod(-bytes - offset, Pages.BODY_BYTES));
  }

  /** Hands on the rest. The last page must be full. */
  public void finish() {
    if (size % Pages.BYTES != 0) {
      throw new IllegalStateException("a file ends within a page, at offset " + offset);
    }
    if (size > 0) {
      out.accept(ByteBuffer.wrap(pages, 0, size));
      size = 0;
    }
  }

  private void seal() {
    crc.reset();
    crc.update(pages, size - Pages.BODY_BYTES, Pages.BODY_BYTES);
    int check = Pages.check(crc, offset / Pages.BODY_BYTES - 1, salt);
    ByteBuffer.wrap(pages).order(Memory.ORDER).putInt(size, check);
    size += Integer.BYTES;
    digest = Long.rotateLeft((digest + check) * 0xD1342543DE82EF95L, Integer.SIZE);
    if (size == Disk.HUGE_PAGE_BYTES) {
      finish();
    } else if (size == pages.length) {
      pages = Arrays.copyOf(pages, 2 * size);
    }
  }
}
