package io.gridfold.cli.local;

import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a cluster on loopback until it is told to stop. */
@Command(name = "local", description = "Run a cluster on this machine, one process for each node.")
public final class LocalCommand implements Callable<Integer> {
  @Option(names = "--nodes", description = "How many. Default: 3.")
  private int nodes = 3;

  @Mixin private LocalOptions options = new LocalOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var cluster = new LocalCluster(options, nodes)) {
      cluster.start();
      System.out.println("Press Ctrl-C to stop.");
      new CountDownLatch(1).await();
    }
    return 0;
  }
}
