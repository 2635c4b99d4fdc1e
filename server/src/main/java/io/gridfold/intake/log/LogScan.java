package io.gridfold.intake.log;

import static io.gridfold.intake.log.LogFormat.APPENDED;
import static io.gridfold.intake.log.LogFormat.REUSABLE;
import static io.gridfold.intake.log.LogFormat.START_BYTES;

import io.gridfold.env.Disk;
import io.gridfold.intake.log.LogFile.Place;
import io.gridfold.intake.log.LogFormat.Header;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one of the buffer's files holds: its whole records, and the stretches that are none.
 *
 * @param gaps with the records, they account for every byte before the end mark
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
    long size = disk.size(path);
    long start =
        size < START_BYTES ? 0 : ByteBuffer.wrap(disk.read(path, 0, START_BYTES)).getLong();
    if (LogFormat.of(path, start) instanceof LogFormat format) {
      return new Pass(disk, path, size, format).run();
    }

    // A damaged start harms no record.
    LogScan scan = new Pass(disk, path, size, REUSABLE).run();
    return scan.places.isEmpty() ? new Pass(disk, path, size, APPENDED).run() : scan;
  }

  /** Null if it is damaged or was never written. It reads no sound record's body. */
  static @Nullable Header endMarkOf(Disk disk, String path) {
    return new Pass(disk, path, disk.size(path), REUSABLE).endMark();
  }

  private record Pass(Disk disk, String path, long size, LogFormat format) {
    LogScan run() {
      var scan = new LogScan(new ArrayList<>(), new ArrayList<>());
      for (long offset = START_BYTES; offset < size; ) {
        offset = take(offset, scan);
      }
      return scan;
    }

    @Nullable Header endMark() {
      long number = LogFile.number(path);
      for (long offset = START_BYTES; offset + format.headerBytes <= size; ) {
        Header header = format.header(disk.read(path, offset, format.headerBytes), 0, number);
        if (header == null || header.generation() != number) {
          offset = nextHeader(offset + 1);
        } else if (header.length() == 0) {
          return header;
        } else {
          offset += format.headerBytes + (long) header.length();
        }
      }
      return null;
    }

    /** Takes one record or gap, and returns its end. */
    private long take(long offset, LogScan scan) {
      if (size - offset < format.headerBytes) {
        return skip(offset, size, true, scan);
      }

      long number = LogFile.number(path);
      byte[] bytes = disk.read(path, offset, format.headerBytes);
      if (!(format.header(bytes, 0, number) instanceof Header header)) {
        // Some file systems show zeros where an unsynced write was lost.
        boolean blank = Arrays.equals(bytes, new byte[bytes.length]);
        long next = nextHeader(offset + 1);
        return skip(offset, next, next == size && (blank || format == REUSABLE), scan);
      }
      if (header.generation() != number) {
        // The rest is stale, unless the disk has lost a write and kept later ones.
        long next = nextHeader(offset + 1);
        return next == size ? size : skip(offset, next, false, scan);
      }
      if (header.length() == 0) {
        return size;
      }

      var place = new Place(header.key(), path, format, offset, header.length());
      if (LogFile.isWhole(disk, place)) {
        if (header.key().stream() != LogFile.ORIGIN_STREAM) {
          scan.places.add(place);
        }
        return place.end();
      }
      if (format == APPENDED) {
        return skip(offset, Math.min(place.end(), size), place.end() > size, scan);
      }
      // A write that was finished has at least its end mark after it.
      long next = nextHeader(place.end());
      return skip(offset, next, next == size, scan);
    }

    private static long skip(long from, long until, boolean torn, LogScan scan) {
      scan.gaps.add(new Gap(from, until, torn));
      return until;
    }

    /** The first offset from here with a header of this generation, or else the file's end. */
    private long nextHeader(long from) {
      long number = LogFile.number(path);
      for (long start = from; start + format.headerBytes <= size; start += SEARCH_BYTES) {
        int length = (int) Math.min(SEARCH_BYTES + format.headerBytes, size - start);
        byte[] bytes = disk.read(path, start, length);
        for (int at = 0; at + format.headerBytes <= length; at++) {
          if (format.header(bytes, at, number) instanceof Header header
              && header.generation() == number) {
            return start + at;
          }
        }
      }
      return size;
    }
  }
}
