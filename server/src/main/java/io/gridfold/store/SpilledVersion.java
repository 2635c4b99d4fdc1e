package io.gridfold.store;

import io.gridfold.env.Checksums;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.env.Hold;
import io.gridfold.env.OutdatedException;
import io.gridfold.env.Turn;
import io.gridfold.reading.Box;
import io.gridfold.reading.Rows;
import io.gridfold.reading.RowsCodec;
import io.gridfold.reading.Scan;
import io.gridfold.reading.StoredRows;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Some box of a version, with the rows of its head, tails and unsaved bins moved to a file, so that
 * a slow reader keeps neither them nor their sensors in the heap. The file has a name only while it
 * is written. The caller goes on holding the version's own files. Any thread may read it.
 */
public final class SpilledVersion implements Scannable, Hold {
  /** One is written at a time. */
  public static final String FILE = "export-spill";

  private record Page(Box bounds, int rows, long offset, int length, int crc32c) {}

  private final Version rest;
  private final List<Page> pages;
  private final MemorySegment file;
  private final Disk disk;

  private SpilledVersion(Version rest, List<Page> pages, MemorySegment file, Disk disk) {
    this.rest = rest;
    this.pages = pages;
    this.file = file;
    this.disk = disk;
  }

  /**
   * Blocks on the disk. Throws {@link DiskFullException} if it would leave less than so many bytes
   * free.
   */
  public static SpilledVersion write(TileVersion whole, Box box, Disk disk, long leftBytes) {
    var version = (Version) whole;
    Version saved = version.savedOnly();
    var parts = new ArrayList<>(version.hot().binScansBeyond(saved.hot(), box));
    parts.addAll(version.heapScans(box, Scan.ALL));
    long roomBytes = disk.freeBytes() - leftBytes;
    var pages = new ArrayList<Page>();
    try {
      try (Disk.Output out = disk.create(FILE)) {
        for (var part : parts) {
          part.get().forEachRemaining(batch -> append(batch, out, pages, roomBytes));
        }
      }
      return new SpilledVersion(
          saved, pages, pages.isEmpty() ? MemorySegment.NULL : disk.map(FILE), disk);
    } finally {
      disk.deleteIfRoom(FILE);
    }
  }

  private static void append(StoredRows batch, Disk.Output out, List<Page> pages, long roomBytes) {
    Turn.giveWay();
    if (batch.rows().size() > 0) {
      byte[] bytes = batch.encode();
      pages.add(
          new Page(
              RowsCodec.bounds(RowsCodec.encode(batch.rows())),
              batch.rows().size(),
              pages.isEmpty() ? 0 : pages.getLast().offset + pages.getLast().length,
              bytes.length,
              Checksums.crc32c(bytes)));
      if (pages.getLast().offset + bytes.length > roomBytes) {
        throw new DiskFullException(FILE);
      }
      out.append(ByteBuffer.wrap(bytes));
    }
  }

  @Override
  public TileVersion.Cursor scan(Box box, Scan scan) {
    var parts = new ArrayList<>(rest.scans(box, scan));
    parts.add(() -> meeting(box).map(page -> read(page, box, scan.sinceCut())).iterator());
    return new PartsCursor(rest.segments(), parts, scan);
  }

  @Override
  public long count(Box box, long sinceCut) {
    return rest.count(box, sinceCut)
        + meeting(box)
            .mapToLong(page ->
                box.contains(page.bounds) ? page.rows : read(page, box, sinceCut).rows().size())
            .sum();
  }

  private Stream<Page> meeting(Box box) {
    return pages.stream().filter(page -> page.bounds.overlaps(box));
  }

  /** Damage here is none of the tile's, so it only ends this version. */
  private StoredRows read(Page page, Box box, long sinceCut) {
    byte[] bytes;
    try {
      bytes =
          page.offset + page.length > file.byteSize()
              ? new byte[0]
              : DamagedFileException.whileMapped(
                  () -> file.asSlice(page.offset, page.length).toArray(ValueLayout.JAVA_BYTE));
    } catch (DamagedFileException _) {
      throw new OutdatedException();
    }
    if (bytes.length == 0 || Checksums.crc32c(bytes) != page.crc32c) {
      throw new OutdatedException();
    }
    StoredRows all = StoredRows.decode(bytes);
    Rows rows = all.rows();
    return all.keep(row ->
        box.contains(rows.lonE7()[row], rows.latE7()[row], rows.timeMillis()[row])
            && all.cuts().ofRow(row) > sinceCut);
  }

  /** Gives the file's room back. */
  @Override
  public void close() {
    if (!pages.isEmpty()) {
      disk.discard(file);
    }
  }
}
