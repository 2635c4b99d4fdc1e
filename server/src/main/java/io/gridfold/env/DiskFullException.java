package io.gridfold.env;

/** A write found no room. Nothing that was synced before is harmed. */
public final class DiskFullException extends RuntimeException {
  public DiskFullException(String path) {
    super("no room on the disk to write " + path);
  }
}
