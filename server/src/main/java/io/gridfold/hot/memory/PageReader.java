package io.gridfold.hot.memory;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Gives ranges of {@link Pages} an address, by keeping checked copies of the last few that its
 * thread has asked for. So code that reads memory can read a file. Each thread has one.
 */
public final class PageReader {
  private static final int RANGES = 16;

  /** An address stays valid until the thread has asked for at least this many other ranges. */
  static final int LONG_RANGES = 3;

  /** A vector may reach this far past the rows that it is loaded for. */
  private static final int SPARE_BYTES = 2 * Memory.LINE_BYTES;

  /** Longer ranges have a few copies of their own, so that the others stay small. */
  private static final int USUAL_PAGES = 64;

  /** The longest range that needs no more, wherever it begins. */
  public static final int USUAL_BYTES = (USUAL_PAGES - 1) * Pages.BODY_BYTES;

  /** A sweep has the disk fetch two steps of this size ahead of each place that it reads. */
  private static final long AHEAD_BYTES = 128 << 10;

  private static final ThreadLocal<PageReader> OWN = ThreadLocal.withInitial(PageReader::new);

  private static final class Copy {
    ByteBuffer room = ByteBuffer.allocate(0);
    int roomPages;
    long address;
    @Nullable Pages pages;
    long from;
    long until;
  }

  /** The one that was used last comes first. */
  private final Copy[] shortCopies = new Copy[RANGES];

  private final Copy[] longCopies = new Copy[LONG_RANGES];
  private final CRC32C crc = new CRC32C();
  private boolean sweeping;

  /** For a few steps of files, a mark that the sweep has announced them. */
  private final long[] announced = new long[256];

  private PageReader() {
    Arrays.setAll(shortCopies, _ -> new Copy());
    Arrays.setAll(longCopies, _ -> new Copy());
  }

  /** The address of some checked bytes. Throws {@link io.gridfold.env.DamagedFileException}. */
  static long at(Pages pages, long offset, long bytes) {
    PageReader own = OWN.get();
    return own.find(
        bytes <= USUAL_BYTES ? own.shortCopies : own.longCopies, pages, offset, offset + bytes);
  }

  /** Says that the thread will go on to what follows each range, until it calls {@link #forget}. */
  public static void beginSweep() {
    PageReader own = OWN.get();
    own.sweeping = true;
    Arrays.fill(own.announced, -1);
  }

  /** Lets go of the files that the calling thread has read. */
  public static void forget() {
    PageReader own = OWN.get();
    own.sweeping = false;
    for (int i = 0; i < LONG_RANGES; i++) {
      own.longCopies[i].pages = null;
      if (own.longCopies[i].roomPages > RANGES * USUAL_PAGES / 2) {
        own.longCopies[i] = new Copy();
      }
    }
    for (Copy copy : own.shortCopies) {
      copy.pages = null;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private long find(Copy[] copies, Pages pages, long from, long until) {
    int i = 0;
    Copy copy = copies[0];
    while (from < copy.from || until > copy.until || copy.pages != pages) {
      if (i == copies.length - 1) {
        fill(copy, pages, from, until);
        break;
      }
      copy = copies[++i];
    }
    if (i > 0) {
      System.arraycopy(copies, 0, copies, 1, i);
      copies[0] = copy;
    }
    return copy.address + (from - copy.from);
  }

  private void announceAhead(Pages pages, long from, long lastStep) {
    long mark = pages.size() * 0x9E3779B1L + lastStep;
    int slot = Math.floorMod(mark, announced.length);
    if (announced[slot] != mark) {
      announced[slot] = mark;
      pages.announceBytes(from & -AHEAD_BYTES, (lastStep + 2) * AHEAD_BYTES);
    }
  }

  private void fill(Copy copy, Pages pages, long from, long until) {
    if (from < 0 || until < from || until > pages.size()) {
      throw pages.damaged("it ends before offset " + until);
    }
    long first = from / Pages.BODY_BYTES;
    int count = Math.max(1, Math.toIntExact(Math.ceilDiv(until, Pages.BODY_BYTES) - first));
    copy.pages = null;
    if (count > copy.roomPages) {
      int roomPages = Integer.highestOneBit(2 * count - 1);
      copy.room =
          ByteBuffer.allocateDirect(Math.addExact(SPARE_BYTES, roomPages * Pages.BYTES))
              .order(Memory.ORDER);
      copy.roomPages = roomPages;
      copy.address = MemorySegment.ofBuffer(copy.room).address();
    }
    if (sweeping) {
      announceAhead(pages, first * Pages.BYTES, (first + count) * Pages.BYTES / AHEAD_BYTES);
    } else if (count > 1) {
      pages.announce(from, until);
    }
    pages.copy(first, count, copy.room, crc);
    copy.from = first * Pages.BODY_BYTES;
    copy.until = copy.from + (long) count * Pages.BODY_BYTES;
    copy.pages = pages;
  }
}
