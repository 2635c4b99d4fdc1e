package io.gridfold.cli.repository;

import java.io.IOException;

/**
 * A store has an object in an archive class, and gives it out only once its owner has thawed it.
 */
final class ArchivedException extends IOException {
  ArchivedException(String object, Throwable cause) {
    super(object + " is archived, and can be read only after S3's RestoreObject", cause);
  }
}
