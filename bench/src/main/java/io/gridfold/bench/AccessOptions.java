package io.gridfold.bench;

import io.gridfold.bench.http.Access;
import io.gridfold.client.Gridfold;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that say how to reach a running cluster. */
final class AccessOptions {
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
  int connections = 512;

  Access access(List<URI> nodes, String dataset) throws IOException, GeneralSecurityException {
    String token =
        tokenFile == null ? System.getenv("GRIDFOLD_TOKEN") : Files.readString(tokenFile);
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
    var client =
        Gridfold.at(urls.stream().map(URI::toString).toList())
            .onRetry(failure -> System.err.println("waiting: " + failure.getMessage()));
    return (caFile == null ? client : client.caFile(caFile)).build().clusterId();
  }
}
