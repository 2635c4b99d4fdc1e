package io.gridfold.cli.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.gridfold.input.text.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the files of a table whose log decides which rows count. Its folders also keep rows that
 * were deleted, replaced or never committed, and no import can take those back. One thread uses it.
 */
final class DeadFiles {
  private static final String WAY_OUT =
      " Copy the table to plain files with a program that reads its log, such as DuckDB or Spark, and"
          + " import those. If every row of these files is live, give --all-live";

  /** Those of DuckLake, whose log is a database that may be anywhere. */
  private static final Pattern DUCKLAKE_FILE = Pattern.compile("ducklake-[-0-9a-f]{36}.*");

  private static final Pattern HIVE_FOLDER =
      Pattern.compile("(base|(delete_)?delta_\\d{7,})_\\d{7,}(_.*)?");

  /** Databricks puts a job's number in its files' names. */
  private static final Pattern JOB = Pattern.compile("-tid-(\\d+)-");

  private static final Pattern REMOVED = Pattern.compile("\"removed\"\\s*:\\s*\\[([^]]*)]");

  /**
   * What one folder says of the files below it.
   *
   * @param table the kind of table whose root it is, if its log is not read here
   * @param streamed the text of a Spark stream's log, which names each file that counts
   * @param removed the lists of the files that Databricks' jobs have replaced
   */
  private record Folder(@Nullable String table, Optional<String> streamed, String removed) {}

  private final Map<Path, Folder> folders = new HashMap<>();

  void refuse(Path file) throws IOException {
    for (Path place : List.of(file.toAbsolutePath().normalize(), file.toRealPath())) {
      String name = String.valueOf(place.getFileName());
      if (DUCKLAKE_FILE.matcher(name).matches()) {
        throw refusal("a DuckLake table");
      }
      Matcher job = JOB.matcher(name);
      boolean dead =
          job.find()
              && Files.exists(place.resolveSibling("_started_" + job.group(1)))
              && !Files.exists(place.resolveSibling("_committed_" + job.group(1)));
      for (Path above = place.getParent(); above != null; above = above.getParent()) {
        Folder folder = folder(above);
        if (folder.table != null) {
          throw refusal(folder.table);
        }
        dead |=
            above.endsWith("_temporary")
                || folder.removed.contains('"' + name + '"')
                || !folder.streamed.map(log -> log.contains('/' + name + '"')).orElse(true);
      }
      if (dead) {
        throw new BadInputException(
            "its writer has replaced this file, or never committed it." + WAY_OUT);
      }
    }
  }

  static BadInputException refusal(String table) {
    return new BadInputException(
        "this is a file of "
            + table
            + ", whose files also keep the rows that were deleted or replaced."
            + WAY_OUT);
  }

  private Folder folder(Path path) throws IOException {
    Folder folder = folders.get(path);
    if (folder == null) {
      Path stream = path.resolve("_spark_metadata");
      folder =
          new Folder(
              tableAt(path),
              Files.isDirectory(stream) ? Optional.of(text(list(stream, "*"))) : Optional.empty(),
              String.join(
                  ",",
                  REMOVED
                      .matcher(text(list(path, "_committed_*")))
                      .results()
                      .map(found -> found.group(1))
                      .toList()));
      folders.put(path, folder);
    }
    return folder;
  }

  private static @Nullable String tableAt(Path root) throws IOException {
    String name = String.valueOf(root.getFileName());
    if (Files.isDirectory(root.resolve("_delta_log"))) {
      return "a Delta table (see " + root.resolve("_delta_log") + ")";
    }
    if (Files.isDirectory(root.resolve(".hoodie"))) {
      return "a Hudi table (see " + root.resolve(".hoodie") + ")";
    }
    if (!list(root.resolve("metadata"), "*.metadata.json*").isEmpty()) {
      return "an Iceberg table (see " + root.resolve("metadata") + ")";
    }
    if (!list(root.resolve("snapshot"), "snapshot-[0-9]*").isEmpty()
        && Stream.of("manifest", "schema")
            .anyMatch(next -> Files.isDirectory(root.resolve(next)))) {
      return "a Paimon table (see " + root.resolve("snapshot") + ")";
    }
    if (name.endsWith(".ducklake.files")) {
      return "a DuckLake table (see " + root + ")";
    }
    return HIVE_FOLDER.matcher(name).matches()
        ? "a transactional Hive table (see " + root + ")"
        : null;
  }

  /** A folder above the files may be closed to this user. */
  private static List<Path> list(Path folder, String glob) throws IOException {
    var files = new ArrayList<Path>();
    if (Files.isDirectory(folder) && Files.isReadable(folder)) {
      try (var inside = Files.newDirectoryStream(folder, glob)) {
        inside.forEach(files::add);
      }
    }
    return files;
  }

  private static String text(List<Path> files) throws IOException {
    var text = new StringBuilder();
    for (Path file : files) {
      if (Files.isRegularFile(file) && !String.valueOf(file.getFileName()).startsWith(".")) {
        text.append(Files.readString(file, ISO_8859_1));
      }
    }
    return text.toString();
  }
}
