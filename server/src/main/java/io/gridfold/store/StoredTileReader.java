package io.gridfold.store;

import io.gridfold.cell.Run;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.hot.stored.SlabSalvage;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Scan;
import io.gridfold.reading.StoredRows;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives every row of a tile's folder that no store has open, a few at a time, and changes nothing.
 * It blocks on the disk, and throws {@link DamagedFileException} rather than leave a row out. One
 * thread uses it at a time.
 */
public final class StoredTileReader implements AutoCloseable {
  private final Disk disk;
  private final Folder folder;
  private final List<MemorySegment> mapped = new ArrayList<>();
  private final ArrayDeque<Supplier<Iterator<StoredRows>>> files = new ArrayDeque<>();
  private Iterator<StoredRows> rows = Collections.emptyIterator();

  public StoredTileReader(Disk disk, String path) {
    this.disk = disk;
    folder = new Folder(disk, new Mappings(disk, 0), path);
  }

  /** Call it once, first. */
  public void open() {
    if (!(folder.readManifest() instanceof Manifest manifest)) {
      throw new DamagedFileException(folder.manifestPath(), "it is missing");
    }
    manifest.segments().forEach(folder::verify);
    var slabs = new SlabSalvage();
    for (Manifest.Entry file : manifest.segments()) {
      String path = folder.pathOf(file.name());
      switch (file.kind()) {
        case SEGMENT -> files.add(() -> Run.open(path, map(path)).scan(Box.ALL, Scan.ALL));
        case HEAD -> files.add(() -> readHead(file));
        case SLAB -> {
          var _ = slabs.add(path, map(path), file.outline());
        }
      }
    }
    slabs.cursors().forEach(cursor -> files.add(() -> undated(cursor.get())));
  }

  /** Null after the last. */
  public @Nullable Rows next() {
    return DamagedFileException.<@Nullable Rows>whileMapped(() -> {
      while (!rows.hasNext() && !files.isEmpty()) {
        rows = files.remove().get();
      }
      return rows.hasNext() ? rows.next().rows() : null;
    });
  }

  @Override
  public void close() {
    mapped.forEach(disk::discard);
    mapped.clear();
  }

  private Iterator<StoredRows> readHead(Manifest.Entry file) {
    var frames = new ArrayList<Rows>();
    folder.readHead(file, frames::add);
    return undated(frames.iterator());
  }

  private static Iterator<StoredRows> undated(Iterator<Rows> batches) {
    return StoredRows.of(batches, some -> StoredRows.of(some, Long.MAX_VALUE));
  }

  private MemorySegment map(String path) {
    mapped.add(disk.map(path));
    return mapped.getLast();
  }
}
