package io.gridfold.sim.planted;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * A few edits that break a promise, and the tests that notice. It is written as below. The text to
 * replace must occur once in its class, however it is indented or wrapped.
 *
 * <pre>
 * # a-name
 * What goes wrong.
 * tests: SomeTest OtherIT
 * in: intake/StreamWriter
 * - the text
 * + what replaces it
 * </pre>
 */
record PlantedBug(String name, List<String> tests, List<Edit> edits) {
  record Edit(String file, String text, String replacement) {
    Path original() {
      String module = file.startsWith("client/") ? "client" : "server";
      return Path.of(module, "src/main/java/io/gridfold", file);
    }
  }

  private static final Pattern BUG =
      Pattern.compile("# ([a-z0-9-]+)\n.+\ntests: (.+)\n((?:in: .+\n- .+\n\\+.*\n)+)\n?");
  private static final Pattern EDIT = Pattern.compile("in: (.+)\n- (.+)\n\\+ ?(.*)\n");

  static List<PlantedBug> readAll(Path file) throws IOException {
    String text = Files.readString(file);
    var bugs = new ArrayList<PlantedBug>();
    Matcher bug = BUG.matcher(text);
    for (int at = 0; at < text.length(); at = bug.end()) {
      if (!bug.region(at, text.length()).lookingAt()) {
        throw new IllegalArgumentException(
            file + " has no whole bug at: " + text.substring(at).lines().findFirst().orElse(""));
      }
      var edits =
          EDIT.matcher(bug.group(3))
              .results()
              .map(edit -> new Edit(edit.group(1) + ".java", edit.group(2), edit.group(3)))
              .toList();
      bugs.add(new PlantedBug(bug.group(1), List.of(bug.group(2).split(" ")), edits));
    }
    return bugs;
  }

  /** Compiles the edited classes into a folder, or throws {@link IllegalStateException}. */
  void compile(Path folder) throws IOException {
    var sources = new LinkedHashMap<Path, String>();
    for (Edit edit : edits) {
      Path copy = folder.resolve("sources").resolve(edit.file);
      Path original = edit.original();
      if (!Files.exists(original)) {
        throw new IllegalStateException(original + " is gone");
      }
      sources.put(copy, apply(edit, sources.getOrDefault(copy, Files.readString(original))));
    }
    var arguments =
        new ArrayList<>(
            List.of(
                "-g",
                "-nowarn",
                "-proc:none",
                "--add-modules=jdk.incubator.vector",
                "-cp",
                System.getProperty("java.class.path"),
                "-d",
                folder.resolve("classes").toString()));
    for (var source : sources.entrySet()) {
      Files.createDirectories(source.getKey().getParent());
      arguments.add(Files.writeString(source.getKey(), source.getValue()).toString());
    }
    var errors = new ByteArrayOutputStream();
    if (ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, arguments.toArray(String[]::new))
        != 0) {
      throw new IllegalStateException(
          "it does not compile: " + errors.toString(StandardCharsets.UTF_8));
    }
  }

  private static String apply(Edit edit, String source) {
    String anyLayout =
        edit.text
            .replace(" ", "")
            .chars()
            .mapToObj(each -> Pattern.quote(Character.toString(each)))
            .collect(Collectors.joining("\\s*"));
    Matcher found = Pattern.compile(anyLayout).matcher(source);
    long count = found.results().count();
    if (count != 1) {
      throw new IllegalStateException(
          edit.file + " must have this once, but has it " + count + " times: " + edit.text);
    }
    return found.replaceFirst(Matcher.quoteReplacement(edit.replacement));
  }
}
