package io.gridfold.hot.slab;

import io.gridfold.env.HeapArrays;
import io.gridfold.reading.SensorNames;

/**
 * The ids of the sensors that an open slab's rows name by their codes. One id may have several
 * codes. The arrays may be longer than it needs, and nobody changes the part that it uses.
 *
 * @param offsets the id of code {@code i} is the UTF-8 text from {@code offsets[i]} up to {@code
 *     offsets[i + 1]}
 */
public record SensorIds(int size, int[] offsets, byte[] text) implements SensorNames {
  public static final SensorIds NONE = new SensorIds(0, new int[1], new byte[0]);

  public long heapBytes() {
    return size == 0
        ? 0
        : HeapArrays.taken(text.length) + HeapArrays.taken((long) Integer.BYTES * offsets.length);
  }

  public void addTo(HeapArrays arrays) {
    arrays.add(text, heapBytes());
  }

  @Override
  public int id(int code, byte[] into, int at) {
    int length = offsets[code + 1] - offsets[code];
    System.arraycopy(text, offsets[code], into, at, length);
    return length;
  }
}
