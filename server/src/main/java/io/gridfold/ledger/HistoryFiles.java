package io.gridfold.ledger;

import io.gridfold.env.CheckedFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.Stored;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The copies of a folder's {@link History}. Each part of the folder has one, which goes wherever
 * that part is copied. So parts of two histories give each other away, and a lost copy is no loss.
 * The static methods block on the disk.
 */
public final class HistoryFiles {
  private static final String TOP = "history";
  private static final String LEDGERS = "ledger/history";

  /** In the order of writing, so that no other part knows of a start before the ledger does. */
  private static final List<String> PATHS =
      List.of(LEDGERS, TOP, "tiles/history", "intake/history");

  private final Map<String, History> copies = new LinkedHashMap<>();

  private HistoryFiles() {}

  /** Leaves out those that are missing or damaged. */
  public static HistoryFiles read(Disk disk) {
    var files = new HistoryFiles();
    for (String path : PATHS) {
      try {
        if (CheckedFile.read(disk, path) instanceof byte[] body) {
          files.copies.put(path, Stored.decode(body, History.class));
        }
      } catch (DamagedFileException _) {
        // Every start writes them all again.
      }
    }
    return files;
  }

  /** Writes the copy at the top of the folder, or all of them. Says whether there was room. */
  public static boolean write(Disk disk, History history, boolean all) {
    byte[] body = Stored.encode(history);
    for (String path : all ? PATHS : List.of(TOP)) {
      if (!CheckedFile.write(disk, path, body)) {
        return false;
      }
    }
    return true;
  }

  public History newest() {
    return newestOf(copies.values().stream());
  }

  /**
   * The newest that surely belongs to a lone founder's ledger: the copy beside that, or one whose
   * last start is among those that its log has shown.
   */
  public History ofLedger(Set<Long> loggedStarts) {
    return newestOf(
        copies.entrySet().stream()
            .filter(copy ->
                copy.getKey().equals(LEDGERS)
                    || loggedStarts.contains(copy.getValue().spans().getLast().bootNonce()))
            .map(Map.Entry::getValue));
  }

  /** The path of a copy that the running founder's history does not continue. */
  public Optional<String> foreignTo(History founders) {
    return copies.entrySet().stream()
        .filter(copy -> founders.standingOf(copy.getValue()) != History.Standing.KEPT)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  private static History newestOf(Stream<History> some) {
    return some.max(Comparator.comparingLong(History::cut)).orElse(History.NONE);
  }
}
