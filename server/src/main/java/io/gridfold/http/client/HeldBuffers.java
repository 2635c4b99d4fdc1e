package io.gridfold.http.client;

import io.gridfold.admission.FairShares;
import io.netty.channel.Channel;
import java.util.List;

/**
 * Bounds the memory that connections hold while they wait for their clients: replies that a socket
 * has not taken, input that ends within a head or a TLS record, requests that wait for their turn,
 * and unusually large heads. Netty has one limit on direct memory for the whole process, so without
 * this slow clients would take the peers' share. Any thread may use it.
 */
public final class HeldBuffers {
  private final long limitBytes;
  private final FairShares<Channel> holders = new FairShares<>();

  public HeldBuffers(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /**
   * Notes what a connection holds after some progress, and gives those that must now be closed: of
   * the client that holds most, the ones that have gone longest without progress.
   */
  public synchronized List<Channel> hold(Channel channel, Client client, long bytes) {
    holders.put(channel, client, bytes);
    return holders.trimTo(limitBytes);
  }
}
