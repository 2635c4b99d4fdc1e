package io.gridfold.cli.repository;

import java.io.IOException;

/** An object of a repository is gone, or is not what was written. The others may be sound. */
public final class DamagedObjectException extends IOException {
  DamagedObjectException(String message) {
    super(message);
  }
}
