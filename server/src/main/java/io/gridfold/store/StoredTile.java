package io.gridfold.store;

import io.gridfold.cell.RunSalvage;
import io.gridfold.env.Checksums;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.Loss;
import io.gridfold.hot.SlabSalvage;
import io.gridfold.reading.Rows;
import java.util.ArrayList;
import java.util.Objects;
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

  /** The size of its files, whether or not a manifest names them. */
  public long bytes() {
    return folder.fileNames().stream().mapToLong(name -> disk.size(folder.pathOf(name))).sum();
  }

  public void delete() {
    folder.clear();
  }

  public boolean hasSegments() {
    return !folder.fileNames().isEmpty();
  }

  /** Hands over the rows of every sound block, and tells of all else. */
  public void salvage(Consumer<Rows> saved, Consumer<Loss> losses) {
    var slabs = new SlabSalvage();
    salvage(slabs, saved, losses);
    slabs.read(saved, losses);
  }

  /** A slab's files need each other, so they are only gathered. */
  private void salvage(SlabSalvage slabs, Consumer<Rows> saved, Consumer<Loss> losses) {
    String problem = folder.manifestPath() + " is missing";
    try {
      if (folder.readManifest() instanceof Manifest manifest) {
        manifest.segments().forEach(entry -> salvage(entry.name(), entry, slabs, saved, losses));
        return;
      }
    } catch (DamagedFileException damage) {
      problem = String.valueOf(damage.getMessage());
    }
    losses.accept(
        Loss.uncounted(
            problem + ". The segments beside it were read, but there may have been more"));
    folder.fileNames().forEach(name -> salvage(name, null, slabs, saved, losses));
  }

  private void salvage(
      String name,
      Manifest.@Nullable Entry entry,
      SlabSalvage slabs,
      Consumer<Rows> saved,
      Consumer<Loss> losses) {
    String path = folder.pathOf(name);
    try {
      long lostRows =
          switch (Objects.requireNonNull(Manifest.Kind.ofFile(name))) {
            case SEGMENT -> salvageRun(path, entry, saved);
            case HEAD -> salvageHead(path, entry, saved);
            case SLAB -> {
              slabs.add(path, disk.map(path), entry == null ? null : entry.outline());
              yield 0;
            }
          };
      if (lostRows > 0) {
        losses.accept(new Loss(path + " has damaged blocks", lostRows));
      }
    } catch (DamagedFileException damage) {
      losses.accept(Loss.uncounted(String.valueOf(damage.getMessage())));
    }
  }

  /** Returns how many rows are lost. */
  private long salvageRun(String path, Manifest.@Nullable Entry entry, Consumer<Rows> saved) {
    byte[] bytes = disk.read(path, 0, Math.toIntExact(disk.size(path)));
    if (entry != null && isAnother(path, bytes, entry)) {
      throw new DamagedFileException(path, "it is not the segment that was written");
    }
    return RunSalvage.read(path, bytes, saved);
  }

  /** The same. A sound head that does not match the manifest may be of any dataset. */
  private long salvageHead(String path, Manifest.@Nullable Entry entry, Consumer<Rows> saved) {
    var found = new ArrayList<Rows>();
    boolean sound = HeadFile.read(disk, path, found::add);
    if (sound && entry != null) {
      folder.readHead(entry, _ -> {});
    }
    found.forEach(saved);
    if (entry == null && !sound) {
      throw new DamagedFileException(path, "it fails its checksum");
    }
    return entry == null ? 0 : HeadFile.rows(entry) - found.stream().mapToLong(Rows::size).sum();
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
