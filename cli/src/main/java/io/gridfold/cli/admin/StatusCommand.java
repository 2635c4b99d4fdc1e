package io.gridfold.cli.admin;

import io.gridfold.cli.data.ClusterOptions;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Prints {@code GET /v1/status}. */
@Command(name = "status", description = "Show the nodes, their health, and what needs attention.")
public final class StatusCommand implements Callable<Integer> {
  private enum Format {
    TABLE,
    JSON
  }

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--format", description = "table or json. Default: table.")
  private Format format = Format.TABLE;

  @Override
  public Integer call() throws IOException {
    JsonNode status = cluster.connect().status();
    System.out.println(
        format == Format.JSON ? status.toPrettyString() : StatusText.of(StatusText.read(status)));
    return 0;
  }
}
