package io.gridfold.cli.node;

import io.gridfold.cli.text.TextFile;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Properties;
import java.util.TreeSet;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Reads a node's config file, in which a key is an option without its dashes, or a threshold. */
final class ConfigFile {
  private ConfigFile() {}

  /** The file's options, under those of the command line. */
  static NodeOptions merge(Path file, ParseResult commandLine) throws IOException {
    var properties = new Properties();
    properties.load(new StringReader(TextFile.read(file)));
    var options = new NodeOptions();
    var parser = new CommandLine(options);
    var arguments = new ArrayList<String>();
    var keys = new TreeSet<>(Thresholds.keys());
    parser.getCommandSpec().options().forEach(o -> keys.add(o.longestName().substring(2)));
    keys.remove("config");
    keys.remove("set");
    for (String key : new TreeSet<>(properties.stringPropertyNames())) {
      String value = properties.getProperty(key).strip();
      if (!keys.contains(key)) {
        throw new IllegalArgumentException(
            file + " has the unknown key '" + key + "'. The keys are " + String.join(", ", keys));
      } else if (value.isEmpty() || value.matches("[\"'].*|.*\\s#.*")) {
        throw new IllegalArgumentException(
            file + " must give '" + key + "' a value, with no quotes and no comment after it");
      } else if (Thresholds.keys().contains(key)) {
        arguments.add("--set=" + key + "=" + value);
      } else if (!commandLine.hasMatchedOption("--" + key)) {
        arguments.add("--" + key + "=" + value);
      }
    }
    commandLine.expandedArgs().stream().dropWhile("node"::equals).forEach(arguments::add);
    try {
      parser.parseArgs(arguments.toArray(String[]::new));
    } catch (ParameterException wrong) {
      throw new IllegalArgumentException(file + ": " + wrong.getMessage(), wrong);
    }
    return options;
  }
}
