package io.gridfold.sim.world;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A disk's file names: as a process sees them, as they are durable, and the changes between the
 * two, of which a power loss keeps any. The world owns it.
 */
final class Names {
  /**
   * Takes one name away, gives one to a file, or both at once.
   *
   * @param removedFolder the folder whose deletion caused this, if any
   */
  private record Change(
      @Nullable String removed,
      @Nullable String added,
      SimFile file,
      @Nullable String removedFolder) {
    void applyTo(SortedMap<String, SimFile> files) {
      if (removed != null) {
        files.remove(removed);
      }
      if (added != null) {
        files.put(added, file);
      }
    }

    Stream<String> paths() {
      return Stream.concat(Stream.ofNullable(removed), Stream.ofNullable(added));
    }

    boolean isSyncedWith(String folder) {
      return isIn(folder, added == null ? removed : added)
          || isIn(folder, removedFolder)
          || (removedFolder != null && (folder + "/").startsWith(removedFolder + "/"));
    }

    private static boolean isIn(String folder, @Nullable String path) {
      return path != null && parent(path).equals(folder);
    }
  }

  final NavigableMap<String, SimFile> visible = new TreeMap<>();
  private final NavigableMap<String, SimFile> durable = new TreeMap<>();
  private final TreeSet<String> folders = new TreeSet<>();
  private final List<Change> unsynced = new ArrayList<>();

  /** Is told of each name that may just have been taken from a file. */
  Consumer<String> onRemoval = _ -> {};

  private static String parent(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }

  /** Gives the file a name, in place of its old one if it has any. */
  void link(@Nullable String oldPath, String path, SimFile file) {
    addFoldersOf(path);
    change(new Change(oldPath, path, file, null));
  }

  private void addFoldersOf(String path) {
    for (String folder = parent(path); !folder.isEmpty(); folder = parent(folder)) {
      folders.add(folder);
    }
  }

  void delete(String path) {
    SimFile file = visible.get(path);
    if (file != null) {
      change(new Change(path, null, file, null));
    }
    new TreeMap<>(visible.subMap(path + "/", path + "0"))
        .forEach((inner, held) -> change(new Change(inner, null, held, path)));
    folders.remove(path);
    folders.subSet(path + "/", path + "0").clear();
  }

  private void change(Change change) {
    change.applyTo(visible);
    unsynced.add(change);
    change.paths().filter(durable::containsKey).forEach(onRemoval);
  }

  /**
   * The file that a name has after any power loss, if it is sure to have one. While a whole file is
   * taking another's place, that is the old one.
   */
  @Nullable SimFile surviving(String path) {
    for (Change change : unsynced) {
      boolean partial = change.file.syncedLength() < change.file.length();
      if (path.equals(change.removed) || (path.equals(change.added) && partial)) {
        return null;
      }
    }
    return durable.get(path);
  }

  /** The names in a folder that lead to files that survive any power loss. */
  List<String> listSurviving(String folder) {
    String prefix = folder.isEmpty() ? "" : folder + "/";
    return durable.subMap(prefix, prefix + Character.MAX_VALUE).keySet().stream()
        .filter(path -> surviving(path) != null)
        .map(path -> path.substring(prefix.length()).split("/", 2)[0])
        .distinct()
        .sorted()
        .toList();
  }

  List<String> list(String folder) {
    String prefix = folder.isEmpty() ? "" : folder + "/";
    var names = new TreeSet<String>();
    for (var paths : List.of(folders, visible.navigableKeySet())) {
      for (String path : paths.subSet(prefix, prefix + Character.MAX_VALUE)) {
        if (path.indexOf('/', prefix.length()) < 0) {
          names.add(path.substring(prefix.length()));
        }
      }
    }
    return List.copyOf(names);
  }

  boolean isFolder(String path) {
    return folders.contains(path);
  }

  void sync(String folder) {
    List<Change> synced = unsynced.stream().filter(change -> change.isSyncedWith(folder)).toList();
    List<String> replaced =
        synced.stream().flatMap(Change::paths).filter(durable::containsKey).toList();
    synced.forEach(change -> change.applyTo(durable));
    unsynced.removeIf(change -> change.isSyncedWith(folder));
    replaced.forEach(onRemoval);
  }

  void losePower(RandomGenerator random) {
    double kept = random.nextInt(3) / 2.0;
    for (Change change : unsynced) {
      if (random.nextDouble() < kept) {
        change.applyTo(durable);
      }
    }
    unsynced.clear();
    visible.clear();
    visible.putAll(durable);
    // A file whose deletion is undone comes back with its folders.
    visible.keySet().forEach(this::addFoldersOf);
  }

  /** Makes these the only files, durably. */
  void reset(SortedMap<String, SimFile> files) {
    visible.clear();
    folders.clear();
    files.forEach((path, file) -> link(null, path, file.durableCopy()));
    unsynced.clear();
    durable.clear();
    durable.putAll(visible);
  }

  /** Takes a name away durably, as damage does. */
  void lose(String path) {
    visible.remove(path);
    durable.remove(path);
    unsynced.removeIf(change -> path.equals(change.added));
  }
}
