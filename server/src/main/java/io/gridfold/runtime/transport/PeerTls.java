package io.gridfold.runtime.transport;

import io.gridfold.env.NodeId;
import io.netty.channel.Channel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.security.Principal;
import java.util.function.UnaryOperator;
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

  /** Whose certificate a peer must show. */
  private final UnaryOperator<NodeId> owner;

  public PeerTls(Sides sides) {
    this(sides, UnaryOperator.identity());
  }

  private PeerTls(Sides sides, UnaryOperator<NodeId> owner) {
    this.sides = sides;
    this.owner = owner;
  }

  /** For the stand-ins in this node's process. They all show its certificate, and take no other. */
  public PeerTls forStandIns(NodeId self) {
    return new PeerTls(sides, _ -> self);
  }

  boolean vouchesFor(Principal subject, NodeId peer) {
    return names(subject, owner.apply(peer));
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
