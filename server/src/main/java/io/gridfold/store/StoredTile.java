package io.gridfold.store;

import io.gridfold.cell.RunSalvage;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.Loss;
import io.gridfold.reading.Rows;
import java.util.List;
import java.util.function.Consumer;

/**
 * A tile's folder that no store has open. Only {@link #delete} changes it. It blocks on the disk.
 */
public final class StoredTile {
  private final Disk disk;
  private final Folder folder;

  public StoredTile(Disk disk, String path) {
    this.disk = disk;
    folder = new Folder(disk, new Mappings(disk, 0), path);
  }

  /** The cut of its checkpoint, or 0 if it has no manifest that can be read. */
  public long cut() {
    try {
      return folder.readManifest() instanceof Manifest manifest ? manifest.cut() : 0;
    } catch (DamagedFileException _) {
      return 0;
    }
  }

  /**
   * Compares every byte with the manifest, and throws {@link DamagedFileException} if one differs.
   */
  public void verify() {
    if (folder.readManifest() instanceof Manifest manifest) {
      folder.verify(manifest);
    }
  }

  /** The size of its segments, whether or not a manifest names them. */
  public long bytes() {
    return folder.segmentNumbers().stream()
        .mapToLong(number -> disk.size(folder.pathOf(Manifest.Entry.name(number))))
        .sum();
  }

  public void delete() {
    folder.clear();
  }

  public boolean hasSegments() {
    return !folder.segmentNumbers().isEmpty();
  }

  /** Hands over the rows of every sound block, and tells of all else. */
  public void salvage(Consumer<Rows> saved, Consumer<Loss> losses) {
    for (long number : segmentsToSalvage(losses)) {
      String path = folder.pathOf(Manifest.Entry.name(number));
      try {
        byte[] bytes = disk.read(path, 0, Math.toIntExact(disk.size(path)));
        long lostRows = RunSalvage.read(path, bytes, saved);
        if (lostRows > 0) {
          losses.accept(new Loss(path + " has damaged blocks", lostRows));
        }
      } catch (DamagedFileException damage) {
        losses.accept(Loss.uncounted(String.valueOf(damage.getMessage())));
      }
    }
  }

  private List<Long> segmentsToSalvage(Consumer<Loss> losses) {
    String problem = folder.manifestPath() + " is missing";
    try {
      if (folder.readManifest() instanceof Manifest manifest) {
        return manifest.segments().stream().map(Manifest.Entry::number).toList();
      }
    } catch (DamagedFileException damage) {
      problem = String.valueOf(damage.getMessage());
    }
    losses.accept(
        Loss.uncounted(
            problem + ". The segments beside it were read, but there may have been more"));
    return folder.segmentNumbers();
  }
}
