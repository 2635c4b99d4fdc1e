package io.gridfold.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.input.text.BadInputException;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the files that an import's names stand for, as the writers of tables lay them out. */
final class ImportFiles {
  /** What writers leave beside a table's parts. It holds no rows, or none that were committed. */
  private static final Pattern BESIDE_PARTS =
      Pattern.compile(
          "_SUCCESS.*|_DONE|_(common_|spark_)?metadata|_(started|committed)_.*|_temporary|_logs|_delta_log"
              + "|_symlink_format_manifest|manifest|.*\\.crc|.*_\\$folder\\$|\\.DS_Store|\\..*(staging|\\.inprogress).*");

  /** Hadoop and all after it pass over these in a folder. */
  private static final Pattern HIDDEN = Pattern.compile("\\..*|_[^=]*");

  /**
   * A part has no suffix, or its format's. Any other may be an unfinished or outdated copy, as with
   * {@code .tmp}, {@code .bak} and {@code ~}.
   */
  private static final Pattern PART =
      Pattern.compile(
          "(?i)([^.]*[^.~#]|.*\\.(csv|tsv|txt|json|ndjson|jsonl|geojson|geojsonl|lp|pb|parquet|parq|pq|c\\d{3}))(\\.gz)?");

  private final List<Path> files = new ArrayList<>();
  private final List<Path> passedOver = new ArrayList<>();
  private final Set<Path> folders = new HashSet<>();

  private ImportFiles() {}

  /** A folder stands for all the files below it. It says which it passes over. */
  static List<Path> of(List<Path> named) throws IOException {
    var found = new ImportFiles();
    for (Path path : named) {
      found.add(path, false);
    }
    if (!found.passedOver.isEmpty()) {
      int others = found.passedOver.size() - 1;
      Progress.say(
          "passed over "
              + BadInputException.printable(found.passedOver.getFirst().toString(), 200)
              + (others == 0 ? "" : " and " + Progress.count(others, "other file"))
              + ": a table's writer keeps no rows under such a name");
    }
    if (found.files.isEmpty()) {
      throw new IOException("there is no file with rows in " + named.getFirst());
    }
    return List.copyOf(found.files);
  }

  private void add(Path path, boolean inFolder) throws IOException {
    String name = String.valueOf(path.getFileName());
    if ((BESIDE_PARTS.matcher(name).matches() && Files.exists(path))
        || (inFolder && HIDDEN.matcher(name).matches())) {
      passedOver.add(path);
    } else if (path.equals(Sources.STANDARD) || !Files.isDirectory(path)) {
      if (inFolder && !PART.matcher(name).matches()) {
        throw new IOException(
            BadInputException.printable(path.toString(), 200)
                + ": its name does not end as a file of readings does, so it may be an unfinished or outdated copy."
                + " Move it away, or name the files to import in place of their folder");
      }
      files.add(path);
    } else if (folders.add(path.toRealPath())) {
      try (Stream<Path> inside = Files.list(path)) {
        for (Path next : inside.sorted().toList()) {
          add(next, true);
        }
      }
    }
  }

  /** Whether a writer has vouched for the folder of a file, so that it may be an empty part. */
  static boolean isInFinishedTable(Path file) {
    for (Path folder = file.toAbsolutePath().getParent();
        folder != null;
        folder = folder.getParent()) {
      if (Files.exists(folder.resolve("_SUCCESS"))) {
        return true;
      }
      if (!String.valueOf(folder.getFileName()).contains("=")) {
        break;
      }
    }
    return false;
  }

  /**
   * The columns that a file's folders name, as {@code class=truck} does. Those that a link leads
   * into count too, but yield to the path as it was spelt.
   */
  static Map<String, String> partitionOf(Path file) throws IOException {
    var columns = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    for (Path place : List.of(file.toRealPath(), file.toAbsolutePath())) {
      for (Path folder : place.resolveSibling("").normalize()) {
        String[] pair = folder.toString().split("=", 2);
        if (pair.length == 2) {
          columns.put(unescaped(pair[0]), unescaped(pair[1]));
        }
      }
    }
    return columns;
  }

  private static String unescaped(String name) {
    return URLDecoder.decode(
        name.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
  }
}
