package io.gridfold.sim.world;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file's bytes, apart from its name, and which of them are durable. The world owns it. */
final class SimFile {
  /** What an unsynced write has replaced. */
  private record Overwritten(int offset, byte[] bytes) {}

  private final List<Overwritten> overwritten = new ArrayList<>();
  private byte[] bytes = new byte[0];
  private int dirtyFrom = Integer.MAX_VALUE;
  private int dirtyUntil;
  private int cutOffAt = Integer.MAX_VALUE;
  private int syncs;
  private int length;
  private int syncedLength;
  private @Nullable MemorySegment mapping;

  int length() {
    return length;
  }

  int syncedLength() {
    return syncedLength;
  }

  /** Goes up whenever the durable bytes change, other than by damage. */
  int syncs() {
    return syncs;
  }

  void write(int offset, ByteBuffer source, int count) {
    int end = offset + count;
    if (end > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(end, 2 * length));
    }
    if (offset < syncedLength) {
      overwritten.add(new Overwritten(offset, read(offset, Math.min(end, syncedLength) - offset)));
    }
    source.get(bytes, offset, count);
    dirtyFrom = Math.min(dirtyFrom, offset);
    dirtyUntil = Math.max(dirtyUntil, end);
    length = Math.max(length, end);
    mapping = null;
  }

  byte[] unsynced() {
    return dirtyFrom < dirtyUntil ? read(dirtyFrom, dirtyUntil - dirtyFrom) : new byte[0];
  }

  void truncateAtSync(int newLength) {
    cutOffAt = newLength;
  }

  void sync() {
    length = Math.min(length, cutOffAt);
    cutOffAt = Integer.MAX_VALUE;
    syncedLength = length;
    overwritten.clear();
    dirtyFrom = Integer.MAX_VALUE;
    dirtyUntil = 0;
    syncs++;
  }

  /** What the range held at the last sync, with zeros beyond what was then the end. */
  byte[] readSynced(int offset, int count) {
    byte[] synced = read(offset, count);
    Arrays.fill(synced, Math.clamp((long) syncedLength - offset, 0, count), count, (byte) 0);
    for (Overwritten old : overwritten.reversed()) {
      int from = Math.max(offset, old.offset);
      int until = Math.min(offset + count, old.offset + old.bytes.length);
      if (from < until) {
        System.arraycopy(old.bytes, from - old.offset, synced, from - offset, until - from);
      }
    }
    return synced;
  }

  byte[] read(int offset, int count) {
    return Arrays.copyOfRange(bytes, offset, offset + count);
  }

  /** Off the heap, because a real mapping is, and alignment rules differ between the two. */
  MemorySegment map() {
    if (mapping == null) {
      mapping = Arena.ofAuto().allocate(length, Long.BYTES);
      mapping.copyFrom(MemorySegment.ofArray(bytes).asSlice(0, length));
    }
    return mapping.asReadOnly();
  }

  boolean isMapped() {
    return mapping != null;
  }

  /**
   * Keeps none, some or all of the unsynced bytes, perhaps with a hole of older ones among them.
   */
  void tear(RandomGenerator random) {
    if (dirtyFrom < dirtyUntil) {
      int kept =
          switch (random.nextInt(4)) {
            case 0 -> dirtyUntil;
            case 1 -> random.nextInt(dirtyFrom, dirtyUntil);
            default -> dirtyFrom;
          };
      if (dirtyFrom < kept && random.nextInt(3) == 0) {
        int holeStart = random.nextInt(dirtyFrom, kept);
        undo(holeStart, random.nextInt(holeStart, kept) + 1);
      }
      undo(kept, dirtyUntil);
      length = Math.max(syncedLength, kept);
      sync();
      mapping = null;
    }
  }

  private void undo(int from, int until) {
    System.arraycopy(readSynced(from, until - from), 0, bytes, from, until - from);
  }

  /** A mapping shows the flip at once, as it does when its page has left the cache. */
  void flipBit(RandomGenerator random, long untilByte) {
    int at = random.nextInt((int) Math.min(length, untilByte));
    bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    if (mapping != null) {
      mapping.set(ValueLayout.JAVA_BYTE, at, bytes[at]);
    }
  }

  SimFile durableCopy() {
    var copy = new SimFile();
    copy.write(0, ByteBuffer.wrap(bytes), length);
    copy.sync();
    return copy;
  }
}
