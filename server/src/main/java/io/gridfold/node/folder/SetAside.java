package io.gridfold.node.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.gridfold.env.AtomicFile;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import io.gridfold.identity.Start;
import java.util.List;
import java.util.stream.Stream;

/**
 * Moves files that may be of another fork out of the node's sight, and deletes none. They stay in
 * their part, which may be a disk of its own. Each batch is laid out as a node's folder, so that it
 * can be salvaged: {@code tiles/1-2} becomes {@code tiles/set-aside/1/tiles/1-2}. After a crash at
 * any step, the same call finishes the batch. Every method blocks on the disk, and those that move
 * may throw {@link DiskFullException}.
 */
public final class SetAside {
  private static final String NAME = "set-aside";

  /** The file that ends a batch. */
  private static final String WHY = "why";

  /** Has the next start set all of the folder aside, before Raft reads its log. */
  private static final String ORDER = "other-fork";

  private SetAside() {}

  /** Moves some files or folders of a part, which may be none. */
  static void move(Disk disk, FolderPart part, List<String> paths, String why) {
    String batch = nextBatch(disk, part);
    List<String> files = paths.stream().flatMap(path -> files(disk, path)).toList();
    if (files.isEmpty() && disk.list(batch).isEmpty()) {
      paths.forEach(disk::delete);
      return;
    }
    copy(disk, part.notePath, batch);
    copy(disk, part.recentNotePath, batch);
    if (part == FolderPart.LEDGER) {
      copy(disk, Identity.PATH, batch);
    }
    files.forEach(file -> moveIfThere(disk, file, batch));
    // With those that an earlier process moved, since a power loss could still bring them back.
    files(disk, batch)
        .map(file -> file.substring(0, file.lastIndexOf('/')))
        .distinct()
        .forEach(disk::syncFolder);
    paths.forEach(disk::delete);
    disk.syncFolder(part.folder);
    AtomicFile.write(disk, batch + "/" + WHY, (why + "\n").getBytes(UTF_8));
  }

  /** Has the next start begin as on an empty folder. */
  static void orderForAll(Disk disk) {
    try {
      disk.create(ORDER).close();
      disk.syncFolder("");
    } catch (DiskFullException _) {
      // The next start comes to the same verdict.
    }
  }

  /** Call it before anything else reads the folder. */
  public static void carryOutOrder(Disk disk) {
    if (!disk.list("").contains(ORDER)) {
      return;
    }
    disk.syncFolder("");
    for (FolderPart part : FolderPart.values()) {
      List<String> all =
          disk.list(part.folder).stream()
              .filter(name -> !name.equals(NAME) && !name.equals("lost+found"))
              .map(name -> part.folder + "/" + name)
              .toList();
      move(disk, part, all, "The whole folder was of another fork of the ledger.");
    }
    List.of(Identity.PATH, Start.PATH).forEach(disk::delete);
    disk.syncFolder("");
    disk.delete(ORDER);
    disk.syncFolder("");
  }

  /** The folder of each batch. */
  public static List<String> list(Disk disk) {
    return Stream.of(FolderPart.values())
        .map(part -> part.folder + "/" + NAME)
        .flatMap(folder -> disk.list(folder).stream().map(name -> folder + "/" + name))
        .toList();
  }

  static long bytesOf(Disk disk, List<String> batches) {
    try {
      return batches.stream().flatMap(batch -> files(disk, batch)).mapToLong(disk::size).sum();
    } catch (DamagedFileException _) {
      // Someone is deleting them.
      return 0;
    }
  }

  private static String nextBatch(Disk disk, FolderPart part) {
    return Stream.iterate(1, number -> number + 1)
        .map(number -> part.folder + "/" + NAME + "/" + number)
        .filter(batch -> !disk.list(batch).contains(WHY))
        .findFirst()
        .orElseThrow();
  }

  private static Stream<String> files(Disk disk, String path) {
    return disk.isFolder(path)
        ? disk.list(path).stream().flatMap(name -> files(disk, path + "/" + name))
        : Stream.of(path);
  }

  private static void moveIfThere(Disk disk, String path, String batch) {
    try {
      disk.rename(path, batch + "/" + path);
    } catch (DamagedFileException _) {
      // It has gone since the start listed it, and counts as missing either way.
    }
  }

  private static void copy(Disk disk, String path, String batch) {
    try {
      AtomicFile.write(disk, batch + "/" + path, disk.read(path, 0, (int) disk.size(path)));
    } catch (DamagedFileException _) {
      // The readings can be salvaged without it.
    }
  }
}
