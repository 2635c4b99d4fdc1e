package io.gridfold.tile.replica;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.DataLossException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.ledger.Context;
import io.gridfold.store.Checkpoint;
import io.gridfold.tile.TileFolders;

/**
 * Deals with a tile whose files are no good and that no other node holds. If they were deleted
 * under the running node, its mappings still show them, and they are written again. Otherwise a
 * lone node stops. Owned by the main loop.
 */
final class OnlyCopy {
  private final Disk disk;
  private final Acquirer.Attempt attempt;

  OnlyCopy(Context context, Acquirer.Attempt attempt) {
    disk = context.env().disk();
    this.attempt = attempt;
  }

  void start() {
    Replica replica = attempt.replica;
    if (replica.mapped == null) {
      throw new DataLossException(
          (replica.damage == null
                  ? replica.folder() + " is missing, or older than the ledger"
                  : replica.damage.getMessage())
              + ", and no other node has that tile");
    }
    Checkpoint mapped = replica.mapped.checkpoint();
    String folder = TileFolders.incoming(replica.tile.shape());
    attempt.onDisk(
        () -> {
          mapped.files().forEach(file -> write(folder, file));
          return mapped;
        },
        _ -> attempt.install(mapped.manifest(), mapped.cut()));
  }

  private void write(String folder, Checkpoint.File file) {
    try {
      DamagedFileException.whileMapped(() -> file.writeTo(disk, folder));
    } catch (DiskFullException full) {
      disk.delete(folder);
      throw full;
    }
  }
}
