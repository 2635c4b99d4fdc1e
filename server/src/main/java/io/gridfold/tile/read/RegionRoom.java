package io.gridfold.tile.read;

import io.gridfold.env.HeapShare;
import io.gridfold.reading.Buckets;
import io.gridfold.reading.Selection;
import io.gridfold.region.Region;
import java.util.List;

/**
 * Bounds the heap that other nodes' regions take here once they are prepared. A node's own are in
 * their requests' leases. Any thread may call.
 */
final class RegionRoom {
  private final long sharedBytes;

  /** One read by itself may pass the share, by as much as a gateway of this size lets through. */
  private final long mostBytes;

  private long usedBytes;

  RegionRoom(long memoryBytes) {
    sharedBytes = HeapShare.WAITING_SEARCHES.of(memoryBytes);
    mostBytes = memoryBytes / 2;
  }

  static long bytesOf(List<Buckets> parts) {
    long bytes = 0;
    for (Buckets part : parts) {
      if (part.selection() instanceof Selection selection) {
        bytes += selection.regions().stream().mapToLong(Region::heapBytes).sum();
      }
    }
    return bytes;
  }

  /** Says whether there was room. */
  synchronized boolean take(long bytes) {
    boolean fits = usedBytes + bytes <= (usedBytes == 0 ? mostBytes : sharedBytes);
    usedBytes += fits ? bytes : 0;
    return fits;
  }

  synchronized void giveBack(long bytes) {
    usedBytes -= bytes;
  }
}
