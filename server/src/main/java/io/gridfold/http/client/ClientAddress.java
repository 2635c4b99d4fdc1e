package io.gridfold.http.client;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Where a request came from.
 *
 * @param forwardedFor the header in which a proxy names its own client, and anybody may
 */
public record ClientAddress(@Nullable SocketAddress address, @Nullable String forwardedFor) {
  public static ClientAddress of(Channel channel, HttpRequest request) {
    return new ClientAddress(channel.remoteAddress(), request.headers().get("x-forwarded-for"));
  }

  @Nullable InetAddress host() {
    return address instanceof InetSocketAddress inet ? inet.getAddress() : null;
  }

  /** The last address that the header names. */
  @Nullable InetAddress forwarded() {
    return forwardedFor == null
        ? null
        : NetUtil.createInetAddressFromIpAddressString(
            forwardedFor.substring(forwardedFor.lastIndexOf(',') + 1).strip());
  }

  @Override
  public String toString() {
    return "client="
        + (host() instanceof InetAddress host ? NetUtil.toAddressString(host) : "?")
        + (forwarded() instanceof InetAddress forwarded
            ? " forwarded_for=" + NetUtil.toAddressString(forwarded)
            : "");
  }
}
