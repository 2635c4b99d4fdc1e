package io.gridfold.runtime.transport;

import io.gridfold.env.Message;
import io.gridfold.env.NodeId;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a node meets its peers.
 *
 * @param cluster a peer that gives another name for its cluster is refused
 * @param advertised the {@code host:port} at which peers reach this node
 * @param configured peers' addresses from the configuration
 * @param pinned peers that are dialled at these addresses only, whatever they advertise
 * @param queueBytes the most that waits to be sent on one lane, to all peers together
 */
public record PeerSettings(
    String cluster,
    NodeId self,
    InetSocketAddress bind,
    String advertised,
    Map<NodeId, String> configured,
    Map<NodeId, String> pinned,
    List<Class<? extends Message>> messageTypes,
    long queueBytes,
    @Nullable PeerTls tls) {}
