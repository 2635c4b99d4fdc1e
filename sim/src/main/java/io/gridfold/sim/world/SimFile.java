package io.gridfold.sim.world;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file's bytes, apart from its name, and how many of them are durable. The world owns it. */
final class SimFile {
  private byte[] bytes = new byte[0];
  private int length;
  private int syncedLength;
  private @Nullable MemorySegment mapping;

  int length() {
    return length;
  }

  int syncedLength() {
    return syncedLength;
  }

  void append(ByteBuffer source, int count) {
    if (length + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(length + count, 2 * length));
    }
    source.get(bytes, length, count);
    length += count;
    mapping = null;
  }

  byte[] unsynced() {
    return read(syncedLength, length - syncedLength);
  }

  void sync() {
    syncedLength = length;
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

  /** Keeps none, some or all of the unsynced bytes, perhaps with a hole of zeros among them. */
  void tear(RandomGenerator random) {
    if (syncedLength < length) {
      length =
          switch (random.nextInt(4)) {
            case 0 -> length;
            case 1 -> random.nextInt(syncedLength, length);
            default -> syncedLength;
          };
      if (syncedLength < length && random.nextInt(3) == 0) {
        int holeStart = random.nextInt(syncedLength, length);
        Arrays.fill(bytes, holeStart, random.nextInt(holeStart, length) + 1, (byte) 0);
      }
      syncedLength = length;
      mapping = null;
    }
  }

  /** A mapping shows the flip at once, as it does when its page has left the cache. */
  void flipBit(RandomGenerator random) {
    int at = random.nextInt(length);
    bytes[at] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    if (mapping != null) {
      mapping.set(ValueLayout.JAVA_BYTE, at, bytes[at]);
    }
  }

  SimFile durableCopy() {
    var copy = new SimFile();
    copy.append(ByteBuffer.wrap(bytes), length);
    copy.sync();
    return copy;
  }
}
