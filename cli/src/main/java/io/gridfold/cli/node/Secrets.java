package io.gridfold.cli.node;

import io.gridfold.api.CertificateWarnings;
import io.gridfold.env.Meters;
import io.gridfold.env.NodeId;
import io.gridfold.http.HttpServer;
import io.gridfold.http.client.Tokens;
import io.gridfold.node.Node;
import io.gridfold.runtime.Certificates;
import io.gridfold.runtime.SecurityFolder;
import io.gridfold.runtime.transport.PeerTls;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a running node's tokens and certificates as its security folder has them, and warns of what
 * is wrong with them. Once it follows the folder, its own thread owns it.
 */
final class Secrets {
  private static final Logger LOG = LoggerFactory.getLogger(Secrets.class);
  private static final Duration PERIOD = Duration.ofMillis(400);
  private static final Duration NOTICE = Duration.ofDays(30);

  private final NodeId self;
  private final Reloaded<List<String>, Tokens> tokens;
  private final Reloaded<Certificates.Pem, Certificates> certificates;
  private final PeerTls peerTls;
  private final LongConsumer endsGauge;
  private final LongConsumer refusedGauge;
  private List<String> warned = List.of();
  private LocalDate warnedOn = LocalDate.MIN;

  /** Fails if any of the folder's files is wrong. */
  Secrets(Path path, NodeId self, Meters meters) throws IOException {
    this.self = self;
    var folder = new SecurityFolder(path);
    certificates = new Reloaded<>(path, folder::certificates, pem -> Certificates.of(pem, self));
    tokens = new Reloaded<>(path, folder::tokenLines, Tokens::parse);
    peerTls = new PeerTls(certificates.value().peers());
    endsGauge =
        meters.gauge("gridfold_certificate_expiry_seconds", "When this node's certificate ends");
    refusedGauge = refusedGauge(meters);
    measure();
  }

  /** Every node has it, so that one set of alerts suits all. */
  static LongConsumer refusedGauge(Meters meters) {
    return meters.gauge(
        "gridfold_secrets_refused", "1 while new tokens or certificates cannot be used");
  }

  Tokens tokens() {
    return tokens.value();
  }

  SslContext clientTls() {
    return certificates.value().clients();
  }

  PeerTls peerTls() {
    return peerTls;
  }

  StandIn.Security forStandIn() {
    return new StandIn.Security(clientTls(), peerTls.forStandIns(self));
  }

  /** Goes on until the process ends. */
  void follow(HttpServer http, Node node) {
    var withdrawal = new Withdrawal(self, node.service()::status, node::standAside);
    Runnable loop =
        () -> {
          try {
            while (true) {
              reload(http);
              report(http, node);
              withdrawal.review(isValid(Instant.now()));
              Thread.sleep(PERIOD);
            }
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
        };
    Thread.ofPlatform().name("secrets").daemon().start(loop);
  }

  private void reload(HttpServer http) {
    if (tokens.refresh()) {
      http.use(tokens());
    }
    String authority = certificates.files().authority();
    if (certificates.refresh()) {
      http.use(clientTls());
      peerTls.use(certificates.value().peers());
      if (!authority.equals(certificates.files().authority())) {
        peerTls.closeConnections();
      }
      LOG.info("Took a new certificate, which ends at {}.", certificates.value().ends());
    }
  }

  /** A warning is logged when it is new, and again each day. */
  private void report(HttpServer http, Node node) {
    Instant now = Instant.now();
    Instant ends = certificates.value().ends();
    http.setObstacle(now.isAfter(ends) ? "this node's certificate ended at " + ends : null);
    measure();
    List<String> warnings = warnings(now, ends);
    LocalDate today = LocalDate.ofInstant(now, ZoneOffset.UTC);
    for (String warning : warnings) {
      if (!warned.contains(warning) || !today.equals(warnedOn)) {
        LOG.warn(warning);
      }
    }
    if (!warnings.equals(warned)) {
      node.setWarnings(warnings);
    }
    warned = warnings;
    warnedOn = today;
  }

  private boolean isValid(Instant now) {
    return !now.isBefore(certificates.value().starts())
        && !now.isAfter(certificates.value().ends());
  }

  private void measure() {
    endsGauge.accept(certificates.value().ends().getEpochSecond());
    refusedGauge.accept(tokens.problem() == null && certificates.problem() == null ? 0 : 1);
  }

  private List<String> warnings(Instant now, Instant ends) {
    var warnings = new ArrayList<String>();
    Instant starts = certificates.value().starts();
    if (now.isAfter(ends)) {
      warnings.add(CertificateWarnings.ended(self.name(), ends));
    } else if (now.isBefore(starts)) {
      warnings.add(CertificateWarnings.notStarted(self.name(), starts));
    } else if (now.plus(NOTICE).isAfter(ends)) {
      warnings.add(
          "The certificate of node %s ends at %s. Renew it with 'gridfold init'."
              .formatted(self, ends));
    }
    if (tokens.problem() instanceof String problem) {
      warnings.add("Node " + self + " keeps its old tokens: " + problem + ".");
    }
    if (certificates.problem() instanceof String problem) {
      warnings.add("Node " + self + " keeps its old certificate: " + problem + ".");
    }
    return List.copyOf(warnings);
  }
}
