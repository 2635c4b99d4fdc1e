package io.gridfold.cell;

import static io.gridfold.cell.SensorIds.PLACE_BITS;
import static io.gridfold.cell.SensorIds.PLACE_MASK;

import io.gridfold.cell.codec.HashIndex;
import io.gridfold.cell.codec.Hashes;
import io.gridfold.env.HeapArrays;
import io.gridfold.reading.Rows;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives codes to the sensors of a head's rows, and knows which code each has in the open slab.
 *
 * <p>While it has room, it <b>remembers</b> a new sensor. After that a new one is <b>passing</b>:
 * each of its rows gets a code of its own, which is forgotten once the row has left the head. So
 * any number of sensors fits, and a new one costs no more than a known one. No array is larger than
 * a {@linkplain HeapArrays#page page}. One thread uses it at a time.
 */
public final class SensorTable {
  public static final int BATCH = Sensors.BATCH;

  private static final int[] ALL = IntStream.range(0, BATCH).toArray();

  /** With its slot and its id, a remembered sensor takes about this much. */
  private static final int USUAL_BYTES = 36;

  /** The growing form of a {@link SensorIds.Page}. */
  private static final class Page {
    final int number;
    final int length;

    /** It is longer than its ids, so that an empty one can be touched too. */
    byte[] text = new byte[1];

    /** For each remembered id, one more than its code in the slab, or 0. */
    int[] inSlab = {};

    int size;
    int room;

    Page(int number, int length) {
      this.number = number;
      this.length = length;
    }

    /** Makes room for about so many ids, or as many as a page holds. Says whether that is more. */
    boolean grow(int ids) {
      int bytes = HeapArrays.page(1 + (long) length * Math.min(ids, 1 << PLACE_BITS));
      int most = Math.min(length == 0 ? ids : (bytes - 1) / length, 1 << PLACE_BITS);
      if (most <= room) {
        return false;
      }
      room = most;
      text = Arrays.copyOf(text, bytes);
      inSlab = number < 0 ? inSlab : Arrays.copyOf(inSlab, room);
      return true;
    }
  }

  private Page[] pages = {};
  private int passing;

  /** By length, the pages that take the next remembered ids, and the next passing ones. */
  private final @Nullable Page[] open = new Page[1 + Rows.MAX_SENSOR_BYTES];

  private final @Nullable Page[] openPassing = new Page[open.length];

  private HashIndex index = new HashIndex();
  private int remembered;
  private long mostRemembered = Long.MAX_VALUE;

  /** For each text of a batch. */
  private final int[] hashes = new int[BATCH];

  private final int[] codes = new int[BATCH];

  public SensorIds ids() {
    var now = new SensorIds.Page[pages.length];
    Arrays.setAll(now, i -> new SensorIds.Page(pages[i].text, pages[i].length, pages[i].size));
    return new SensorIds(now, passing);
  }

  public int remembered() {
    return remembered;
  }

  public long heapBytes() {
    long bytes = index.bytes();
    for (Page page : pages) {
      bytes += page.text.length + (long) Integer.BYTES * page.inSlab.length;
    }
    return bytes;
  }

  /** Lets it remember as many more sensors as fit some bytes, and at least so many in all. */
  public void allow(long moreBytes, int leastSensors) {
    mostRemembered = Math.max(leastSensors, remembered + moreBytes / USUAL_BYTES);
  }

  /** The codes of up to a {@link #BATCH} of listed texts, in an array that it uses again. */
  public int[] number(byte[] text, int[] starts, int[] listed, int count) {
    for (int i = 0; i < count; i++) {
      int from = starts[listed[i]];
      hashes[i] = Hashes.secretSensor(text, from, starts[listed[i] + 1] - from);
    }
    index.guess(hashes, count, codes);
    int seen = 0;
    for (int i = 0; i < count && remembered > 0; i++) {
      int code = Math.max(0, codes[i]);
      Page page = page(code);
      int at = (code & PLACE_MASK) * page.length;
      seen += page.text[at] + page.text[at + page.length];
    }
    Scratch.get().touched += seen;
    for (int i = 0; i < count; i++) {
      int from = starts[listed[i]];
      int length = starts[listed[i] + 1] - from;
      if (codes[i] < 0 && remembered >= mostRemembered) {
        codes[i] = append(true, text, from, length);
      } else if (codes[i] < 0 || !isText(codes[i], text, from, length)) {
        codes[i] = findOrAdd(text, from, length, hashes[i]);
      }
    }
    return codes;
  }

  private Page page(int code) {
    return pages[(code >> PLACE_BITS) + passing];
  }

  private boolean isText(int code, byte[] text, int from, int length) {
    Page page = page(code);
    return page.length == length
        && Sensors.areEqual(page.text, (code & PLACE_MASK) * length, text, from, length);
  }

  private int findOrAdd(byte[] text, int from, int length, int hash) {
    index.expect(remembered + 1);
    int slot = index.first(hash);
    for (; index.number(slot) >= 0; slot = index.next(hash, slot)) {
      if (isText(index.number(slot), text, from, length)) {
        return index.number(slot);
      }
    }
    index.put(slot, hash, append(false, text, from, length));
    remembered++;
    return index.number(slot);
  }

  private int append(boolean isPassing, byte[] text, int from, int length) {
    @Nullable Page[] kind = isPassing ? openPassing : open;
    Page page = kind[length];
    if (page == null || (page.size == page.room && !page.grow(page.room * 3 / 2 + 1))) {
      page = addPage(isPassing, length, page == null ? 4 : page.room);
      kind[length] = page;
    }
    System.arraycopy(text, from, page.text, page.size * length, length);
    return page.number << PLACE_BITS | page.size++;
  }

  private Page addPage(boolean isPassing, int length, int ids) {
    var page = new Page(isPassing ? - ++passing : pages.length - passing, length);
    var _ = page.grow(ids);
    Stream<Page> all =
        isPassing
            ? Stream.concat(Stream.of(page), Stream.of(pages))
            : Stream.concat(Stream.of(pages), Stream.of(page));
    pages = all.toArray(Page[]::new);
    return page;
  }

  public boolean hasPassing() {
    return passing > 0;
  }

  /** Forgets the passing ids. Rows that still have their codes must be {@link #recode}d. */
  public void forgetPassing() {
    pages = Arrays.copyOfRange(pages, passing, pages.length);
    passing = 0;
    Arrays.fill(openPassing, null);
  }

  /** Forgets all ids likewise, and makes room to find about so many. */
  public void forgetAll(int sensors) {
    forgetPassing();
    pages = new Page[0];
    Arrays.fill(open, null);
    remembered = 0;
    index = new HashIndex();
    index.expect(sensors);
  }

  /** Replaces those of a range of codes that are below one, which were given among other ids. */
  public void recode(SensorIds old, int belowCode, int[] rows, int from, int until) {
    int[] places = new int[Math.min(BATCH, until - from)];
    int[] some = new int[places.length];
    int[] starts = new int[places.length + 1];
    for (int row = from; row < until; ) {
      int count = 0;
      for (; row < until && count < places.length; row++) {
        places[count] = row;
        some[count] = rows[row];
        count += rows[row] < belowCode ? 1 : 0;
      }
      var _ = number(old.text(some, count, starts), starts, ALL, count);
      for (int i = 0; i < count; i++) {
        rows[places[i]] = codes[i];
      }
    }
  }

  /** Takes the ids that a slab has no code for yet, and gives them the next codes. */
  public interface NewIds {
    int add(byte[] text, int from, int length);
  }

  /** Replaces so many of its codes by the slab's. Each step's cache misses overlap. */
  public void toSlab(int[] rows, int count, NewIds slab) {
    int[] unknown = hashes;
    for (int from = 0; from < count; from += BATCH) {
      int some = Math.min(BATCH, count - from);
      System.arraycopy(rows, from, codes, 0, some);
      for (int i = 0; i < some; i++) {
        rows[from + i] = codes[i] < 0 ? -1 : page(codes[i]).inSlab[codes[i] & PLACE_MASK] - 1;
      }
      int size = 0;
      for (int i = 0; i < some; i++) {
        unknown[size] = from + i;
        codes[size] = codes[i];
        size += rows[from + i] >>> 31;
      }
      int seen = 0;
      for (int i = 0; i < size; i++) {
        Page page = page(codes[i]);
        int at = (codes[i] & PLACE_MASK) * page.length;
        seen += page.text[at] + page.text[at + page.length];
      }
      Scratch.get().touched += seen;
      for (int i = 0; i < size; i++) {
        rows[unknown[i]] = name(page(codes[i]), codes[i] & PLACE_MASK, slab);
      }
    }
  }

  private static int name(Page page, int place, NewIds slab) {
    if (page.number < 0) {
      return slab.add(page.text, place * page.length, page.length);
    }
    if (page.inSlab[place] == 0) {
      page.inSlab[place] = 1 + slab.add(page.text, place * page.length, page.length);
    }
    return page.inSlab[place] - 1;
  }

  /**
   * Takes back the slab's codes from one on, since their bin has found no room or the slab has
   * ended.
   */
  public void takeBack(int firstCode) {
    for (Page page : pages) {
      for (int i = 0; i < page.inSlab.length; i++) {
        page.inSlab[i] = page.inSlab[i] > firstCode ? 0 : page.inSlab[i];
      }
    }
  }
}
