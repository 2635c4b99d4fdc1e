package io.gridfold.store;

import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import io.gridfold.env.DiskFullException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;

/** A disk whose mappings show later damage, and that can fill up or lose power at any call. */
final class MemoryDisk implements Disk {
  static final class PowerLost extends RuntimeException {}

  private static final class File {
    byte[] bytes = new byte[0];
    int syncedBytes;
  }

  private final TreeMap<String, File> files = new TreeMap<>();
  private final TreeMap<String, File> durable = new TreeMap<>();
  private final List<Map.Entry<String, byte[]>> mapped = new ArrayList<>();
  final List<String> evicted = new ArrayList<>();
  long roomBytes = Long.MAX_VALUE;
  long callsUntilPowerLoss = Long.MAX_VALUE;

  private void step() {
    if (callsUntilPowerLoss-- <= 0) {
      throw new PowerLost();
    }
  }

  /** Keeps any of the unsynced names, and any part of the unsynced bytes. */
  synchronized void powerUp(Random random) {
    var names = new TreeSet<>(files.keySet());
    names.addAll(durable.keySet());
    for (String name : names) {
      File file = (random.nextBoolean() ? files : durable).get(name);
      files.compute(name, (_, _) -> file);
      if (file != null) {
        file.syncedBytes = random.nextInt(file.syncedBytes, file.bytes.length + 1);
        file.bytes = Arrays.copyOf(file.bytes, file.syncedBytes);
      }
    }
    durable.clear();
    durable.putAll(files);
    callsUntilPowerLoss = Long.MAX_VALUE;
  }

  /** The bytes of every file that was ever mapped under a path that starts so. */
  synchronized List<byte[]> mapped(String prefix) {
    return mapped.stream()
        .filter(file -> file.getKey().startsWith(prefix))
        .map(Map.Entry::getValue)
        .toList();
  }

  synchronized byte[] bytes(String path) {
    if (!files.containsKey(path)) {
      throw new DamagedFileException(path, "it is missing");
    }
    return files.get(path).bytes;
  }

  @Override
  public Editor edit(String path) {
    throw new UnsupportedOperationException("a store overwrites nothing");
  }

  @Override
  public synchronized Output create(String path) {
    step();
    var file = new File();
    files.put(path, file);
    return new Output() {
      @Override
      public void append(ByteBuffer bytes) {
        step();
        if (bytes.remaining() > roomBytes) {
          throw new DiskFullException(path);
        }
        roomBytes -= bytes.remaining();
        int at = file.bytes.length;
        file.bytes = Arrays.copyOf(file.bytes, at + bytes.remaining());
        bytes.get(file.bytes, at, bytes.remaining());
      }

      @Override
      public void sync() {
        step();
        file.syncedBytes = file.bytes.length;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public byte[] read(String path, long offset, int length) {
    return Arrays.copyOfRange(bytes(path), (int) offset, (int) offset + length);
  }

  @Override
  public synchronized MemorySegment map(String path) {
    mapped.add(Map.entry(path, bytes(path)));
    return MemorySegment.ofArray(bytes(path)).asReadOnly();
  }

  @Override
  public synchronized void evict(String path, long from, long until) {
    evicted.add(path);
  }

  @Override
  public long size(String path) {
    return bytes(path).length;
  }

  @Override
  public synchronized List<String> list(String folder) {
    return files.subMap(folder + "/", folder + "0").keySet().stream()
        .map(path -> path.substring(folder.length() + 1))
        .toList();
  }

  @Override
  public boolean isFolder(String path) {
    return !list(path).isEmpty();
  }

  @Override
  public synchronized void rename(String from, String to) {
    step();
    files.put(to, files.remove(from));
  }

  @Override
  public synchronized void delete(String path) {
    step();
    files.remove(path);
    files.subMap(path + "/", path + "0").clear();
  }

  @Override
  public void persist(String path) {
    throw new UnsupportedOperationException("a store syncs only the files that it writes");
  }

  @Override
  public synchronized void syncFolder(String folder) {
    step();
    durable.subMap(folder + "/", folder + "0").clear();
    durable.putAll(files.subMap(folder + "/", folder + "0"));
  }

  @Override
  public long freeBytes() {
    return roomBytes;
  }
}
