package io.gridfold.cli.data;

import io.gridfold.input.row.InputOptions;
import io.gridfold.input.text.BadInputException;
import io.gridfold.reading.Rows;
import io.gridfold.reading.Tag;
import io.gridfold.reading.Tags;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Finds the tags that stand only in the names of one file's folders, as in {@code class=truck},
 * because its table is partitioned by them. One thread uses it.
 */
final class FolderTags {
  /** How writers name the folder of the rows that have no value. */
  private static final Set<String> NULLS = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL", "null");

  private final Tags tags;

  /** The folders' names, by the places of the tags that no row has had yet. */
  private final Map<Integer, String> unfound = new TreeMap<>();

  private boolean hasRows;

  FolderTags(Path file, InputOptions options, boolean mayDrop) {
    tags = options.tags();
    for (Path folder : file.toAbsolutePath().resolveSibling("").normalize()) {
      String[] pair = folder.toString().split("=", 2);
      int tag =
          pair.length < 2 || NULLS.contains(pair[1]) ? -1 : options.tagFilledBy(pair[0], pair[1]);
      if (tag >= 0 && !mayDrop) {
        unfound.put(tag, folder.toString());
      }
    }
  }

  void see(Rows rows) {
    hasRows |= rows.size() > 0;
    unfound
        .keySet()
        .removeIf(tag ->
            IntStream.range(0, rows.size())
                .anyMatch(row -> tags.choice(rows.tag(row), tag) != Tag.NULL));
  }

  boolean areFound() {
    return unfound.isEmpty();
  }

  /** Call it once every row has been seen. */
  void requireFound() {
    if (hasRows && !areFound()) {
      throw new BadInputException(
          "only a folder's name has "
              + String.join(", ", unfound.values())
              + ", and a tag cannot be added later. Write the table with that column in its files,"
              + " or give --drop-tags");
    }
  }
}
