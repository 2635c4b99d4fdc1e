package io.gridfold.http;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * Where a request came from, for the log.
 *
 * @param forwardedFor the header in which a proxy names its own client, and anybody may
 */
record ClientAddress(@Nullable SocketAddress address, @Nullable String forwardedFor) {
  static ClientAddress of(Exchange exchange) {
    return new ClientAddress(
        exchange.channel.remoteAddress(), exchange.request.headers().get("x-forwarded-for"));
  }

  @Override
  public String toString() {
    String host =
        address instanceof InetSocketAddress inet
            ? NetUtil.toAddressString(inet.getAddress())
            : "?";
    String last =
        forwardedFor == null
            ? ""
            : forwardedFor.substring(forwardedFor.lastIndexOf(',') + 1).strip();
    InetAddress forwarded = NetUtil.createInetAddressFromIpAddressString(last);
    return "client="
        + host
        + (forwarded == null ? "" : " forwarded_for=" + NetUtil.toAddressString(forwarded));
  }
}
