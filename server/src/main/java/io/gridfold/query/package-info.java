/**
 * The gateway's side of reading: learn a fresh cut, ask one replica of each overlapping tile for
 * that cut, and add up the partials. Without a whole answer it gives an error, never a part.
 */
package io.gridfold.query;
