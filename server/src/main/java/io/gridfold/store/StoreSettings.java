package io.gridfold.store;

/**
 * The sizes that shape a node's stores.
 *
 * @param leafRows a leaf cell with more rows than this splits
 * @param tailRows a tail with this many rows is folded into cells
 * @param slabMillis the span of time of a new slab
 * @param cacheBytes memory for what can be recomputed, shared by all tiles
 */
public record StoreSettings(int leafRows, int tailRows, long slabMillis, long cacheBytes) {
  public static StoreSettings standard(long cacheBytes) {
    return new StoreSettings(512, 4096, 60_000, cacheBytes);
  }

  /** So small that a few dozen rows make cells split, seal and compact. */
  public static StoreSettings tiny() {
    return new StoreSettings(4, 8, 1_000, 4096);
  }
}
