package io.gridfold.env;

import java.util.IdentityHashMap;
import java.util.Map;

/** Adds up the heap of arrays that several holders may share, each once. One thread uses it. */
public final class HeapArrays {
  private static final long REGION_BYTES = 1 << 20;
  private static final long HEADER_BYTES = 32;

  private final IdentityHashMap<Object, Long> sizes = new IdentityHashMap<>(8);

  /**
   * The size of a page for up to so many bytes. The collector never copies an array of half a
   * region or more, and one that just fills a region fits any that is free. A larger one needs a
   * run of them, for which the collector may have to stop the node and compact the heap.
   */
  public static int page(long bytes) {
    return (int) (bytes < REGION_BYTES / 2 - HEADER_BYTES ? bytes : REGION_BYTES - HEADER_BYTES);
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
