package io.gridfold.env;

import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A file is missing, short, unreadable or fails its checksum. Its contents must come from a peer.
 */
public final class DamagedFileException extends RuntimeException {
  public DamagedFileException(String path, String problem) {
    super(path + " is damaged: " + problem);
  }

  /** The disk has failed to read some of it. */
  public DamagedFileException(String path, IOException error) {
    super(path + " is damaged: the disk cannot read it (" + error.getMessage() + ")", error);
  }

  /**
   * Runs work that reads {@link Disk#map mapped} files. If one has been cut short or cannot be
   * read, the JVM throws an error, a little after the access. So this goes around whole operations.
   */
  public static <T extends @Nullable Object> T whileMapped(Supplier<T> work) {
    try {
      return work.get();
    } catch (InternalError fault) {
      if (!String.valueOf(fault.getMessage()).contains("unsafe memory access")) {
        throw fault;
      }
      throw new DamagedFileException(
          "a mapped file", "it was cut short, or the disk cannot read it");
    }
  }
}
