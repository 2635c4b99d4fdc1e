package io.gridfold.cli.kafka;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The parent of the commands that follow a live source. */
@Command(
    name = "ingest",
    description = "Follow a live source of readings: ingest kafka.",
    subcommands = KafkaCommand.class)
@SuppressWarnings("NullAway.Init") // picocli fills the field
public final class IngestCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Override
  public Integer call() {
    throw new ParameterException(spec.commandLine(), "name the source: ingest kafka");
  }
}
