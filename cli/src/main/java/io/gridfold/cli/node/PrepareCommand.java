package io.gridfold.cli.node;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The help of a command that the launcher carries out, and a node's way to run it. */
@Command(
    name = "prepare",
    description = {
      "Make the cache that lets this machine's nodes start sooner.",
      "A node that lacks it does this by itself, after its first minute."
    })
public final class PrepareCommand implements Callable<Integer> {
  /** By then a start is over, and a short trial has ended. */
  private static final Duration DELAY =
      Duration.ofSeconds(Long.getLong("gridfold.prepareAfterSeconds", 60));

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      description = "As the nodes are given it. Those under 1g have a cache of their own.")
  @Nullable String memoryReadByLauncher;

  @Override
  public Integer call() {
    throw new IllegalStateException("run this through bin/gridfold");
  }

  /**
   * Waits until the cache is made, if the launcher has asked for that. A failure is only logged.
   */
  static void runIfMissing(long memoryMib) throws InterruptedException {
    if (!Boolean.getBoolean("gridfold.prepare")) {
      return;
    }
    Thread.sleep(DELAY);
    var log = LoggerFactory.getLogger(PrepareCommand.class);
    var command =
        new ProcessBuilder(
            System.getProperty("gridfold.launcher"), "prepare", "--memory", memoryMib + "m");
    command.environment().put("GRIDFOLD_NO_BUILD", "1");
    try (var output = command.redirectErrorStream(true).start().inputReader()) {
      output.readAllLines().forEach(log::info);
    } catch (IOException e) {
      log.info("Could not make a start cache: {}", e.getMessage());
    }
  }
}
