package io.gridfold.cli.security;

import io.gridfold.cli.node.Names;
import io.gridfold.cli.text.TextFile;
import io.gridfold.http.client.Right;
import io.gridfold.http.client.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Changes every node's list of tokens in the operator's folder. */
@Command(name = "token", description = "Add or revoke a token.")
public final class TokenCommand {
  /** Takes the place of a token that is made only if its options are right. */
  private static final String STAND_IN = "~".repeat(16);

  @Command(
      name = "add",
      mixinStandardHelpOptions = true,
      description = "Make a token in NAME.token, and list it for every node.")
  void add(
      @Mixin SecretsFolder secrets,
      @Parameters(index = "0", paramLabel = "NAME", description = "Whom it is for.") String name,
      @Parameters(
              index = "1..*",
              arity = "1..*",
              paramLabel = "RIGHT",
              description = "read, write, export or admin.")
          List<Right> rights,
      @Option(
              names = "--datasets",
              paramLabel = "NAME,...",
              description = "The only datasets that it may use.")
          @Nullable String datasets,
      @Option(
              names = "--area",
              paramLabel = "W,S,E,N",
              description = "The box, in degrees, that its requests must stay inside.")
          @Nullable String area,
      @Option(
              names = "--rate",
              paramLabel = "N/s",
              description = "Its requests a second on each node, as in 200/s.")
          @Nullable String rate)
      throws IOException {
    Map<Path, List<String>> lists = lists(secrets);
    Path file = secrets.tokenFile(Names.check(name));
    if (Files.exists(file)) {
      throw new IOException(file + " exists already. Choose another name, or revoke that token");
    }
    String options =
        " name="
            + name
            + option("datasets", datasets)
            + option("area", area)
            + option("rate", rate);
    List<String> words = rights.stream().distinct().map(Right::word).toList();
    words.forEach(right -> Tokens.check(right + " " + STAND_IN + options));
    String token = secrets.newToken(name);
    for (var list : lists.entrySet()) {
      var lines = new ArrayList<>(list.getValue());
      words.forEach(right -> lines.add(right + " " + token + options));
      SecretsFolder.write(list.getKey(), lines);
    }
    System.out.printf("Made %s. It works on a node once that has its new list:%n", file);
    sayWhatToCopy(lists);
  }

  private static String option(String name, @Nullable String value) {
    if (value != null && value.matches("(?s).*\\s.*")) {
      throw new IllegalArgumentException("--" + name + " takes no spaces");
    }
    return value == null ? "" : " " + name + "=" + value;
  }

  @Command(
      name = "revoke",
      mixinStandardHelpOptions = true,
      description = "Take the token in NAME.token off every node's list, and delete that file.")
  void revoke(
      @Mixin SecretsFolder secrets,
      @Parameters(paramLabel = "NAME", description = "As in 'read', for read.token.") String name)
      throws IOException {
    Map<Path, List<String>> lists = lists(secrets);
    String stem = Names.check(name.replaceFirst("\\.token$", ""));
    Path file = secrets.tokenFile(Files.exists(secrets.tokenFile(name)) ? name : stem);
    if (!Files.exists(file)) {
      throw new IOException("there is no " + file + ". Put the token to revoke in that file");
    }
    String token = TextFile.read(file).strip();
    var remaining = new TreeMap<Path, List<String>>();
    lists.forEach((list, lines) ->
        remaining.put(list, lines.stream().filter(line -> !Tokens.grants(line, token)).toList()));
    if (remaining.equals(lists)) {
      throw new IOException("no node's list in " + secrets.nodes() + " has the token in " + file);
    }
    try {
      remaining.values().forEach(Tokens::parse);
    } catch (IllegalArgumentException e) {
      throw new IOException("that is the last token, and a node needs one. Add another first", e);
    }
    for (var list : remaining.entrySet()) {
      SecretsFolder.write(list.getKey(), list.getValue());
    }
    secrets.delete(file);
    System.out.printf("Deleted %s. It still works on a node until that has its new list:%n", file);
    sayWhatToCopy(lists);
  }

  private static Map<Path, List<String>> lists(SecretsFolder secrets) throws IOException {
    var lists = secrets.tokenLists();
    if (lists.isEmpty()) {
      throw new IOException(
          "there is no node's folder in "
              + secrets.nodes()
              + ". Give the --dir of 'gridfold init'");
    }
    return lists;
  }

  private static void sayWhatToCopy(Map<Path, List<String>> lists) {
    lists.keySet().forEach(list -> System.out.printf("  copy %s to its node%n", list));
  }
}
