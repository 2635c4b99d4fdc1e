package io.gridfold.cli.admin;

import io.gridfold.api.ClusterStatus;
import io.gridfold.cli.data.ClusterOptions;
import io.gridfold.cli.node.Names;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  @Option(names = "--cancel", description = "Let the node stay, and take copies again.")
  private boolean cancel;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Gridfold client = cluster.connect();
    String path = "/v1/nodes/" + Names.check(name) + "/drain";
    long cut = client.request(cancel ? "DELETE" : "POST", path, null).path("cut").asLong();
    if (cancel) {
      System.out.println(name + " stays in the cluster. Keep it running.");
      return 0;
    }
    System.out.println("Draining " + name + ". This goes on if you stop this command.");
    if (!noWait) {
      if (!await(client, cut)) {
        System.err.println("The drain of " + name + " was cancelled. Keep it running.");
        return 1;
      }
      System.out.println(name + " is drained. Stop it, and delete its folder.");
      System.out.println(
          "Until it stops, it takes copies again if another node fails. So if you wait, run this command again first.");
    }
    return 0;
  }

  /** Says whether the drain ended, and not by being cancelled. */
  private boolean await(Gridfold client, long beganAtCut) throws InterruptedException {
    for (String shown = ""; ; Thread.sleep(POLL_MILLIS)) {
      String progress;
      try {
        ClusterStatus status = StatusText.read(client.status());
        // A node that is empty and has long been stopped is no longer listed.
        var left =
            status.nodes().stream()
                .filter(node -> node.name().equals(name) && !node.health().equals("drained"))
                .findAny();
        boolean current = status.fresh() && status.cut() >= beganAtCut;
        if (current && left.isEmpty()) {
          return true;
        }
        if (current && left.orElseThrow().health().equals("up")) {
          return false;
        }
        progress =
            left.map(node ->
                    "%s is %s, with %d tiles left.".formatted(name, node.health(), node.tiles()))
                .map(line ->
                    Stream.concat(
                            Stream.of(line),
                            status.warnings().stream()
                                .filter(warning -> warning.endsWith("--cancel " + name)))
                        .collect(Collectors.joining(" ")))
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
