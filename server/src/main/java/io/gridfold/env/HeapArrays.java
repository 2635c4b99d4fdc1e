package io.gridfold.env;

import java.util.IdentityHashMap;
import java.util.Map;

/** Adds up the heap of arrays that several holders may share, each once. One thread uses it. */
public final class HeapArrays {
  private static final long REGION_BYTES = 1 << 20;

  private final IdentityHashMap<Object, Long> sizes = new IdentityHashMap<>(8);

  /** What an array of this size takes. The collector gives a large one whole regions. */
  public static long taken(long bytes) {
    return bytes < REGION_BYTES / 2 ? bytes : (bytes / REGION_BYTES + 1) * REGION_BYTES;
  }

  /** Notes an array, whose size may include others that live exactly as long. */
  public void add(Object array, long bytes) {
    sizes.put(array, bytes);
  }

  /** The size of those that are not among some others. */
  public long bytesBeyond(HeapArrays others) {
    long bytes = 0;
    for (Map.Entry<Object, Long> array : sizes.entrySet()) {
      bytes += others.sizes.containsKey(array.getKey()) ? 0 : array.getValue();
    }
    return bytes;
  }
}
