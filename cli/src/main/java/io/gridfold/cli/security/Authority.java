package io.gridfold.cli.security;

import io.gridfold.runtime.transport.HostPort;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A cluster's certificate authority. All keys are on the curve P-256. */
record Authority(Pem pem) {
  private static final Duration AUTHORITY_LIFE = Duration.ofDays(20 * 365);

  /** The longest that every common client accepts from a private authority. */
  private static final Duration NODE_LIFE = Duration.ofDays(824);

  /** A certificate and its private key, as text. */
  record Pem(String certificate, String key) {}

  static Authority create()
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = newKeys();
    var name = new X500Name("CN=Gridfold authority");
    var draft =
        draft(name, name, keys, AUTHORITY_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new Authority(sign(draft, keys, keys.getPrivate()));
  }

  /** The hosts in a comma-separated list, and loopback. */
  static List<String> hosts(String list) {
    var hosts =
        Stream.of((list + ",localhost,127.0.0.1").split(",", -1))
            .map(host -> HostPort.withoutBrackets(host.strip()))
            .toList();
    for (String host : hosts) {
      if (host.contains("_")) {
        throw new IllegalArgumentException(
            "TLS allows no underscore in a host's name, as in '"
                + host
                + "'. Give the host's address, or another name for it");
      }
      if (!IPAddress.isValid(host) && !host.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]*")) {
        throw new IllegalArgumentException(
            "expected a host's name or address, with no port, but got '" + host + "'");
      }
    }
    return hosts.stream().distinct().toList();
  }

  /** A node's certificate, with which it serves clients, and both dials and accepts peers. */
  Pem issue(String node, List<String> hosts)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    return issue(node, hosts, NODE_LIFE);
  }

  /** Its life is counted from yesterday. */
  Pem issue(String node, List<String> hosts, Duration life)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    if (!(parse(pem.certificate()) instanceof X509CertificateHolder own
        && parse(pem.key()) instanceof PrivateKeyInfo ownKey)) {
      throw new IOException("ca.pem and ca.key must hold a certificate and a PKCS #8 key");
    }
    KeyPair keys = newKeys();
    var names = new GeneralNames(hosts.stream().map(Authority::name).toArray(GeneralName[]::new));
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    var signer =
        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(own.getSubjectPublicKeyInfo());
    var draft =
        draft(own.getSubject(), new X500Name("CN=" + node), keys, life)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.authorityKeyIdentifier, false, signer)
            .addExtension(Extension.subjectAlternativeName, false, names);
    return sign(draft, keys, new JcaPEMKeyConverter().getPrivateKey(ownKey));
  }

  private static GeneralName name(String host) {
    int kind = IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName;
    return new GeneralName(kind, host);
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  /** It is valid from yesterday, for machines whose clocks run behind. */
  private static X509v3CertificateBuilder draft(
      X500Name issuer, X500Name subject, KeyPair keys, Duration life)
      throws IOException, GeneralSecurityException {
    Instant from = Instant.now().minus(Duration.ofDays(1));
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, new SecureRandom()),
            Date.from(from),
            Date.from(from.plus(life)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static Pem sign(X509v3CertificateBuilder draft, KeyPair keys, PrivateKey signer)
      throws IOException, OperatorCreationException {
    var certificate = draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer));
    return new Pem(text(certificate), text(new JcaPKCS8Generator(keys.getPrivate(), null)));
  }

  private static String text(Object value) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(value);
    }
    return text.toString();
  }

  private static Object parse(String text) throws IOException {
    try (var parser = new PEMParser(new StringReader(text))) {
      return parser.readObject();
    }
  }
}
