package io.gridfold.cli.security;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.gridfold.env.NodeId;
import io.gridfold.runtime.Certificates;
import io.gridfold.runtime.SecurityFolder;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** What {@code init} and {@code token} leave in the operator's folder. */
class SecretsFolderTest {
  @TempDir Path dir;

  /** Gives what the command complained of. */
  private String run(Object command, String arguments) {
    var complaint = new StringWriter();
    new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setErr(new PrintWriter(complaint))
        .execute((arguments + " --dir=" + dir).split(" "));
    return complaint.toString();
  }

  private String read(String name) throws IOException {
    return Files.readString(dir.resolve(name));
  }

  private String line(String name) throws IOException {
    return read(name + ".token").strip() + " name=" + name + "\n";
  }

  @BeforeEach
  void init() {
    assertEquals("", run(new InitCommand(), "a=a.example b=[::1]"));
  }

  @Test
  void theAuthoritysKeyIsNeverReplaced() throws IOException {
    String key = read("ca.key");
    Files.delete(dir.resolve("ca.pem"));
    assertTrue(run(new InitCommand(), "c=c.example").contains("ca.pem is missing"));
    assertEquals(key, read("ca.key"));
  }

  @Test
  void aRevokedTokenStaysOutThroughRenewalAndGrowth() throws IOException {
    String revoked = read("read.token").strip();
    String certificate = read("nodes/a/node.pem");
    assertEquals("", run(new TokenCommand(), "add wall read export"));
    assertEquals("", run(new TokenCommand(), "revoke read"));
    assertEquals("", run(new InitCommand(), "a=a.example c=c.example"));

    assertNotEquals(certificate, read("nodes/a/node.pem"));
    assertFalse(Files.exists(dir.resolve("read.token")));
    for (String node : List.of("a", "b", "c")) {
      String list = read("nodes/" + node + "/tokens");
      assertFalse(list.contains(revoked));
      assertTrue(list.endsWith("read " + line("wall") + "export " + line("wall")));
    }
    try (var files = Files.walk(dir)) {
      for (Path file : files.skip(1).toList()) {
        String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
        assertTrue(mode.endsWith("------"), file + " is " + mode);
      }
    }
  }

  @Test
  void aListEditedByHandIsKeptAndNeverGuessedAt() throws IOException {
    String edited = "# ours\nadmin 0123456789abcdef-by-hand\n";
    Files.writeString(dir.resolve("nodes/a/tokens"), edited);
    assertEquals("", run(new InitCommand(), "a=a.example"));
    assertEquals(edited, read("nodes/a/tokens"));
    assertTrue(run(new InitCommand(), "c=c.example").contains("list different tokens"));
    Files.writeString(dir.resolve("nodes/b/tokens"), edited);
    assertEquals("", run(new InitCommand(), "c=c.example"));
    assertEquals(edited, read("nodes/c/tokens"));
  }

  @Test
  void aTokenCommandThatWouldMisleadChangesNothing() throws IOException {
    for (String name : List.of("read", "write.token", "export")) {
      assertEquals("", run(new TokenCommand(), "revoke " + name));
    }
    String list = read("nodes/a/tokens");
    Files.writeString(dir.resolve("stray.token"), "0123456789abcdef-stray");
    assertTrue(run(new TokenCommand(), "revoke admin").contains("the last token"));
    assertTrue(run(new TokenCommand(), "revoke stray").contains("no node's list"));
    assertTrue(run(new TokenCommand(), "revoke nobody").contains("there is no"));
    assertTrue(run(new TokenCommand(), "add admin read").contains("exists already"));
    assertEquals("admin " + line("admin"), list);
    assertEquals(list, read("nodes/a/tokens"));
  }

  @Test
  void aTokenIsNarrowedAsAskedOrNotMade() throws IOException {
    String list = read("nodes/a/tokens");
    for (String wrong :
        List.of(
            "read admin --datasets=speed",
            "read --datasets=",
            "read --datasets=speed\nadmin",
            "read --area=14,52,13,53",
            "read --rate=200")) {
      assertTrue(run(new TokenCommand(), "add lima " + wrong).contains(" takes "), wrong);
      assertFalse(Files.exists(dir.resolve("lima.token")));
    }
    String narrow = "--datasets speed,jams --area -77.2,-12.3,-76.8,-11.8 --rate 200/s";
    assertEquals("", run(new TokenCommand(), "add lima read " + narrow));
    assertEquals(
        list
            + "read "
            + line("lima").strip()
            + " datasets=speed,jams area=-77.2,-12.3,-76.8,-11.8 rate=200/s\n",
        read("nodes/b/tokens"));
    assertEquals("", run(new TokenCommand(), "revoke lima"));
    assertEquals(list, read("nodes/b/tokens"));
  }

  @Test
  void anUnderscoreInAHostIsNamed() {
    assertTrue(run(new InitCommand(), "c=depot_db_1").contains("underscore"));
  }

  @Test
  void certificatesThatPeersWouldRefuseAreRefusedAtHome() throws Exception {
    var a = new SecurityFolder(dir.resolve("nodes/a")).certificates();
    var authority = new Authority(new Authority.Pem(a.authority(), read("ca.key")));
    var ended = authority.issue("a", List.of("localhost"), Duration.ofHours(1));
    String foreign = Authority.create().pem().certificate();
    Certificates.of(a, new NodeId("a"));
    assertRefused("do not work together", a.authority(), a.certificate(), ended.key());
    assertRefused("do not work together", a.authority(), a.certificate(), "");
    assertRefused("do not work together", foreign, a.certificate(), a.key());
    assertRefused("ended at", a.authority(), ended.certificate(), ended.key());
    assertRefused("node.pem", a.authority(), a.certificate().substring(0, 200), a.key());
    assertRefused("is for CN=b", a.authority(), read("nodes/b/node.pem"), read("nodes/b/node.key"));
  }

  @Test
  void aClockBeforeTheCertificatesStartIsNamed() throws Exception {
    var a = new SecurityFolder(dir.resolve("nodes/a")).certificates();
    var own = new PEMParser(new StringReader(a.certificate())).readObject();
    var key = new PEMParser(new StringReader(read("ca.key"))).readObject();
    var model = (X509CertificateHolder) own;
    var early =
        new X509v3CertificateBuilder(
                model.getIssuer(),
                model.getSerialNumber(),
                Date.from(Instant.now().plus(Duration.ofDays(1))),
                model.getNotAfter(),
                model.getSubject(),
                model.getSubjectPublicKeyInfo())
            .build(
                new JcaContentSignerBuilder("SHA256withECDSA")
                    .build(new JcaPEMKeyConverter().getPrivateKey((PrivateKeyInfo) key)));
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(early);
    }
    assertRefused("this machine's clock shows", a.authority(), text.toString(), a.key());
  }

  @Test
  void peersAcceptAnEndedCertificateOnlyBrieflyAndOnlyFromTheirAuthority() throws Exception {
    var a = new SecurityFolder(dir.resolve("nodes/a")).certificates();
    var authority = new Authority(new Authority.Pem(a.authority(), read("ca.key")));
    greet(a, authority, 1);
    assertThrows(DecoderException.class, () -> greet(a, authority, 6));
    assertThrows(DecoderException.class, () -> greet(a, Authority.create(), 1));
  }

  /** The node is dialled by one whose certificate ended so long ago. */
  private static void greet(Certificates.Pem node, Authority issuer, int minutes) throws Exception {
    var ended = issuer.issue("b", List.of("localhost"), Duration.ofDays(1).minusMinutes(minutes));
    var client =
        SslContextBuilder.forClient()
            .keyManager(stream(ended.certificate()), stream(ended.key()))
            .trustManager(stream(node.authority()))
            .endpointIdentificationAlgorithm(null)
            .build();
    var server = Certificates.of(node, new NodeId("a")).peers().accepting();
    var tls = server.newHandler(ByteBufAllocator.DEFAULT);
    var accepting = new EmbeddedChannel(tls);
    var dialling = new EmbeddedChannel(client.newHandler(ByteBufAllocator.DEFAULT));
    while (dialling.readOutbound() instanceof Object bytes) {
      accepting.writeInbound(bytes);
      while (accepting.readOutbound() instanceof Object reply) {
        dialling.writeInbound(reply);
      }
    }
    assertTrue(tls.handshakeFuture().isSuccess());
  }

  private static InputStream stream(String text) {
    return new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8));
  }

  private static void assertRefused(String why, String authority, String certificate, String key) {
    var pem = new Certificates.Pem(authority, certificate, key);
    String message =
        assertThrows(IOException.class, () -> Certificates.of(pem, new NodeId("a"))).getMessage();
    assertTrue(message.contains(why), message);
    assertFalse(message.contains("is null"), message);
  }

  @Test
  void aTokenThatIsNamedLikeAnothersFileIsTheOneRevoked() {
    assertEquals("", run(new TokenCommand(), "add read.token write"));
    assertEquals("", run(new TokenCommand(), "revoke read.token"));
    assertTrue(Files.exists(dir.resolve("read.token")));
    assertFalse(Files.exists(dir.resolve("read.token.token")));
  }
}
