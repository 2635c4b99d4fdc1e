package io.gridfold.cell;

import java.util.Arrays;

/** Numbers the distinct sensors of a draft from 0. One thread uses it. */
final class Sensors {
  private final HashIndex index = new HashIndex();
  private int[] offsets = new int[16];
  private byte[] bytes = new byte[128];
  private int size;

  int size() {
    return size;
  }

  byte[] bytes() {
    return bytes;
  }

  /** Where a sensor's text starts, and the one before it ends. */
  int offset(int code) {
    return offsets[code];
  }

  /** Makes room for this many sensors in all. */
  void expect(int sensors) {
    if (sensors >= offsets.length) {
      offsets = Arrays.copyOf(offsets, Math.max(sensors + 1, 2 * offsets.length));
    }
    index.expect(sensors);
  }

  int code(byte[] text, int from, int length, int hash) {
    expect(size + 1);
    int slot = index.first(hash);
    for (; index.number(slot) >= 0; slot = index.next(hash, slot)) {
      int code = index.number(slot);
      if (Arrays.equals(bytes, offsets[code], offsets[code + 1], text, from, from + length)) {
        return code;
      }
    }
    int at = offsets[size];
    if (at + length > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (at + length));
    }
    System.arraycopy(text, from, bytes, at, length);
    index.put(slot, hash, size);
    offsets[++size] = at + length;
    return size - 1;
  }
}
