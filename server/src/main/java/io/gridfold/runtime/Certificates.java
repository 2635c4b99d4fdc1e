package io.gridfold.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.env.NodeId;
import io.gridfold.runtime.transport.PeerTls;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/**
 * A node's TLS, which comes from BoringSSL.
 *
 * @param clients for clients, which prove themselves by token
 * @param peers mutual TLS, which checks a peer's name against its certificate in place of a host
 * @param starts when the node's certificate starts to be valid
 * @param ends when the node's certificate ends, or one that vouches for it
 */
public record Certificates(SslContext clients, PeerTls.Sides peers, Instant starts, Instant ends) {
  /** The text of the three files. */
  public record Pem(String authority, String certificate, String key) {
    /** Leaves the key out. */
    @Override
    public String toString() {
      return "Pem";
    }
  }

  /** Fails unless the files belong together, are this node's, and are valid now. */
  public static Certificates of(Pem pem, NodeId node) throws IOException {
    List<X509Certificate> chain = parse(SecurityFolder.CERTIFICATE, pem.certificate());
    var subject = chain.getFirst().getSubjectX500Principal();
    if (!PeerTls.names(subject, node)) {
      throw new IOException(
          SecurityFolder.CERTIFICATE + " is for " + subject + ", not for " + node);
    }
    List<X509Certificate> trusted = parse(SecurityFolder.AUTHORITY, pem.authority());
    Instant ends = ends(chain, trusted);
    if (ends.isBefore(Instant.now())) {
      throw new IOException("the certificate ended at " + ends + "; 'gridfold init' renews it");
    }
    Instant starts = chain.getFirst().getNotBefore().toInstant();
    if (starts.isAfter(Instant.now())) {
      throw new IOException(
          "the certificate starts at %s, but this machine's clock shows %s; set the clock right, here or where the certificate was made"
              .formatted(starts, Instant.now()));
    }
    try {
      var peers =
          new PeerTls.Sides(
              server(pem)
                  .protocols("TLSv1.3")
                  .trustManager(new PeerTrust(trusted))
                  .clientAuth(ClientAuth.REQUIRE)
                  .build(),
              SslContextBuilder.forClient()
                  .sslProvider(SslProvider.OPENSSL)
                  .protocols("TLSv1.3")
                  .keyManager(stream(pem.certificate()), stream(pem.key()))
                  .trustManager(new PeerTrust(trusted))
                  .endpointIdentificationAlgorithm(null)
                  .build());
      shakeHands(peers);
      return new Certificates(
          server(pem).protocols("TLSv1.3", "TLSv1.2").build(), peers, starts, ends);
    } catch (SSLException | RuntimeException e) {
      Throwable cause = e;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      throw new IOException(
          "%s, %s and %s do not work together (%s); they must all come from one folder of 'gridfold init'"
              .formatted(
                  SecurityFolder.AUTHORITY,
                  SecurityFolder.CERTIFICATE,
                  SecurityFolder.KEY,
                  cause.getMessage()),
          e);
    }
  }

  private static Instant ends(List<X509Certificate> chain, List<X509Certificate> trusted) {
    var issuer = chain.getLast().getIssuerX500Principal();
    Stream<X509Certificate> authority =
        trusted.stream()
            .filter(candidate -> candidate.getSubjectX500Principal().equals(issuer))
            .max(Comparator.comparing(X509Certificate::getNotAfter))
            .stream();
    return Stream.concat(chain.stream(), authority)
        .map(certificate -> certificate.getNotAfter().toInstant())
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** The node meets itself in memory, so whatever its peers would refuse is thrown here. */
  private static void shakeHands(PeerTls.Sides sides) {
    var accepting = new EmbeddedChannel();
    var dialling = new EmbeddedChannel();
    try {
      accepting.pipeline().addLast(sides.accepting().newHandler(accepting.alloc()));
      dialling.pipeline().addLast(sides.dialling().newHandler(dialling.alloc()));
      while (!dialling.outboundMessages().isEmpty()) {
        pass(dialling, accepting);
        pass(accepting, dialling);
      }
    } finally {
      for (EmbeddedChannel side : List.of(accepting, dialling)) {
        side.releaseOutbound();
        // A side that has refused the other is closed already, and has no handlers.
        if (side.pipeline().firstContext() instanceof ChannelHandlerContext tls) {
          var _ = tls.close();
        }
      }
    }
  }

  private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
    while (from.readOutbound() instanceof Object bytes) {
      to.writeInbound(bytes);
    }
  }

  private static SslContextBuilder server(Pem pem) {
    return SslContextBuilder.forServer(stream(pem.certificate()), stream(pem.key()))
        .sslProvider(SslProvider.OPENSSL);
  }

  private static List<X509Certificate> parse(String file, String text) throws IOException {
    try {
      var found = CertificateFactory.getInstance("X.509").generateCertificates(stream(text));
      if (found.isEmpty()) {
        throw new IOException(file + " holds no certificate");
      }
      return found.stream().map(X509Certificate.class::cast).toList();
    } catch (CertificateException e) {
      throw new IOException(file + " is no PEM certificate: " + e.getMessage(), e);
    }
  }

  private static InputStream stream(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }
}
