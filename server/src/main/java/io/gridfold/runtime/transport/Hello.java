package io.gridfold.runtime.transport;

import io.gridfold.env.NodeId;

/**
 * The first frame each way, by which both ends check whom they have reached.
 *
 * @param address where {@code from} can be dialled
 * @param process {@code from}'s own id
 * @param to the node that is meant, or a seed's address if any node will do
 */
record Hello(String cluster, NodeId from, String address, long process, NodeId to) {}
