package io.gridfold.intake;

import static io.gridfold.intake.LogFile.HEADER_BYTES;
import static io.gridfold.intake.LogFile.START_BYTES;

import io.gridfold.env.Disk;
import io.gridfold.intake.LogFile.Place;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * What one of the buffer's files holds: its whole records, and the stretches that are none.
 *
 * @param gaps with the records, they account for every byte
 */
public record LogScan(List<Place> places, List<Gap> gaps) {
  private static final int SEARCH_BYTES = 256 << 10;

  /**
   * Bytes that are no whole record.
   *
   * @param torn they end the file as a write does that a power loss or a full disk broke off
   */
  public record Gap(long from, long until, boolean torn) {}

  /** Blocks on the disk. */
  public static LogScan of(Disk disk, String path) {
    var scan = new LogScan(new ArrayList<>(), new ArrayList<>());
    long size = disk.size(path);
    if (size >= START_BYTES) {
      LogFile.checkVersion(disk, path);
    }
    for (long offset = START_BYTES; offset < size; ) {
      offset = scan.take(disk, path, offset, size);
    }
    return scan;
  }

  /** Takes one record or gap, and returns its end. */
  private long take(Disk disk, String path, long offset, long size) {
    if (size - offset < HEADER_BYTES) {
      return skip(offset, size, true);
    }
    Place place = LogFile.readHeader(disk, path, offset);
    if (place == null) {
      long next = nextHeader(disk, path, offset + 1, size);
      // Some file systems show zeros where an unsynced write was lost.
      boolean blank = Arrays.equals(disk.read(path, offset, HEADER_BYTES), new byte[HEADER_BYTES]);
      return skip(offset, next, blank && next == size);
    }
    if (!LogFile.isWhole(disk, place)) {
      return skip(offset, Math.min(place.end(), size), place.end() > size);
    }
    places.add(place);
    return place.end();
  }

  private long skip(long from, long until, boolean torn) {
    gaps.add(new Gap(from, until, torn));
    return until;
  }

  /** The first offset from here at which a header passes its check, or else the file's end. */
  private static long nextHeader(Disk disk, String path, long from, long size) {
    for (long start = from; start + HEADER_BYTES <= size; start += SEARCH_BYTES) {
      byte[] bytes =
          disk.read(path, start, (int) Math.min(SEARCH_BYTES + HEADER_BYTES, size - start));
      for (int at = 0; at + HEADER_BYTES <= bytes.length; at++) {
        if (LogFile.isHeader(bytes, at)) {
          return start + at;
        }
      }
    }
    return size;
  }
}
