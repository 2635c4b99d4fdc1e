/**
 * Places that are not boxes: polygons, circles, corridors and their unions. A region says whether
 * it covers, crosses or misses a cell, and which of some rows it holds. The quick tests decide only
 * what is certain, and leave the rest to one exact test of a point, so they never disagree.
 */
package io.gridfold.region;
