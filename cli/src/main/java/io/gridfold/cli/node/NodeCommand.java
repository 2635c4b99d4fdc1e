package io.gridfold.cli.node;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Runs one node in the foreground. */
@Command(name = "node", sortOptions = false, description = "Run one node of a cluster.")
@SuppressWarnings("NullAway.Init")
public final class NodeCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private NodeOptions given;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeOptions options =
        given.config == null
            ? given
            : ConfigFile.merge(given.config, spec.commandLine().getParseResult());
    options.check();
    NodeProcess.run(options);
    return 0;
  }
}
