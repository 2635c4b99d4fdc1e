package io.gridfold.node;

import io.gridfold.env.NodeId;
import java.util.List;

/**
 * Who a node is, and how it finds the others.
 *
 * @param address the {@code host:port} at which peers reach it
 * @param url where clients reach it
 * @param zone empty if none
 * @param founders the ledger's first members, the same on each of them; a lone founder keeps one
 *     copy
 * @param seeds nodes to join through, for a node that is not given the founders
 * @param absent ledger members that an operator has declared lost
 */
public record NodeConfig(
    NodeId self,
    String address,
    String url,
    String machine,
    String zone,
    int cores,
    List<NodeId> founders,
    List<NodeId> seeds,
    List<NodeId> absent) {}
