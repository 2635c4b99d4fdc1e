package io.gridfold.http.client;

import io.gridfold.admission.FairShares;
import io.gridfold.http.socket.ClientPipeline;
import io.gridfold.http.socket.Eviction;
import io.gridfold.http.socket.HttpLimits;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.List;

/**
 * Shares out the connections. Each belongs to the client of its latest request. Strangers have what
 * tokens leave, and some spare ones in which to show a token, to probe the node or to be refused.
 * Any thread may call.
 */
public final class ConnectionLimit {
  /** Whether a request is under way, so that closing the connection would break it. */
  public static final AttributeKey<Boolean> BUSY = AttributeKey.valueOf("gridfold.busy");

  private final int limit;
  private final FairShares<Channel> admitted = new FairShares<>();
  private final FairShares<Channel> strangers = new FairShares<>();
  private final FairShares<Channel> leaving = new FairShares<>();

  public ConnectionLimit(int limit) {
    this.limit = limit;
  }

  /**
   * Gives a connection to a client, and closes others to make room.
   *
   * @return false if the node is full and no client has more than this one. It is then a stranger's
   */
  public boolean assign(Channel channel, Client client) {
    List<Channel> evicted = List.of();
    List<Channel> surplus;
    boolean taken;
    synchronized (this) {
      release(channel);
      if (!client.isStranger()) {
        evicted = admitted.admit(channel, client, 1, limit, ConnectionLimit::isIdle);
      }
      taken = !evicted.contains(channel);
      if (client.isStranger() || !taken) {
        strangers.put(channel, new Client(null, client.address(), client.forwardedFor()), 1);
      }
      surplus = strangers.trimTo(limit - admitted.total() + HttpLimits.EXCESS_CONNECTIONS);
    }
    if (taken) {
      evicted.forEach(Eviction.CONNECTIONS::of);
    }
    surplus.forEach(Eviction.CONNECTIONS::of);
    return taken;
  }

  /**
   * Lets an evicted connection stay until its client has read why. Only so many may, or clients
   * that never close would keep new ones from being accepted.
   */
  public void letLeave(Channel channel, Client client) {
    List<Channel> surplus;
    synchronized (this) {
      release(channel);
      leaving.put(channel, client, 1);
      surplus = leaving.trimTo(HttpLimits.LEAVING_CONNECTIONS);
    }
    surplus.forEach(ClientPipeline::reset);
  }

  public synchronized void release(Channel channel) {
    leaving.remove(channel);
    admitted.remove(channel);
    strangers.remove(channel);
  }

  private static boolean isIdle(Channel channel) {
    return !Boolean.TRUE.equals(channel.attr(BUSY).get());
  }
}
