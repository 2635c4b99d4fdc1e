package io.gridfold.cli.data;

import io.gridfold.cli.text.TextFile;
import io.gridfold.client.ClientBuilder;
import io.gridfold.client.Gridfold;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every command that talks to a cluster, as a picocli mixin. */
public final class ClusterOptions {
  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description = "Nodes to ask. Give several for failover. Default: http://127.0.0.1:8400.")
  private @Nullable List<String> urls;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "A file that holds the token. Default: the variable GRIDFOLD_TOKEN.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The PEM certificate that the nodes' certificates are signed with.")
  private @Nullable Path caFile;

  boolean namesNodes() {
    return urls != null;
  }

  public Gridfold connect() throws IOException {
    return builder().build();
  }

  ClientBuilder builder() throws IOException {
    ClientBuilder builder =
        Gridfold.at(urls == null ? List.of("http://127.0.0.1:8400") : urls).refuseOlderNodes();
    try {
      String token = tokenFile == null ? System.getenv("GRIDFOLD_TOKEN") : TextFile.read(tokenFile);
      if (token != null && (tokenFile != null || !token.isEmpty())) {
        builder.token(token);
      }
      return caFile == null ? builder : builder.caFile(caFile);
    } catch (NoSuchFileException e) {
      throw new IOException(e.getFile() + ": no such file", e);
    }
  }
}
