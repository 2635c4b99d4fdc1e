package io.gridfold.tile.read;

import io.gridfold.admission.Asker;
import io.gridfold.admission.FairShares;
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

  private final FairShares<Object> reads = new FairShares<>();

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

  /**
   * Says whether there was room. A token's reads leave a quarter to others' first ones, and an
   * outsize read counts for the rest.
   */
  synchronized boolean take(Object read, Asker asker, long bytes) {
    long mostCounted = sharedBytes / 4 * 3;
    long counted = Math.min(bytes, mostCounted);
    boolean fits =
        bytes <= mostBytes
            && reads.total() + counted <= (reads.heldBy(asker) == 0 ? sharedBytes : mostCounted);
    if (fits) {
      reads.put(read, asker, counted);
    }
    return fits;
  }

  synchronized void giveBack(Object read) {
    reads.remove(read);
  }
}
