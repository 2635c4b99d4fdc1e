package io.gridfold.cli.admin;

import io.gridfold.api.ClusterStatus;
import io.gridfold.cli.data.ClusterOptions;
import io.gridfold.cli.node.Names;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Empties a node, and waits until it may be stopped. */
@Command(name = "drain", description = "Move everything off a node, so that it can be removed.")
public final class DrainCommand implements Callable<Integer> {
  private static final long POLL_MILLIS = 500;

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Parameters(paramLabel = "NODE", description = "Its name, as 'gridfold status' shows it.")
  private String name = "";

  @Option(names = "--no-wait", description = "Return once the drain has begun.")
  private boolean noWait;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Gridfold client = cluster.connect();
    client.request("POST", "/v1/nodes/" + Names.check(name) + "/drain", null);
    System.out.println("Draining " + name + ". This goes on if you stop this command.");
    if (!noWait) {
      await(client);
      System.out.println(name + " is drained. Stop it, and delete its folder.");
    }
    return 0;
  }

  private void await(Gridfold client) throws InterruptedException {
    for (String shown = ""; ; Thread.sleep(POLL_MILLIS)) {
      String progress;
      try {
        ClusterStatus status = StatusText.read(client.status());
        // A node that is empty and has long been stopped is no longer listed.
        var left =
            status.nodes().stream()
                .filter(node -> node.name().equals(name) && !node.health().equals("drained"))
                .findAny();
        if (status.fresh() && left.isEmpty()) {
          return;
        }
        progress =
            left.map(node ->
                    "%s is %s, with %d tiles left.".formatted(name, node.health(), node.tiles()))
                .orElse(shown);
      } catch (GridfoldException e) {
        if (!e.isTransient()) {
          throw e;
        }
        progress = "No status just now: " + e.getMessage();
      }
      if (!progress.equals(shown)) {
        System.out.println(progress);
        shown = progress;
      }
    }
  }
}
