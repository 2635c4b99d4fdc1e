package io.gridfold.http;

import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Bounds the memory that connections hold while they wait for their clients: replies that a socket
 * has not taken, input that ends within a head or a TLS record, and unusually large heads. Netty
 * has one limit on direct memory for the whole process, so without this slow clients would take the
 * peers' share. Any thread may use it.
 */
final class HeldBuffers {
  private final long limitBytes;

  /** The connection that has gone longest without progress comes first. */
  private final SequencedMap<Channel, Long> holders = new LinkedHashMap<>();

  private long heldBytes;

  HeldBuffers(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Notes what a connection holds after some progress, and gives those that must now be closed. */
  synchronized List<Channel> hold(Channel channel, long bytes) {
    Long before = holders.remove(channel);
    heldBytes += bytes - (before == null ? 0 : before);
    if (bytes > 0) {
      holders.put(channel, bytes);
    }
    var dropped = new ArrayList<Channel>();
    while (heldBytes > limitBytes) {
      var stalest = holders.pollFirstEntry();
      heldBytes -= stalest.getValue();
      dropped.add(stalest.getKey());
    }
    return dropped;
  }
}
