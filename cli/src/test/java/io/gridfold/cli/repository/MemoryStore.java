package io.gridfold.cli.repository;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.Predicate;

/** Objects in memory. */
final class MemoryStore implements ObjectStore {
  /** Sees each call first, and may fail it. */
  interface Fault {
    Fault NONE = (_, _) -> {};

    void before(String verb, String key) throws IOException;
  }

  final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  final List<Integer> appendedBytes = new CopyOnWriteArrayList<>();
  volatile Fault fault = Fault.NONE;

  List<String> keys(String part) {
    return objects.keySet().stream().filter(key -> key.contains(part)).toList();
  }

  /** Damages an object, or undoes that. */
  void flip(String key) {
    byte[] bytes = objects.get(key);
    bytes[bytes.length / 2] ^= 1;
  }

  void failReads(Predicate<String> keys) {
    failReads(keys, _ -> new IOException("Input/output error"));
  }

  void archive(Predicate<String> keys) {
    failReads(keys, key -> new ArchivedException(key, new IOException("InvalidObjectState")));
  }

  private void failReads(Predicate<String> keys, Function<String, IOException> failure) {
    fault =
        (verb, key) -> {
          if (verb.equals("read") && keys.test(key)) {
            throw failure.apply(key);
          }
        };
  }

  @Override
  public NavigableMap<String, Long> list(String folder) throws IOException {
    fault.before("list", folder);
    var sizes = new TreeMap<String, Long>();
    objects
        .subMap(folder + "/", folder + "0")
        .forEach((key, bytes) -> sizes.put(key, (long) bytes.length));
    return sizes;
  }

  @Override
  public byte[] read(String key, long offset, int length) throws IOException {
    fault.before("read", key);
    if (!(objects.get(key) instanceof byte[] bytes)) {
      throw new NoSuchFileException(key);
    }
    return Arrays.copyOfRange(bytes, (int) offset, (int) Math.min(bytes.length, offset + length));
  }

  @Override
  public Upload upload(String key) {
    var bytes = new ByteArrayOutputStream();
    return new Upload() {
      @Override
      public void append(byte[] piece) {
        appendedBytes.add(piece.length);
        bytes.writeBytes(piece);
      }

      @Override
      public void finish(byte[] piece) throws IOException {
        bytes.writeBytes(piece);
        putIfAbsent(key, bytes.toByteArray());
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public boolean putIfAbsent(String key, byte[] bytes) throws IOException {
    fault.before("write", key);
    return objects.putIfAbsent(key, bytes) == null;
  }

  @Override
  public void delete(String key) throws IOException {
    fault.before("delete", key);
    objects.remove(key);
  }

  @Override
  public void discardUploads(String folder, Predicate<String> abandoned) {}

  @Override
  public void close() {}
}
