package io.gridfold.bench;

import io.gridfold.bench.http.Access;
import io.gridfold.client.ClientBuilder;
import io.gridfold.client.Gridfold;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to reach a running cluster. */
final class AccessOptions {
  private static final int USUAL_CONNECTIONS = 512;

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "The nodes of a running cluster.")
  List<URI> urls = new ArrayList<>();

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file that holds the token; or set GRIDFOLD_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The certificates to trust, in PEM.")
  private @Nullable Path caFile;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description = "The most connections to a node for writes, and as many for queries (512).")
  private @Nullable Integer connections;

  @Option(
      names = "--query-connections",
      paramLabel = "N",
      description = "Another number for queries (8192 with --phases or query-flood).")
  private @Nullable Integer queryConnections;

  int writeConnections() {
    return Objects.requireNonNullElse(connections, USUAL_CONNECTIONS);
  }

  /** With few connections, a flood would wait in the generator and never reach the nodes. */
  int queryConnections(boolean flood) {
    int usual = Objects.requireNonNullElse(connections, flood ? 8_192 : USUAL_CONNECTIONS);
    return Objects.requireNonNullElse(queryConnections, usual);
  }

  Access access(List<URI> nodes, String dataset) throws IOException, GeneralSecurityException {
    String token = token();
    var headers = new HashMap<String, String>();
    if (token != null) {
      headers.put("Authorization", "Bearer " + token.strip());
    }
    if (!urls.isEmpty()) {
      clusterId().ifPresent(id -> headers.put("Gridfold-Cluster", id));
    }
    return new Access(nodes, dataset, headers, caFile);
  }

  /** Refuses the URLs of two clusters. */
  private Optional<String> clusterId() throws IOException {
    return client(urls)
        .onRetry(failure -> System.err.println("waiting: " + failure.getMessage()))
        .build()
        .clusterId();
  }

  ClientBuilder client(List<URI> nodes) throws IOException {
    ClientBuilder client = Gridfold.at(nodes.stream().map(URI::toString).toList());
    String token = token();
    if (token != null) {
      client.token(token);
    }
    return caFile == null ? client : client.caFile(caFile);
  }

  private @Nullable String token() throws IOException {
    return tokenFile == null ? System.getenv("GRIDFOLD_TOKEN") : Files.readString(tokenFile);
  }
}
