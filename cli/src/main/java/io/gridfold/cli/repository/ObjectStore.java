package io.gridfold.cli.repository;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.NavigableMap;
import java.util.function.Predicate;

/**
 * Named objects in an S3 prefix or a folder. Every failure is an {@link IOException} that names the
 * object and the cause. Any thread may call it.
 */
public interface ObjectStore extends Closeable {
  /** An object that is being written. Closing it unfinished discards it. */
  interface Upload extends Closeable {
    /** Of every piece but the last. S3 takes no smaller ones, and some servers no unequal ones. */
    int PIECE_BYTES = 5 << 20;

    void append(byte[] piece) throws IOException;

    /** Adds the last piece, and makes the object durable. */
    void finish(byte[] piece) throws IOException;
  }

  /** The sizes of the objects under a folder, by their keys. */
  NavigableMap<String, Long> list(String folder) throws IOException;

  /**
   * A range, or less where the object ends. Throws {@link NoSuchFileException} if there is no such
   * object, and {@link ArchivedException} if it must be thawed first.
   */
  byte[] read(String key, long offset, int length) throws IOException;

  Upload upload(String key) throws IOException;

  /** Writes an object whole or not at all. False if another has the key. */
  boolean putIfAbsent(String key, byte[] bytes) throws IOException;

  void delete(String key) throws IOException;

  /** Discards those unfinished uploads that no listing shows, and whose keys pass a test. */
  void discardUploads(String folder, Predicate<String> abandoned) throws IOException;
}
