package io.gridfold.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.cli.data.ClusterOptions;
import io.gridfold.client.Gridfold;
import io.gridfold.client.GridfoldException;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Founds a cluster, and waits a while for founders that are still starting. */
@Command(
    name = "bootstrap",
    description = {
      "Found a new, empty cluster, through one of its founders. Do it once.",
      "It cannot tell lost machines from new ones, so never put it in a start-up script."
    })
public final class BootstrapCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Duration POLL = Duration.ofMillis(200);

  @Mixin private ClusterOptions cluster = new ClusterOptions();

  @Option(
      names = "--replace",
      paramLabel = "ID",
      description = "Go on though the emptied folders have held this cluster. 'any' suits tests.")
  private String replaced = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    Gridfold client = cluster.connect();
    String path =
        "/v1/bootstrap"
            + (replaced.isEmpty() ? "" : "?replace=" + URLEncoder.encode(replaced, UTF_8));
    long startNanos = System.nanoTime();
    for (String shown = ""; ; Thread.sleep(POLL)) {
      try {
        String id = client.request("POST", path, null).required("cluster").asString();
        System.out.println("Founded cluster " + id + ".");
        return 0;
      } catch (GridfoldException e) {
        if (!e.isTransient() || System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
          throw e;
        }
        String waiting = "Waiting: " + e.getMessage();
        if (!waiting.equals(shown)) {
          System.out.println(waiting);
          shown = waiting;
        }
      }
    }
  }
}
