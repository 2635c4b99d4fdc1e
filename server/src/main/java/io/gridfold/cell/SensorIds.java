package io.gridfold.cell;

import io.gridfold.env.HeapArrays;
import io.gridfold.env.Turn;
import io.gridfold.reading.SensorNames;
import io.gridfold.reading.SensorSet;

/**
 * The ids of a {@link SensorTable} at one moment. A code is the number of a page, and below that a
 * place in it, so codes have gaps. Any thread may read it.
 *
 * @param passing so many of the first pages have passing ids, and the numbers below 0
 */
public record SensorIds(Page[] pages, int passing) implements SensorNames {
  public static final SensorIds NONE = new SensorIds(new Page[0], 0);

  static final int PLACE_BITS = 16;
  static final int PLACE_MASK = (1 << PLACE_BITS) - 1;

  /** So many ids of one length, end to end in UTF-8. Nobody changes those. */
  public record Page(byte[] text, int length, int size) {}

  /** No code is below this. */
  public int firstCode() {
    return -passing << PLACE_BITS;
  }

  /** All codes are below this. */
  public int endCode() {
    int last = pages.length - 1;
    return last < 0 ? 0 : ((last - passing) << PLACE_BITS) + pages[last].size;
  }

  private Page page(int code) {
    return pages[(code >> PLACE_BITS) + passing];
  }

  public int length(int code) {
    return page(code).length;
  }

  @Override
  public int id(int code, byte[] into, int at) {
    return copy(code, 1, into, at);
  }

  /** Ids lie all over the table. They are first touched in a short loop, whose misses overlap. */
  @Override
  public void ids(int[] codes, int count, byte[] into, int[] offsets) {
    for (int i = 0; i < count; i++) {
      Page page = page(codes[i]);
      offsets[i + 1] = page.text[(codes[i] & PLACE_MASK) * page.length];
    }
    for (int i = 0; i < count; i++) {
      offsets[i + 1] = offsets[i] + id(codes[i], into, offsets[i]);
    }
  }

  /** The same in an array of their own. */
  public byte[] text(int[] codes, int count, int[] offsets) {
    int bytes = 0;
    for (int i = 0; i < count; i++) {
      bytes += length(codes[i]);
    }
    byte[] text = new byte[bytes];
    ids(codes, count, text, offsets);
    return text;
  }

  /** Copies the ids of so many codes that ascend, end to end, and returns where they end. */
  public int copyAscending(int[] codes, int count, byte[] into, int first) {
    int at = first;
    for (int from = 0, until = 1; from < count; from = until++) {
      while (until < count
          && codes[until] == codes[until - 1] + 1
          && (codes[until] & PLACE_MASK) != 0) {
        until++;
      }
      at += copy(codes[from], until - from, into, at);
    }
    return at;
  }

  private int copy(int firstCode, int count, byte[] into, int at) {
    Page page = page(firstCode);
    int from = (firstCode & PLACE_MASK) * page.length;
    System.arraycopy(page.text, from, into, at, count * page.length);
    return count * page.length;
  }

  public boolean hasAnyOf(SensorSet sensors) {
    for (Page page : pages) {
      for (int place = 0; place < page.size; place++) {
        if (sensors.contains(page.text, place * page.length, (place + 1) * page.length)) {
          return true;
        }
        if (place % SensorTable.BATCH == 0) {
          Turn.giveWay();
        }
      }
    }
    return false;
  }

  public long heapBytes() {
    return bytes(0, pages.length);
  }

  /** The pages of each kind live about as long as the first of them. */
  public void addTo(HeapArrays arrays) {
    if (passing < pages.length) {
      arrays.add(pages[passing].text, bytes(passing, pages.length));
    }
    if (passing > 0) {
      arrays.add(pages[passing - 1].text, bytes(0, passing));
    }
  }

  private long bytes(int firstPage, int endPage) {
    long bytes = 0;
    for (int i = firstPage; i < endPage; i++) {
      bytes += pages[i].text.length;
    }
    return bytes;
  }
}
