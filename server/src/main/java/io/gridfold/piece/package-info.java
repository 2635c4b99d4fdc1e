/**
 * The pieces of heat maps that are in use, kept up as rows arrive. They can always be made again
 * from the store.
 *
 * <p>A tile numbers its rows as they are added. A {@code PieceState} has a piece's totals up to one
 * of those numbers, so it serves any version that has that row, with the later ones added from the
 * tails. {@code TilePieces} answers and adopts, and {@code Routing} hands out new rows.
 */
package io.gridfold.piece;
