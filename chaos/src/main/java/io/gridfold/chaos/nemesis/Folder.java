package io.gridfold.chaos.nemesis;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * A node's disk, and the ways to spoil it. It knows nothing of the files' formats.
 *
 * @param disk holds the node's folder and the ballast that fills the disk; it may be a mount point
 * @param copy where an old state of the folder is kept
 */
record Folder(Path disk, Path copy) {
  private static final int SECTOR_BYTES = 512;

  Path data() {
    return disk.resolve("data");
  }

  void mount(String size) throws IOException {
    Shell.run("mount", "-t", "tmpfs", "-o", "size=" + size, "tmpfs", disk);
  }

  void unmount() throws IOException {
    Shell.run("umount", disk);
  }

  /** Does to a stopped node's voucher what a reboot does, in the way that the manual gives. */
  void eraseVoucher() throws IOException {
    Shell.run(
        "sh",
        "-c",
        """
        memory=${RUNTIME_DIRECTORY-/dev/shm}
        rm -f "${memory%%:*}/gridfold-$(id -u)/$(printf %s "$0" | sha256sum | cut -c-64)"
        """,
        data().toAbsolutePath().normalize());
  }

  void empty() throws IOException {
    Shell.run("find", data(), "-mindepth", "1", "-delete");
  }

  /** Leaves the folders, so that a running node can go on making files. */
  void loseEveryFile() throws IOException {
    Shell.run("find", data(), "-type", "f", "-delete");
  }

  /** The node must be stopped or paused. */
  void remember() throws IOException {
    Shell.run("cp", "-a", data(), copy);
  }

  /** Leaves an empty folder in its place until {@link #rollBack}. The node must be stopped. */
  void setAside() throws IOException {
    remember();
    empty();
  }

  void rollBack() throws IOException {
    Shell.run("rm", "-r", data());
    Shell.run("mv", copy, data());
  }

  /** Takes all the room but {@code spareBytes}. Only for a disk that {@link #mount} made. */
  void fill(long spareBytes) throws IOException {
    byte[] block = new byte[1 << 16];
    var store = Files.getFileStore(disk);
    try (var out = Files.newOutputStream(disk.resolve("ballast"))) {
      while (store.getUsableSpace() > spareBytes) {
        out.write(block);
      }
    } catch (IOException e) {
      if (spareBytes > 0) {
        throw e;
      }
    }
  }

  void makeRoom() throws IOException {
    Files.delete(disk.resolve("ballast"));
  }

  String loseFiles(SplittableRandom random) throws IOException {
    List<Path> files = someFiles(random);
    for (Path file : files) {
      Files.delete(file);
    }
    return "lost " + names(files);
  }

  String tearFiles(SplittableRandom random) throws IOException {
    List<Path> files = someFiles(random);
    for (Path file : files) {
      try (var open = new RandomAccessFile(file.toFile(), "rw")) {
        open.setLength(random.nextLong(open.length()));
      }
    }
    return "cut short " + names(files);
  }

  /** Flips a bit in each of some files, in a sector that is not preallocated zeros if it can. */
  String flipBits(SplittableRandom random) throws IOException {
    List<Path> files = someFiles(random);
    for (Path file : files) {
      byte[] bytes = Files.readAllBytes(file);
      int used = bytes.length;
      while (used > SECTOR_BYTES && bytes[used - 1] == 0) {
        used--;
      }
      int at = random.nextInt(used);
      try (var open = new RandomAccessFile(file.toFile(), "rw")) {
        open.seek(at);
        open.write(bytes[at] ^ (1 << random.nextInt(8)));
      }
    }
    return "flipped a bit in " + names(files);
  }

  private List<Path> someFiles(SplittableRandom random) throws IOException {
    try (Stream<Path> walk = Files.walk(data())) {
      List<Path> files =
          walk.filter(file -> Files.isRegularFile(file) && file.toFile().length() > 0)
              .sorted()
              .toList();
      int count = 1 + random.nextInt(1 + files.size() / 3);
      return files.isEmpty()
          ? files
          : random.ints(count, 0, files.size()).distinct().mapToObj(files::get).toList();
    }
  }

  private List<Path> names(List<Path> files) {
    return files.stream().map(data()::relativize).toList();
  }
}
