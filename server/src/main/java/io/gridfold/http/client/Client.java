package io.gridfold.http.client;

import io.gridfold.admission.Sharer;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequest;
import java.net.InetAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whom a request counts against when the node's limits are shared out.
 *
 * @param token null for a stranger, whose request needs no token or has none that counts
 * @param forwardedFor whom a proxy names. Anybody can make it up, so it only divides the share of
 *     its token and address
 */
public record Client(
    @Nullable Usage token, @Nullable InetAddress address, @Nullable InetAddress forwardedFor)
    implements Sharer {
  /** The client of a connection that has made no request yet. */
  public static Client unknown(Channel channel) {
    return new Client(null, new ClientAddress(channel.remoteAddress(), null).host(), null);
  }

  public static Client of(@Nullable Account account, Channel channel, HttpRequest request) {
    var from = ClientAddress.of(channel, request);
    return new Client(account == null ? null : account.usage(), from.host(), from.forwarded());
  }

  public boolean isStranger() {
    return token == null;
  }

  /** Empty for a stranger. */
  public String tokenName() {
    return token == null ? "" : token.name;
  }

  @Override
  public List<Client> groups() {
    return List.of(new Client(token, null, null), new Client(token, address, null), this);
  }
}
