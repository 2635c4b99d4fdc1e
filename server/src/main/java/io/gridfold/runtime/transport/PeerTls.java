package io.gridfold.runtime.transport;

import io.gridfold.env.NodeId;
import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.security.Principal;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/**
 * Mutual TLS, whose certificates can be replaced. A node's certificate has the node's name as its
 * common name. Any thread may call.
 */
public final class PeerTls {
  /** The two ends. */
  public record Sides(SslContext accepting, SslContext dialling) {}

  private final ChannelGroup secured = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
  private volatile Sides sides;

  public PeerTls(Sides sides) {
    this.sides = sides;
  }

  /** Open connections go on as they are. */
  public void use(Sides replacement) {
    sides = replacement;
  }

  /** Makes every peer prove itself again. */
  public void closeConnections() {
    var _ = secured.close();
  }

  SslHandler newHandler(Channel channel, boolean dialled) {
    secured.add(channel);
    return (dialled ? sides.dialling() : sides.accepting()).newHandler(channel.alloc());
  }

  /** Whether a certificate's subject is this node. */
  public static boolean names(Principal subject, NodeId node) {
    try {
      return new LdapName(subject.getName())
          .getRdns().stream()
              .anyMatch(part -> part.getType().equals("CN") && part.getValue().equals(node.name()));
    } catch (InvalidNameException e) {
      return false;
    }
  }
}
