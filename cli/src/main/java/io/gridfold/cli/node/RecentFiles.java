package io.gridfold.cli.node;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Reads a node's newest files into the page cache while it warms up, when its disk is idle. Queries
 * need them until the hot index is rebuilt, and that index had pushed them out.
 */
final class RecentFiles {
  /** As far as a hot index reaches. */
  private static final Duration RECENT = Duration.ofMinutes(25);

  private record Found(Path path, long bytes, long writtenAtMillis) {}

  private RecentFiles() {}

  /** Reads them on a thread that ends when it is interrupted. */
  static Thread load(Path dir, long mostBytes) {
    return Thread.ofPlatform()
        .name("recent-files")
        .daemon()
        .start(() -> read(newest(dir, System.currentTimeMillis(), mostBytes)));
  }

  /** The files of the last minutes, newest first, as many as fit. */
  static List<Path> newest(Path dir, long nowMillis, long mostBytes) {
    var found = new ArrayList<Found>();
    long sinceMillis = nowMillis - RECENT.toMillis();
    collect(dir.resolve("intake").toFile(), sinceMillis, found);
    for (File tile : children(dir.resolve("tiles").toFile())) {
      collect(tile, sinceMillis, found);
    }
    found.sort(Comparator.comparingLong(Found::writtenAtMillis).reversed());
    long[] room = {mostBytes};
    return found.stream().takeWhile(file -> (room[0] -= file.bytes) >= 0).map(Found::path).toList();
  }

  /** A folder that has got no file lately is not listed, since most of history is like that. */
  private static void collect(File folder, long sinceMillis, List<Found> found) {
    if (folder.lastModified() < sinceMillis) {
      return;
    }
    for (File file : children(folder)) {
      long writtenAtMillis = file.lastModified();
      if (writtenAtMillis >= sinceMillis && file.isFile()) {
        found.add(new Found(file.toPath(), file.length(), writtenAtMillis));
      }
    }
  }

  private static File[] children(File folder) {
    return Objects.requireNonNullElse(folder.listFiles(), new File[0]);
  }

  private static void read(List<Path> files) {
    try (var nowhere = FileChannel.open(Path.of("/dev/null"), StandardOpenOption.WRITE)) {
      for (Path path : files) {
        try (var file = FileChannel.open(path)) {
          file.transferTo(0, file.size(), nowhere);
        }
      }
    } catch (IOException _) {
      // The warm-up is over, or a file is unreadable, which the node will find out by itself.
    }
  }
}
