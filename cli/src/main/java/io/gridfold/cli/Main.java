package io.gridfold.cli;

import io.gridfold.bench.BenchCommand;
import io.gridfold.bench.FeedCommand;
import io.gridfold.chaos.ChaosCommand;
import io.gridfold.cli.admin.AcceptLossCommand;
import io.gridfold.cli.admin.BootstrapCommand;
import io.gridfold.cli.admin.DeleteCommand;
import io.gridfold.cli.admin.DrainCommand;
import io.gridfold.cli.admin.EraseCommand;
import io.gridfold.cli.admin.MeasurementsCommand;
import io.gridfold.cli.admin.RetentionCommand;
import io.gridfold.cli.admin.StatusCommand;
import io.gridfold.cli.data.BackupCommand;
import io.gridfold.cli.data.ExportCommand;
import io.gridfold.cli.data.ImportCommand;
import io.gridfold.cli.data.QueryCommand;
import io.gridfold.cli.data.RestoreCommand;
import io.gridfold.cli.data.SensorsCommand;
import io.gridfold.cli.kafka.IngestCommand;
import io.gridfold.cli.local.DemoCommand;
import io.gridfold.cli.local.LocalCommand;
import io.gridfold.cli.node.NodeCommand;
import io.gridfold.cli.node.PrepareCommand;
import io.gridfold.cli.recover.RecoverCommand;
import io.gridfold.cli.security.InitCommand;
import io.gridfold.cli.security.TokenCommand;
import io.gridfold.env.SecretHash;
import io.gridfold.sim.SimCommand;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.security.SecureRandom;
import java.security.Security;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;

/** The entry point. It loads only the command that is named, so a node pays for no other tool. */
@Command(
    name = "gridfold",
    mixinStandardHelpOptions = true,
    description = "A distributed store for sensor readings, with exact box and time aggregates.")
public final class Main {
  private Main() {}

  // A constructor reference would load its class at once.
  private static Map<String, Supplier<Object>> commands() {
    var commands = new LinkedHashMap<String, Supplier<Object>>();
    commands.put("demo", () -> new DemoCommand());
    commands.put("local", () -> new LocalCommand());
    commands.put("node", () -> new NodeCommand());
    commands.put("prepare", () -> new PrepareCommand());
    commands.put("init", () -> new InitCommand());
    commands.put("token", () -> new TokenCommand());
    commands.put("bootstrap", () -> new BootstrapCommand());
    commands.put("status", () -> new StatusCommand());
    commands.put("drain", () -> new DrainCommand());
    commands.put("accept-loss", () -> new AcceptLossCommand());
    commands.put("retention", () -> new RetentionCommand());
    commands.put("measurements", () -> new MeasurementsCommand());
    commands.put("delete", () -> new DeleteCommand());
    commands.put("erase", () -> new EraseCommand());
    commands.put("feed", () -> new FeedCommand());
    commands.put("bench", () -> new BenchCommand());
    commands.put("chaos", () -> new ChaosCommand());
    commands.put("sim", () -> new SimCommand());
    commands.put("query", () -> new QueryCommand());
    commands.put("sensors", () -> new SensorsCommand());
    commands.put("import", () -> new ImportCommand());
    commands.put("export", () -> new ExportCommand());
    commands.put("ingest", () -> new IngestCommand());
    commands.put("backup", () -> new BackupCommand());
    commands.put("restore", () -> new RestoreCommand());
    commands.put("recover", () -> new RecoverCommand());
    return commands;
  }

  /**
   * A node that restarts may keep its host name and get a new address. By default the JVM would go
   * by the old one for 30 s, and by a failed look-up for 10. It reads these at its first look-up.
   */
  private static void keepLookUpsForASecond() {
    System.getProperties().putIfAbsent("sun.net.inetaddr.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  public static void main(String[] args) {
    // The simulation prices a filter's false alarms, so there a seed must decide the hashes too.
    if (args.length == 0 || !args[0].equals("sim")) {
      SecretHash.draw(new SecureRandom());
    }
    keepLookUpsForASecond();
    var line = new CommandLine(new Main());
    line.getCommandSpec().version("gridfold " + Main.class.getPackage().getImplementationVersion());
    var commands = commands();
    if (args.length > 0 && commands.containsKey(args[0])) {
      commands.keySet().removeIf(name -> !name.equals(args[0]));
    }
    commands.forEach((name, command) -> line.addSubcommand(name, withHelp(command.get())));
    line.setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false) // A column may be named @timestamp.
        .setParameterExceptionHandler((wrong, _) -> explainUsage(wrong))
        .setExecutionExceptionHandler((failure, failed, _) -> explainFailure(failure, failed));
    System.exit(line.execute(args.length == 0 ? new String[] {"--help"} : args));
  }

  private static CommandLine withHelp(Object command) {
    var line = new CommandLine(command);
    var spec = line.getCommandSpec();
    if (spec.findOption("--help") == null) {
      spec.addOption(
          CommandLine.Model.OptionSpec.builder("--help")
              .usageHelp(true)
              .description("Show this help.")
              .build());
    }
    return line;
  }

  private static int explainUsage(ParameterException wrong) {
    CommandLine line = wrong.getCommandLine();
    String name = line.getCommandSpec().qualifiedName();
    line.getErr().println(name + ": " + wrong.getMessage());
    CommandLine.UnmatchedArgumentException.printSuggestions(wrong, line.getErr());
    line.getErr().println("See '" + name + " --help'.");
    return ExitCode.USAGE;
  }

  /** A failure with a message is the user's to mend. One without is a bug, and gets its trace. */
  private static int explainFailure(Exception failure, CommandLine line) {
    Throwable cause = failure instanceof UncheckedIOException io ? io.getCause() : failure;
    if (cause == null || cause.getMessage() == null || cause instanceof NullPointerException) {
      failure.printStackTrace(line.getErr());
    } else {
      // The message of a file system's exception is often only the path.
      String text = cause instanceof FileSystemException ? cause.toString() : cause.getMessage();
      line.getErr().println(line.getCommandSpec().qualifiedName() + ": " + text);
    }
    return ExitCode.SOFTWARE;
  }
}
