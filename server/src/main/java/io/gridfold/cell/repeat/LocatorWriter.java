package io.gridfold.cell.repeat;

import io.gridfold.cell.codec.Pairs;
import io.gridfold.cell.codec.Planes;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.Disk;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.LongSupplier;

/**
 * Writes a {@link Locator} as its keys arrive, in little memory. The files are never synced, and
 * lose their names once they are mapped, so they end with the locator. One thread uses it.
 */
public final class LocatorWriter {
  /** A bucket has from half of this to this many, on average. */
  static final int BUCKET_KEYS = 16;

  private final int bucketBits;
  private final Disk.Output bucketFile;
  private final Disk.Output entryFile;
  private final ByteBuffer buckets;
  private final ByteBuffer entries;
  private int bucket;
  private int size;
  private int check = Locator.firstCheck(0);

  private LocatorWriter(int bucketBits, Disk.Output bucketFile, Disk.Output entryFile) {
    this.bucketBits = bucketBits;
    this.bucketFile = bucketFile;
    this.entryFile = entryFile;
    buckets = buffer((long) Long.BYTES << bucketBits);
    entries = buffer(((long) Integer.BYTES * BUCKET_KEYS) << bucketBits);
  }

  private static ByteBuffer buffer(long fileBytes) {
    return ByteBuffer.allocate((int) Math.min(fileBytes, Disk.HUGE_PAGE_BYTES))
        .order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Merges two sequences of keys, which come from at most so many rows of so many runs. */
  public static Locator write(
      Disk disk, String path, LongSupplier some, LongSupplier others, long rows, int runs) {
    int bucketBits = Math.max(Planes.bits(runs), Planes.bits(rows / BUCKET_KEYS));
    String bucketPath = path + ".buckets";
    String entryPath = path + ".entries";
    try {
      long entryBytes;
      try (Disk.Output bucketFile = disk.create(bucketPath);
          Disk.Output entryFile = disk.create(entryPath)) {
        entryBytes = new LocatorWriter(bucketBits, bucketFile, entryFile).merge(some, others);
      }
      var locator = new Locator(bucketBits, disk.map(bucketPath), disk.map(entryPath));
      if (locator.buckets().byteSize() != (long) Long.BYTES << bucketBits
          || locator.entries().byteSize() != entryBytes) {
        throw new DamagedFileException(path, "it is not what was written");
      }
      return locator;
    } finally {
      disk.delete(bucketPath);
      disk.delete(entryPath);
    }
  }

  /** Returns the size of the entries' file. */
  private long merge(LongSupplier some, LongSupplier others) {
    long last = -1;
    for (long one = some.getAsLong(), other = others.getAsLong(); ; ) {
      long key = Math.min(one, other);
      if (key == Locator.END) {
        break;
      }
      if (key != last) {
        add(key);
      }
      last = key;
      if (one == key) {
        one = some.getAsLong();
      } else {
        other = others.getAsLong();
      }
    }
    closeBucketsBefore(1 << bucketBits);
    flush(buckets, bucketFile);
    flush(entries, entryFile);
    return (long) Integer.BYTES * size;
  }

  private void add(long key) {
    closeBucketsBefore(Locator.bucket(key, bucketBits));
    int entry = Locator.entry(key, bucketBits);
    check = Locator.check(check, entry);
    size++;
    if (!entries.putInt(entry).hasRemaining()) {
      flush(entries, entryFile);
    }
  }

  private void closeBucketsBefore(int next) {
    while (bucket < next) {
      if (!buckets.putLong(Pairs.of(size, check)).hasRemaining()) {
        flush(buckets, bucketFile);
      }
      check = Locator.firstCheck(++bucket);
    }
  }

  private static void flush(ByteBuffer bytes, Disk.Output file) {
    file.append(bytes.flip());
    bytes.clear();
  }
}
