package io.gridfold.hot.memory;

import io.gridfold.env.DamagedFileException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * A slab's file as a run of checked bytes. The file is pages of 1 KiB that each end with a check,
 * and an <b>offset</b> counts only the bytes between the checks. A check also depends on the page's
 * number and on the file's salt, so a page from elsewhere fails it. Any thread may read.
 */
public final class Pages {
  public static final int BYTES = 1_024;
  public static final int BODY_BYTES = BYTES - Integer.BYTES;

  private final String name;
  private final MemorySegment file;
  private final int salt;
  private final Consumer<MemorySegment> readAhead;
  private final boolean mending;

  /** While it is {@code mending}, {@link #read} undoes one flipped bit in each page. */
  public Pages(
      String name,
      MemorySegment file,
      int salt,
      Consumer<MemorySegment> readAhead,
      boolean mending) {
    this.mending = mending;
    this.name = name;
    this.file = file;
    this.salt = salt;
    this.readAhead = readAhead;
  }

  /** The check of a page whose body has this CRC32C. Given a page's check, it gives the salt. */
  static int check(CRC32C body, long page, int salt) {
    return (int) body.getValue() ^ ((int) page * 0x9E3779B1) ^ salt;
  }

  public MemorySegment file() {
    return file;
  }

  /** The offset after the last. */
  public long size() {
    return file.byteSize() / BYTES * BODY_BYTES;
  }

  /** Has the disk fetch a range of offsets, without waiting for it. */
  void announce(long from, long until) {
    announceBytes(from / BODY_BYTES * BYTES, Math.ceilDiv(until, BODY_BYTES) * BYTES);
  }

  /** The same for a range of the file's own bytes. */
  public void announceBytes(long from, long until) {
    long end = Math.min(until, file.byteSize());
    if (0 <= from && from < end) {
      readAhead.accept(file.asSlice(from, end - from));
    }
  }

  /**
   * Copies some pages' bodies to the start of a little-endian buffer, which must have room for one
   * check more. It checks the copies, so a bit that flips at any time is noticed.
   */
  void copy(long firstPage, int count, ByteBuffer into, CRC32C crc) {
    copy(firstPage, count, into, crc, false);
  }

  private void copy(long firstPage, int count, ByteBuffer into, CRC32C crc, boolean mends) {
    if (firstPage < 0 || firstPage + count > file.byteSize() / BYTES) {
      throw damaged("it is too short");
    }
    MemorySegment copies = MemorySegment.ofBuffer(into.clear());
    for (int i = 0, at = 0; i < count; i++, at += BODY_BYTES) {
      MemorySegment.copy(file, (firstPage + i) * BYTES, copies, at, BYTES);
      if (saltOf(into, at, firstPage + i, crc) != salt
          && !(mends && mend(into, at, firstPage + i, crc))) {
        throw damaged("page " + (firstPage + i) + " fails its checksum");
      }
    }
  }

  /** A checked copy of a range, on the heap. */
  public ByteBuffer read(long offset, int bytes) {
    announce(offset, offset + bytes);
    int skipped = Math.floorMod(offset, BODY_BYTES);
    int count = Math.ceilDiv(skipped + bytes, BODY_BYTES);
    var copy = ByteBuffer.allocate(count * BYTES).order(Memory.ORDER);
    copy(Math.floorDiv(offset, BODY_BYTES), count, copy, new CRC32C(), mending);
    return copy.clear().slice(skipped, bytes).order(Memory.ORDER);
  }

  private boolean mend(ByteBuffer copy, int at, long page, CRC32C crc) {

    for (int bit = Byte.SIZE * at; bit < Byte.SIZE * (at + BYTES); bit++) {
      byte found = copy.clear().get(bit >> 3);
      copy.put(bit >> 3, (byte) (found ^ (1 << (bit & 7))));
      if (saltOf(copy, at, page, crc) == salt) {
        return true;
      }
      copy.clear().put(bit >> 3, found);
    }
    return false;
  }

  /** The salt under which a page's copy passes its check. */
  private static int saltOf(ByteBuffer copy, int at, long page, CRC32C crc) {
    int found = copy.clear().getInt(at + BODY_BYTES);
    crc.reset();
    crc.update(copy.limit(at + BODY_BYTES).position(at));
    return check(crc, page, found);
  }

  /** The first salt on which two of a file's pages agree, or else 0. */
  public static int saltOf(MemorySegment file) {
    var seen = new HashSet<Integer>();
    for (long page = 0; page < file.byteSize() / BYTES; page++) {
      byte[] copy = file.asSlice(page * BYTES, BYTES).toArray(ValueLayout.JAVA_BYTE);
      int salt = saltOf(ByteBuffer.wrap(copy).order(Memory.ORDER), 0, page, new CRC32C());
      if (!seen.add(salt)) {
        return salt;
      }
    }
    return 0;
  }

  DamagedFileException damaged(String problem) {
    return new DamagedFileException(name, problem);
  }
}
