package io.gridfold.ledger.cut;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/** A cut for each tile, in eight bytes. */
public final class TileCuts {
  public static final long NONE = -1;

  private static final int PAGE_TILES = 128;
  private static final byte[] EMPTY = new byte[PAGE_TILES * Long.BYTES];
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /**
   * The cuts of 128 ids in a row.
   *
   * @param cuts for each, one more than its cut as a little-endian long, or 0 if it is no tile's
   */
  public record Page(@JsonProperty("number") int number, @JsonProperty("cuts") byte[] cuts) {}

  private final NavigableMap<Integer, Page> pages = new TreeMap<>();

  /** The pages that no image has, so that they may be changed. */
  private final Int2ObjectHashMap<Page> own = new Int2ObjectHashMap<>();

  public TileCuts(List<Page> image) {
    image.forEach(page -> pages.put(page.number, page));
  }

  public long get(int tile) {
    return pages.get(tile / PAGE_TILES) instanceof Page page
        ? (long) LONG.get(page.cuts, offset(tile)) - 1
        : NONE;
  }

  public void set(int tile, long cut) {
    int number = tile / PAGE_TILES;
    Page page = own.get(number);
    if (page == null) {
      page = new Page(number, (pages.get(number) instanceof Page old ? old.cuts : EMPTY).clone());
      pages.put(number, page);
      own.put(number, page);
    }
    LONG.set(page.cuts, offset(tile), cut + 1);
    if (cut == NONE && Arrays.equals(page.cuts, EMPTY)) {
      pages.remove(number);
      own.remove(number);
    }
  }

  public List<Page> image() {
    own.clear();
    return List.copyOf(pages.values());
  }

  private static int offset(int tile) {
    return tile % PAGE_TILES * Long.BYTES;
  }
}
