package io.gridfold.cli.admin;

import io.gridfold.cli.data.ClusterOptions;
import io.gridfold.cli.node.Names;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Prints {@code GET /v1/status}, or whether a node may be stopped. */
@Command(name = "status", description = "Show the nodes, their health, and what needs attention.")
public final class StatusCommand implements Callable<Integer> {
  private enum Format {
    TABLE,
    JSON
  }

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--format", description = "table or json. Default: table.")
  private Format format = Format.TABLE;

  @Option(
      names = "--may-stop",
      paramLabel = "NODE",
      description = "Exit with 0 only if stopping this node now leaves every reading safe.")
  private @Nullable String leaver;

  @Override
  public Integer call() throws IOException {
    return leaver == null ? show() : judge(leaver);
  }

  private int judge(String node) throws IOException {
    JsonNode verdict =
        cluster.connect().request("GET", "/v1/nodes/" + Names.check(node) + "/may-stop", null);
    boolean may = verdict.required("may_stop").asBoolean();
    if (format == Format.JSON) {
      System.out.println(verdict.toPrettyString());
    } else {
      System.out.println(may ? "You may stop " + node + "." : "Do not stop " + node + " now.");
      verdict.required("obstacles").forEach(why -> System.out.println("  " + why.asString()));
    }
    return may ? 0 : 1;
  }

  private int show() throws IOException {
    JsonNode status = cluster.connect().status();
    System.out.println(
        format == Format.JSON ? status.toPrettyString() : StatusText.of(StatusText.read(status)));
    return 0;
  }
}
