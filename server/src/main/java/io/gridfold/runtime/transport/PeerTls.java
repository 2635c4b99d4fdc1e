package io.gridfold.runtime.transport;

import io.gridfold.env.NodeId;
import io.netty.handler.ssl.SslContext;
import java.security.Principal;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/** The two ends of mutual TLS. A node's certificate has the node's name as its common name. */
public record PeerTls(SslContext accepting, SslContext dialling) {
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
