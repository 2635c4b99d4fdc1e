package io.gridfold.env;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;

/**
 * A node's folder. Paths are relative, with {@code /} between their parts. Calls block, so they
 * never run on the main loop; any other thread may make them.
 *
 * <p>Written bytes survive a power loss only after {@link Output#sync}, and a created, renamed or
 * deleted name only after {@link #syncFolder}. Running out of room throws {@link
 * DiskFullException}, which callers survive. Reading what is not there, or a bad sector, throws
 * {@link DamagedFileException}. Any other failure, a failed sync included, is an {@link
 * java.io.UncheckedIOException} that nobody catches, so it stops the node.
 */
public interface Disk {
  int PAGE_BYTES = 4096;

  /**
   * A file that is appended in steps of this size can be cached and mapped in huge pages, which
   * makes random reads of it several times quicker.
   */
  int HUGE_PAGE_BYTES = 2 << 20;

  /** A file that is being written from its start. One thread uses it at a time. */
  interface Output extends AutoCloseable {
    /**
     * Appends all the remaining bytes. After a {@link DiskFullException}, any part may be there.
     */
    void append(ByteBuffer bytes);

    void sync();

    @Override
    void close();
  }

  /** A file that is written in place. One thread uses it at a time. */
  interface Editor extends AutoCloseable {
    /**
     * Writes the pieces one after the other, from an offset that is at most the file's size. After
     * a {@link DiskFullException}, or a power loss before the next sync, any part may be there.
     */
    void write(long offset, List<byte[]> pieces);

    /** Cuts the file off at a length, unless it is shorter. */
    void truncate(long length);

    void sync();

    @Override
    void close();
  }

  /** Opens a file that exists and is not mapped. */
  Editor edit(String path);

  /** Creates a new file, and its folders, in place of any other of that name. */
  Output create(String path);

  /** Reads exactly this range. */
  byte[] read(String path, long offset, int length);

  /**
   * Maps a finished file, read-only, holding no descriptor. The mapping outlives the file's name,
   * and keeps its room until it is discarded or collected.
   */
  MemorySegment map(String path);

  /**
   * Parts what {@link #map} gave from its file, whose room then comes back if it has been deleted.
   * The addresses stay valid, so a late reader meets damage and not a crash.
   */
  default void discard(MemorySegment file) {}

  /** Takes the parts of a mapped file that are about to be read. */
  interface ReadAhead extends Consumer<MemorySegment> {
    /** Lets go of the pages that it has met in a range, so that {@link #evict} can drop them. */
    default void release(long from, long until) {}
  }

  /**
   * From now on, a miss that was not announced waits for the disk by itself, and reads one page.
   */
  default ReadAhead readAhead(MemorySegment file) {
    return _ -> {};
  }

  /**
   * Drops a range of a synced file from the page cache, where it would push out pages that are in
   * use.
   */
  default void evict(String path, long from, long until) {}

  long size(String path);

  /** The sorted names of the files and folders in a folder; none if it does not exist. */
  List<String> list(String folder);

  /** Whether the path names a folder, even an empty one. */
  boolean isFolder(String path);

  /** Renames a file atomically, replacing the target. */
  void rename(String from, String to);

  /** Deletes a file, or a folder with all that it holds, if it exists. */
  void delete(String path);

  /**
   * Deletes what only takes room, and says whether it could. Some file systems need room even for
   * that, and the caller then tries again later.
   */
  default boolean deleteIfRoom(String path) {
    try {
      delete(path);
      return true;
    } catch (DiskFullException _) {
      return false;
    }
  }

  /**
   * Makes durable what a read of this file now gives, by writing that again in place. A sync alone
   * would not do: after one has failed, the page cache shows bytes that the disk will never get.
   */
  void persist(String path);

  /** Makes the names in this folder, and the path to it, durable. The root is {@code ""}. */
  void syncFolder(String folder);

  long freeBytes();

  /** A number for the oldest call that has not returned, or 0. This alone never blocks. */
  default long oldestCall() {
    return 0;
  }
}
