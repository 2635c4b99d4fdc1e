package io.gridfold.hot.stored;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import io.gridfold.hot.memory.Memory;
import io.gridfold.hot.memory.Space;
import io.gridfold.hot.slab.UnsavedSensors;
import java.lang.foreign.MemorySegment;

/**
 * Where a slab's file has its sensors: every row's code, and the ids of the codes that no earlier
 * file of the slab has. Any thread may call it.
 *
 * @param codesAt the codes in order of leaf and rank, as a {@code Packed} column with an offset for
 *     its address. For {@link OldSensors}, the offset of two ints for each cell: its rows before
 *     the file, and its first block
 * @param indexAt the offset of the ids' {@code SensorIndex}, which ends where the rows begin. For
 *     {@link OldSensors}, that of the blocks' offsets, and of their end
 * @param idsAt the offset of the offsets of groups of {@link #GROUP_IDS} ids, and of their end. An
 *     id is a byte of length, and text
 * @param idBytes the size of those groups
 * @param hashBefore stands for the earlier files' ids, and is 0 in a slab's first file
 * @param hashAfter what the slab's next file has there
 */
record FileSensors(
    long codesAt,
    long indexAt,
    long idsAt,
    int firstCode,
    int endCode,
    long idBytes,
    long hashBefore,
    long hashAfter) {
  static final int GROUP_IDS = UnsavedSensors.GROUP_IDS;

  int ids() {
    return endCode - firstCode;
  }

  boolean has(int code) {
    return firstCode <= code && code < endCode;
  }

  /** Copies the id of a code that it {@link #has}, and returns its length. */
  int readId(Space file, int code, byte[] into, int at) {
    return copy(find(file, code), into, at);
  }

  /** Where such an id can be read, with the rest of its group. */
  long find(Space file, int code) {
    int number = code - firstCode;
    return skip(listed(file, idsAt, number / GROUP_IDS), number % GROUP_IDS);
  }

  /** Has the disk fetch where such an id's group is listed, or once that has come, the group. */
  void announce(Space file, int code, boolean isListed) {
    long ends = Space.FILE + idsAt + (long) Long.BYTES * ((code - firstCode) / GROUP_IDS);
    if (isListed) {
      file.announce(Space.FILE + file.getLong(ends), Space.FILE + file.getLong(ends + Long.BYTES));
    } else {
      file.announce(ends, ends + 2 * Long.BYTES);
    }
  }

  /** The address after so many ids. */
  static long skip(long first, int ids) {
    long id = first;
    for (int left = ids; left > 0; left--) {
      id += 1 + Memory.ALL.get(JAVA_BYTE, id);
    }
    return id;
  }

  /** Copies the text of the id at an address, and returns its length. */
  static int copy(long id, byte[] into, int at) {
    int length = Memory.ALL.get(JAVA_BYTE, id);
    MemorySegment.copy(Memory.ALL, JAVA_BYTE, id + 1, into, at, length);
    return length;
  }

  /** The bytes from one of a list of offsets to the next. */
  static long listed(Space file, long listAt, long index) {
    long ends = file.at(Space.FILE + listAt + Long.BYTES * index, 2 * Long.BYTES);
    long from = Memory.getLong(ends);
    return file.at(Space.FILE + from, Memory.getLong(ends + Long.BYTES) - from);
  }
}
