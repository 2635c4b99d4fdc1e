package io.gridfold.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.gridfold.env.Disk;
import io.gridfold.env.Libc;
import io.gridfold.env.Tuning;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.Arrays;

/**
 * Has the kernel fetch parts of one mapped file, and nothing else: megabytes read around each miss
 * would push out the pages that were just fetched, and so cause more misses. {@link
 * MemorySegment#load} waits for the pages, so that no two reads would overlap. Advice doubles the
 * cost of a search that needs no disk, so none is given for pages that were in memory within the
 * last minute. Any thread may call it, and a race only changes when advice is given.
 */
final class ReadAdvice implements Disk.ReadAhead {
  private static final int MADV_RANDOM = 1;
  private static final int MADV_WILLNEED = 3;
  private static final int MADV_DONTNEED = 4;

  /** Linux may fetch no more than this for one piece of advice. */
  private static final long MOST_BYTES = 128 << 10;

  /** The call needs an address at the start of a page. */
  private static final long PAGE_BYTES = (int) Libc.call(Libc.find("getpagesize", JAVA_INT));

  /** Looking at all of a file's pages costs about as much as so many pieces of advice. */
  private static final int ADVICE_A_LOOK = 256;

  private static final long TRUSTED_NANOS = 60 * Tuning.SECONDS;

  private final MemorySegment file;
  private int advised;

  /** A bit for each page that has been asked for, or seen in memory, since that time. */
  private volatile long[] fetched = {};

  private long sinceNanos;

  ReadAdvice(MemorySegment file) {
    this.file = file;
    advise(file.address(), file.byteSize(), MADV_RANDOM);
  }

  @Override
  public void release(long from, long until) {
    if (from >= until || until > file.byteSize()) {
      return;
    }
    try {
      advise(file.address() + from, until - from, MADV_DONTNEED);
    } finally {
      // Once it is collected, its addresses may be given to something that this would wipe.
      Reference.reachabilityFence(file);
    }
    long[] pages = fetchedLately();
    Arrays.fill(
        pages,
        (int) (from / PAGE_BYTES / Long.SIZE),
        (int) (until / PAGE_BYTES / Long.SIZE) + 1,
        0);
  }

  @Override
  public void accept(MemorySegment range) {
    long[] pages = fetchedLately();
    long missing = 0;
    long offset = range.address() - file.address();
    for (long page = offset / PAGE_BYTES; page * PAGE_BYTES < offset + range.byteSize(); page++) {
      missing |= ~pages[(int) (page >>> 6)] & 1L << page;
      pages[(int) (page >>> 6)] |= 1L << page;
    }
    if (missing != 0) {
      for (long at = 0; at < range.byteSize(); at += MOST_BYTES) {
        advise(range.address() + at, Math.min(MOST_BYTES, range.byteSize() - at), MADV_WILLNEED);
      }
      if (++advised % ADVICE_A_LOOK == 0 && file.isLoaded()) {
        Arrays.fill(pages, -1);
      }
    }
  }

  private long[] fetchedLately() {
    long nowNanos = System.nanoTime();
    long[] pages = fetched;
    if (pages.length == 0 || nowNanos - sinceNanos > TRUSTED_NANOS) {
      pages = new long[(int) (file.byteSize() / PAGE_BYTES / Long.SIZE) + 1];
      sinceNanos = nowNanos;
      fetched = pages;
    }
    return pages;
  }

  private static void advise(long address, long bytes, int advice) {
    long from = address & -PAGE_BYTES;
    Libc.advise(from, address + bytes - from, advice);
  }
}
