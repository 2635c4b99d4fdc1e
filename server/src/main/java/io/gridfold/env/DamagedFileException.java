package io.gridfold.env;

/** A file is missing, short or fails its checksum. Its contents must come from a peer. */
public final class DamagedFileException extends RuntimeException {
  public DamagedFileException(String path, String problem) {
    super(path + " is damaged: " + problem);
  }
}
