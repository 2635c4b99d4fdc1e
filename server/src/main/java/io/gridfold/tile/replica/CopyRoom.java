package io.gridfold.tile.replica;

import io.gridfold.intake.log.DiskReserve;
import io.gridfold.ledger.Context;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides whether a copy of a tile fits on the disk, above the reserve and beside the copies that
 * are under way. Owned by the main loop.
 */
final class CopyRoom {
  /** Where an offered copy fits. */
  enum Fit {
    BESIDE_THE_OLD,
    IN_PLACE_OF_THE_OLD,
    NOT
  }

  private record Shortage(long neededBytes, long offeredAtNanos) {}

  private final Context context;
  private final DiskReserve reserve;
  private final Map<Replica, Long> unwrittenBytes = new HashMap<>();
  private final Map<Replica, Shortage> shortages = new HashMap<>();

  CopyRoom(Context context, DiskReserve reserve) {
    this.context = context;
    this.reserve = reserve;
  }

  /** One that did not fit asks again now and then, since a retention may have shrunk the tile. */
  boolean isWorthAsking(Replica replica) {
    return !(shortages.get(replica) instanceof Shortage last)
        || last.neededBytes <= roomBytes(reserve.freeBytes())
        || context.nowNanos() - last.offeredAtNanos > context.tuning().checkpointNanos();
  }

  /**
   * A copy that goes beside the replica's old files has its room until it {@link #end}s. It takes
   * their place if it would leave less room than the buffer takes, since the leader would then trim
   * that past this node's other tiles.
   */
  Fit claim(Replica replica, long copyBytes, long oldBytes, long freeBytes) {
    long roomBytes = roomBytes(freeBytes);
    if (copyBytes - oldBytes > roomBytes) {
      shortages.put(replica, new Shortage(copyBytes - oldBytes, context.nowNanos()));
      return Fit.NOT;
    }
    shortages.remove(replica);
    if (oldBytes > 0 && copyBytes > roomBytes - reserve.bufferBytes()) {
      return Fit.IN_PLACE_OF_THE_OLD;
    }
    unwrittenBytes.put(replica, copyBytes);
    return Fit.BESIDE_THE_OLD;
  }

  void onWritten(Replica replica, long bytes) {
    unwrittenBytes.computeIfPresent(replica, (_, left) -> left - bytes);
  }

  void end(Replica replica) {
    unwrittenBytes.remove(replica);
  }

  /** Whether some copy that is still needed did not fit. */
  boolean isShort() {
    shortages.keySet().removeIf(replica -> replica.retired || replica.follower != null);
    return !shortages.isEmpty();
  }

  /** For the status. It names a full disk anyway. */
  List<String> warnings() {
    return !isShort() || !unwrittenBytes.isEmpty() || !reserve.allowsMore()
        ? List.of()
        : List.of(
            "The disk of node "
                + context.self()
                + " has no room for a tile that it should hold. Make room, set a retention, or add a node.");
  }

  private long roomBytes(long freeBytes) {
    return freeBytes
        - reserve.keptBytes()
        - unwrittenBytes.values().stream().mapToLong(Long::longValue).sum();
  }
}
