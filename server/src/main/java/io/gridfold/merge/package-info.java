/**
 * The first stage of merging: chunks are sliced by tile, and pushed to the tiles' replicas or
 * pulled by them. A slice is a pure function of a chunk and a box, so nothing here can change an
 * answer.
 */
package io.gridfold.merge;
