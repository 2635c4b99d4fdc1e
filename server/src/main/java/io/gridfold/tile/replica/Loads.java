package io.gridfold.tile.replica;

import java.util.List;

/**
 * News of the sizes of a node's replicas. Those that it leaves out are as they were.
 *
 * @param number one more than that of the last report, so that a lost one is noticed
 * @param whole whether it has every replica
 * @param gone the tiles that the node has let go of since the last report
 */
public record Loads(long number, boolean whole, List<Holdings.Load> changed, List<Integer> gone) {}
