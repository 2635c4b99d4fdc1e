/**
 * The k-d cells. New rows sit in a {@link io.gridfold.cell.Tail}; a {@link io.gridfold.cell.Run}
 * holds rows as immutable trees of cells with summaries, in one compressed and checksummed image
 * that is the same in memory and in a file. It knows nothing of disks, threads or the network.
 */
package io.gridfold.cell;
