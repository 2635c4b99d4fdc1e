package io.gridfold.bench.cluster;

import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;

/** A file system in memory for one node, which is made full by shrinking it. It needs root. */
public record ShrinkingDisk(Path folder) {
  private static final String ROOMY = "size=50%";

  /** A quarter of a node's reserve. */
  private static final long LEFT_BYTES = 64 << 20;

  static ShrinkingDisk mount(Path folder) throws IOException, InterruptedException {
    Files.createDirectories(folder);
    Processes.run("mount", "-t", "tmpfs", "-o", ROOMY, "tmpfs", folder.toString());
    return new ShrinkingDisk(folder);
  }

  public void fill() throws IOException, InterruptedException {
    FileStore store = Files.getFileStore(folder);
    resize("size=" + (store.getTotalSpace() - store.getUnallocatedSpace() + LEFT_BYTES));
  }

  public void makeRoom() throws IOException, InterruptedException {
    resize(ROOMY);
  }

  private void resize(String size) throws IOException, InterruptedException {
    Processes.run("mount", "-o", "remount," + size, folder.toString());
  }

  void unmount() throws IOException, InterruptedException {
    Processes.run("umount", "--lazy", folder.toString());
  }
}
