/**
 * The hot index: a tile's recent readings in memory, without their sensors, arranged for totals
 * over a box and a window. It can always be made again from the store.
 *
 * <p>A {@link io.gridfold.hot.Layer} keeps new rows in a head until their bin of time is complete.
 * It then writes them to a {@link io.gridfold.hot.Slab} twice: by leaf for a box's edges, and by
 * bin for a window's ends. Nothing is ever rewritten, so a version is only a few counts.
 */
package io.gridfold.hot;
