/**
 * The hot index: a tile's recent readings in memory, without their sensors, arranged for totals
 * over a box and a window. It can always be made again from the store.
 *
 * <p>New rows wait in a {@code Head} until their bin of time is complete. They then go to a {@code
 * Slab} twice: by leaf for a box's edges, and by time for a window's ends. Rows are only appended,
 * so a version is a few counts. {@code Coverage} says which rows go where, and {@code SlabSearch}
 * leads a search.
 */
package io.gridfold.hot;
