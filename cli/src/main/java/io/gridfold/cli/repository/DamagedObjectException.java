package io.gridfold.cli.repository;

import java.io.IOException;

/**
 * An object of a repository is gone, cannot be read, or is not what was written. The others may be
 * sound.
 */
public final class DamagedObjectException extends IOException {
  DamagedObjectException(String message) {
    super(message);
  }

  DamagedObjectException(String message, IOException failedRead) {
    super(message, failedRead);
  }

  /** Whether only the read failed, so that a later one may find it sound. */
  boolean mayPass() {
    return getCause() != null;
  }

  /** Whether the store has only put it away. */
  public boolean isArchived() {
    return getCause() instanceof ArchivedException;
  }

  /** This and the damage to another copy, which may pass if either does. */
  DamagedObjectException and(DamagedObjectException other) {
    String both = getMessage() + ", and " + other.getMessage();
    return (mayPass() ? this : other).getCause() instanceof IOException failedRead
        ? new DamagedObjectException(both, failedRead)
        : new DamagedObjectException(both);
  }
}
