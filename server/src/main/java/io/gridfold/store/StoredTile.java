package io.gridfold.store;

import io.gridfold.cell.RunSalvage;
import io.gridfold.env.Checksums;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.Loss;
import io.gridfold.reading.Rows;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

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
    String problem = folder.manifestPath() + " is missing";
    try {
      if (folder.readManifest() instanceof Manifest manifest) {
        manifest.segments().forEach(entry -> salvage(entry.number(), entry, saved, losses));
        return;
      }
    } catch (DamagedFileException damage) {
      problem = String.valueOf(damage.getMessage());
    }
    losses.accept(
        Loss.uncounted(
            problem + ". The segments beside it were read, but there may have been more"));
    folder.segmentNumbers().forEach(number -> salvage(number, null, saved, losses));
  }

  private void salvage(
      long number, Manifest.@Nullable Entry entry, Consumer<Rows> saved, Consumer<Loss> losses) {
    String path = folder.pathOf(Manifest.Entry.name(number));
    try {
      byte[] bytes = disk.read(path, 0, Math.toIntExact(disk.size(path)));
      if (entry != null && isAnother(path, bytes, entry)) {
        throw new DamagedFileException(path, "it is not the segment that was written");
      }
      long lostRows = RunSalvage.read(path, bytes, saved);
      if (lostRows > 0) {
        losses.accept(new Loss(path + " has damaged blocks", lostRows));
      }
    } catch (DamagedFileException damage) {
      losses.accept(Loss.uncounted(String.valueOf(damage.getMessage())));
    }
  }

  /**
   * Another segment under this name passes all its own checks, and its rows may be of any dataset.
   * Damage fails the manifest's checksum too, but fails one of those as well, and leaves the size
   * and the outline as they were.
   */
  private static boolean isAnother(String path, byte[] bytes, Manifest.Entry entry) {
    return Checksums.crc32c(bytes) != entry.crc32c()
        && (RunSalvage.isSound(path, bytes)
            || (entry.outline() instanceof long[] outline
                && RunSalvage.isAnother(path, bytes, outline))
            || bytes.length != entry.bytes());
  }
}
