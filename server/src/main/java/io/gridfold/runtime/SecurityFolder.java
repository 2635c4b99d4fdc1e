package io.gridfold.runtime;

import io.gridfold.env.NodeId;
import io.gridfold.runtime.transport.PeerTls;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;

/** One node's secrets, as {@code gridfold init} writes them. TLS comes from BoringSSL. */
public record SecurityFolder(Path path) {
  public static final String AUTHORITY = "ca.pem";
  public static final String CERTIFICATE = "node.pem";
  public static final String KEY = "node.key";
  public static final String TOKENS = "tokens";

  /** TLS for clients, which prove themselves by token. */
  public SslContext httpTls() throws IOException {
    return server().protocols("TLSv1.3", "TLSv1.2").build();
  }

  /** Mutual TLS. The handshake checks a peer's name against its certificate, in place of a host. */
  public PeerTls peerTls() throws IOException {
    return new PeerTls(
        server()
            .protocols("TLSv1.3")
            .trustManager(file(AUTHORITY))
            .clientAuth(ClientAuth.REQUIRE)
            .build(),
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.OPENSSL)
            .protocols("TLSv1.3")
            .keyManager(file(CERTIFICATE), file(KEY))
            .trustManager(file(AUTHORITY))
            .endpointIdentificationAlgorithm(null)
            .build());
  }

  /** Fails unless the certificate is this node's and is still valid, and gives when it ends. */
  public Instant checkCertificate(NodeId node) throws IOException {
    File file = file(CERTIFICATE);
    try (var in = Files.newInputStream(file.toPath())) {
      var certificate =
          (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
      certificate.checkValidity();
      if (!PeerTls.names(certificate.getSubjectX500Principal(), node)) {
        throw new IOException(
            file + " is for " + certificate.getSubjectX500Principal() + ", not for " + node);
      }
      return certificate.getNotAfter().toInstant();
    } catch (CertificateException e) {
      throw new IOException(
          file + " is not valid: " + e.getMessage() + ". 'gridfold init' renews it", e);
    }
  }

  public List<String> tokenLines() throws IOException {
    return Files.readAllLines(file(TOKENS).toPath());
  }

  private SslContextBuilder server() throws IOException {
    return SslContextBuilder.forServer(file(CERTIFICATE), file(KEY))
        .sslProvider(SslProvider.OPENSSL);
  }

  private File file(String name) throws IOException {
    Path file = path.resolve(name);
    if (!Files.isReadable(file)) {
      throw new IOException(
          "cannot read " + file + "; --security takes one node's folder from 'gridfold init'");
    }
    return file.toFile();
  }
}
