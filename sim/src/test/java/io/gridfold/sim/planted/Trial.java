package io.gridfold.sim.planted;

import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import io.gridfold.sim.world.TraceLogs;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;

/** Runs tests in a JVM of their own, against a server with one planted bug's classes. */
record Trial(Path folder, int number, boolean quick) {
  static final int CORES = 2;
  private static final int PATIENCE_MINUTES = 20;
  private static final Pattern FAILURE =
      Pattern.compile(
          "(?s)Failures \\(\\d+\\):.*?className = '[\\w.]*?(\\w+)', methodName = '(\\w+)'.*?=> [\\w.]*?(\\w+(?::[^\n]{0,100})?)[^\\w.]");

  /** The first failure among the test classes and methods that match, if there is one. */
  Optional<String> firstFailure(String tests, String methods)
      throws IOException, InterruptedException {
    String classPath = System.getProperty("java.class.path");
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-ea",
                "-XX:ActiveProcessorCount=" + CORES,
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "-Dslf4j.provider=" + TraceLogs.class.getName(),
                "-Djqwik.database=",
                "-Dgridfold.seeds=" + (quick ? 200 : 1_000),
                "-Dgridfold.fork=" + number,
                "-Dgridfold.launcher=" + (tests.endsWith("IT") ? release() : ""),
                "-cp",
                folder.resolve("classes") + File.pathSeparator + classPath,
                "org.junit.platform.console.ConsoleLauncher",
                "execute",
                "--fail-fast",
                "--fail-if-no-tests",
                "--disable-ansi-colors",
                "--details=summary",
                "--include-methodname=.*#(" + methods + ")",
                "--include-classname=.*\\.(" + tests + ")"));
    Stream.of(classPath.split(File.pathSeparator, -1))
        .filter(entry -> entry.endsWith("test-classes"))
        .forEach(entry -> command.add("--scan-classpath=" + entry));
    Path log = folder.resolve("log");
    Process process =
        new ProcessBuilder(command)
            .directory(new File(tests.endsWith("IT") ? "cli" : "server"))
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    if (!process.waitFor(PATIENCE_MINUTES, TimeUnit.MINUTES)) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
      throw new IllegalStateException(tests + " hangs; see " + log);
    }
    if (process.exitValue() == 0) {
      return Optional.empty();
    }
    Matcher failure = FAILURE.matcher(Files.readString(log, StandardCharsets.ISO_8859_1));
    if (!failure.find()) {
      throw new IllegalStateException(tests + " did not run; see " + log);
    }
    return Optional.of(failure.group(1) + "." + failure.group(2) + ": " + failure.group(3));
  }

  /** Lays out a release whose server has the bug, and returns its launcher. */
  private Path release() throws IOException {
    Path lib = Files.createDirectories(folder.resolve("release/lib"));
    try (var jars = Files.list(Path.of("cli/target/lib"))) {
      for (Path jar : jars.toList()) {
        Path copy = Files.copy(jar, lib.resolve(jar.getFileName()), REPLACE_EXISTING);
        if (copy.getFileName().toString().startsWith("gridfold-server")) {
          ToolProvider.findFirst("jar")
              .orElseThrow()
              .run(
                  System.out,
                  System.err,
                  "uf",
                  copy.toString(),
                  "-C",
                  folder.resolve("classes").toString(),
                  ".");
        }
      }
    }
    Path bin = Files.createDirectories(folder.resolve("release/bin"));
    Files.copy(Path.of("bin/start-cache.sh"), bin.resolve("start-cache.sh"), REPLACE_EXISTING);
    return Files.copy(
        Path.of("bin/gridfold"), bin.resolve("gridfold"), REPLACE_EXISTING, COPY_ATTRIBUTES);
  }
}
