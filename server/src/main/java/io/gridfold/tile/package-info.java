/**
 * This node's tile replicas: how each gets its first rows, follows the cuts, is checkpointed and is
 * read. The second stage of merging happens here, with one writer for each replica.
 */
package io.gridfold.tile;
