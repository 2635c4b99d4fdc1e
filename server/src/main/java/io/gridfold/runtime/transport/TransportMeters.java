package io.gridfold.runtime.transport;

import io.gridfold.env.Meters;
import java.util.function.LongConsumer;

/** The transport's metrics. Any thread may record. */
final class TransportMeters {
  final LongConsumer sent;
  final LongConsumer received;
  final LongConsumer dropped;
  private final LongConsumer writes;
  private final LongConsumer bytesSent;
  private final LongConsumer connections;
  private int open;

  TransportMeters(Meters meters) {
    sent = meters.counter("gridfold_peer_messages_sent_total", "Messages queued for other nodes");
    received = meters.counter("gridfold_peer_messages_received_total", "Messages from other nodes");
    dropped =
        meters.counter(
            "gridfold_peer_messages_dropped_total",
            "Messages dropped for a full queue or a peer out of reach");
    writes = meters.counter("gridfold_peer_writes_total", "Writes to peers' sockets");
    bytesSent = meters.counter("gridfold_peer_bytes_sent_total", "Bytes written to peers");
    connections = meters.gauge("gridfold_peer_connections", "Open connections with other nodes");
  }

  void wrote(int bytes) {
    writes.accept(1);
    bytesSent.accept(bytes);
  }

  synchronized void connectionsChanged(int change) {
    open += change;
    connections.accept(open);
  }
}
