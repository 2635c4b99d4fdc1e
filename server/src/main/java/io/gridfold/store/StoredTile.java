package io.gridfold.store;

import io.gridfold.cell.RunSalvage;
import io.gridfold.env.Checksums;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.Loss;
import io.gridfold.hot.stored.SlabSalvage;
import io.gridfold.reading.Rows;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A tile's folder that no store has open. It only reads, and blocks on the disk. */
public final class StoredTile {
  /** It has no entry if the manifest cannot be read. */
  private record Found(String name, Manifest.@Nullable Entry entry) {}

  private final Disk disk;
  private final Folder folder;

  public StoredTile(Disk disk, String path) {
    this.disk = disk;
    folder = new Folder(disk, new Mappings(disk, 0), path);
  }

  /** What a manifest says of when it was written. */
  public record Age(long cut, @Nullable Origin origin) {
    private static final Age NONE = new Age(0, null);
  }

  /** Its cut is 0 if it has no manifest that can be read. */
  public Age age() {
    try {
      return folder.readManifest() instanceof Manifest manifest
          ? new Age(manifest.cut(), manifest.origin())
          : Age.NONE;
    } catch (DamagedFileException _) {
      return Age.NONE;
    }
  }

  /**
   * Compares every byte with the manifest, and throws {@link DamagedFileException} if one differs.
   */
  public void verify() {
    if (folder.readManifest() instanceof Manifest manifest) {
      manifest.segments().forEach(folder::verify);
    }
  }

  public boolean hasSegments() {
    return !folder.fileNames().isEmpty();
  }

  /** Hands over the rows of every sound block, and tells of all else. */
  public void salvage(Consumer<Rows> saved, Consumer<Loss> losses) {
    // A slab's files need each other, and memory need hold only one slab's at a time.
    var bySlab = new TreeMap<Long, List<Found>>();
    for (Found file : find(losses)) {
      String path = folder.pathOf(file.name);
      try {
        long lostRows =
            switch (Objects.requireNonNull(Manifest.Kind.ofFile(file.name))) {
              case SEGMENT -> salvageRun(path, file.entry, saved);
              case HEAD -> salvageHead(path, file.entry, saved);
              case SLAB -> {
                bySlab.computeIfAbsent(slabOf(file), _ -> new ArrayList<>()).add(file);
                yield 0;
              }
            };
        if (lostRows > 0) {
          losses.accept(new Loss(path + " has damaged blocks", lostRows));
        }
      } catch (DamagedFileException damage) {
        losses.accept(lossBy(damage));
      }
    }
    bySlab.values().forEach(files -> salvageSlab(files, saved, losses));
  }

  private List<Found> find(Consumer<Loss> losses) {
    String problem = folder.manifestPath() + " is missing";
    try {
      if (folder.readManifest() instanceof Manifest manifest) {
        return manifest.segments().stream().map(entry -> new Found(entry.name(), entry)).toList();
      }
    } catch (DamagedFileException damage) {
      problem = String.valueOf(damage.getMessage());
    }
    losses.accept(
        Loss.uncounted(
            problem + ". The segments beside it were read, but there may have been more"));
    return folder.fileNames().stream().map(name -> new Found(name, null)).toList();
  }

  private static Loss lossBy(DamagedFileException damage) {
    return Loss.uncounted(String.valueOf(damage.getMessage()));
  }

  private long slabOf(Found file) {
    if (file.entry != null && file.entry.outline() instanceof long[] outline) {
      return SlabSalvage.slabOf(folder.pathOf(file.name), outline);
    }
    try (var arena = Arena.ofConfined()) {
      return read(file, arena, new SlabSalvage());
    }
  }

  private void salvageSlab(List<Found> files, Consumer<Rows> saved, Consumer<Loss> losses) {
    var slab = new SlabSalvage();
    try (var arena = Arena.ofConfined()) {
      for (Found file : files) {
        try {
          read(file, arena, slab);
        } catch (DamagedFileException damage) {
          losses.accept(lossBy(damage));
        }
      }
      slab.read(saved, losses);
    }
  }

  /**
   * A bad sector in a mapping would cost the whole file, and a slab may be too large for the heap.
   */
  private long read(Found file, Arena arena, SlabSalvage into) {
    String path = folder.pathOf(file.name);
    MemorySegment bytes = arena.allocate(disk.size(path), Long.BYTES);
    for (long at = 0; at < bytes.byteSize(); at += Disk.HUGE_PAGE_BYTES) {
      byte[] some =
          disk.read(path, at, (int) Math.min(Disk.HUGE_PAGE_BYTES, bytes.byteSize() - at));
      bytes.asSlice(at).copyFrom(MemorySegment.ofArray(some));
    }
    return into.add(path, bytes, file.entry == null ? null : file.entry.outline());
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
