package io.gridfold.cell.repeat;

import io.gridfold.cell.Arrivals;
import io.gridfold.cell.Leaves;
import io.gridfold.cell.Probe;
import io.gridfold.cell.Run;
import io.gridfold.cell.Scratch;
import io.gridfold.cell.codec.Image;
import io.gridfold.cell.codec.Pairs;
import io.gridfold.env.DamagedFileException;
import io.gridfold.env.SecretHash;
import io.gridfold.reading.Box;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of many runs hold a reading with a given hash, in two cache misses. It lies in two
 * mapped files that {@link LocatorWriter} makes, of under five bytes a row together. Any thread may
 * read it.
 *
 * <p>A <b>key</b> is a shuffled hash and a run's number. The leading bits of the hash name its
 * bucket, and the rest of the key is a 32-bit entry. Entries are in order. Each bucket has the pair
 * of where its entries end and a check of them, so a damaged byte gives an error and never hides a
 * reading.
 */
public record Locator(int bucketBits, MemorySegment buckets, MemorySegment entries) {
  /** Follows the last key. */
  public static final long END = Long.MAX_VALUE;

  static final int RUN_BITS = 30;
  private static final int BATCH = 128;
  private static final ValueLayout.OfInt ENTRY =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** The keys of a run with the number 0, in order. It reads the whole run. */
  public static LongSupplier keysOf(Run run) {
    int[] hashes = new int[run.rows()];
    IntBuffer filled = IntBuffer.wrap(hashes);
    Leaves.hashesOf(run).forEachBatch((some, _, count) -> filled.put(some, 0, count));
    Arrays.setAll(hashes, row -> SecretHash.shuffle(hashes[row]));
    Arrays.sort(hashes);
    var sorted = Arrays.stream(hashes).iterator();
    return () -> sorted.hasNext() ? key(sorted.nextInt()) : END;
  }

  private static long key(int hash) {
    return ((long) hash - Integer.MIN_VALUE) << RUN_BITS;
  }

  /** Its keys in order, with the runs numbered anew. A run whose number is -1 is left out. */
  public LongSupplier keys(int[] numbers) {
    return new LongSupplier() {
      private final Bucket bucket = new Bucket();
      private int number = -1;
      private int next;

      @Override
      public long getAsLong() {
        while (true) {
          if (next < bucket.size) {
            int entry = bucket.entries[next++];
            if (numbers[run(entry)] >= 0) {
              long hash = (long) number << (Integer.SIZE - bucketBits) | entry >>> bucketBits;
              return hash << RUN_BITS | numbers[run(entry)];
            }
          } else if (number + 1 == 1 << bucketBits) {
            return END;
          } else {
            bucket.read(++number);
            next = 0;
          }
        }
      }
    };
  }

  /**
   * Pairs of a run's number and an arrival that it may hold, in order, for the arrivals in a box's
   * time range. Throws {@link DamagedFileException}.
   */
  public long[] locate(Arrivals arrivals, Box bounds) {
    int count = arrivals.chooseWithin(bounds);
    int[] chosen = arrivals.chosen();
    int[] hashes = arrivals.hashes(count);
    var found = LongStream.builder();
    var bucket = new Bucket();
    for (int i = 0; i < count; i++) {
      if (i % BATCH == 0) {
        warm(hashes, chosen, i, Math.min(count, i + BATCH));
      }
      long key = key(SecretHash.shuffle(hashes[chosen[i]]));
      int wanted = entry(key, bucketBits);
      bucket.read(bucket(key, bucketBits));
      for (int at = 0; at < bucket.size; at++) {
        if ((bucket.entries[at] ^ wanted) >>> bucketBits == 0) {
          found.add(Pairs.of(run(bucket.entries[at]), chosen[i]));
        }
      }
    }
    return found.build().sorted().toArray();
  }

  /** Marks those of the located arrivals that their runs hold. A run that is gone is null. */
  public static void markHeld(Arrivals arrivals, long[] located, IntFunction<@Nullable Run> runs) {
    for (int at = 0; at < located.length; ) {
      int number = Pairs.high(located[at]);
      int count = 0;
      for (; at < located.length && Pairs.high(located[at]) == number; at++) {
        arrivals.chosen()[count++] = Pairs.low(located[at]);
      }
      if (runs.apply(number) instanceof Run run) {
        new Probe(run, arrivals).mark(count);
      }
    }
  }

  /** Reads what the look-ups will read, a step at a time, so that the cache misses overlap. */
  private void warm(int[] hashes, int[] chosen, int from, int until) {
    long[] ends = Scratch.get().filterWords;
    for (int i = from; i < until; i++) {
      ends[i - from] =
          Pairs.high(pair(bucket(key(SecretHash.shuffle(hashes[chosen[i]])), bucketBits)));
    }
    long last = entries.byteSize() / Integer.BYTES - 1;
    long seen = 0;
    for (int i = 0; i < until - from; i++) {
      seen += entries.getAtIndex(ENTRY, Math.clamp(ends[i] - 1, 0, last));
      seen += entries.getAtIndex(ENTRY, Math.clamp(ends[i] - LocatorWriter.BUCKET_KEYS, 0, last));
    }
    Scratch.get().touched += seen;
  }

  private long pair(int bucket) {
    return bucket < 0 ? 0 : buckets.getAtIndex(Image.WORD, bucket);
  }

  private int run(int entry) {
    return entry & ((1 << bucketBits) - 1);
  }

  static int bucket(long key, int bucketBits) {
    return (int) (key >>> (RUN_BITS + Integer.SIZE - bucketBits));
  }

  static int entry(long key, int bucketBits) {
    return (int) (key >>> RUN_BITS) << bucketBits | (int) (key & ((1 << RUN_BITS) - 1));
  }

  /** The check of a bucket with no entries yet. It is never 0, which a lost page would be. */
  static int firstCheck(int bucket) {
    return ~bucket;
  }

  /** Each step can be undone, so any change to one entry changes the result. */
  static int check(int before, int entry) {
    return Integer.rotateLeft((before ^ entry) * 0x9E3779B1, 15);
  }

  /** A checked copy of one bucket's entries. */
  private final class Bucket {
    int[] entries = new int[4 * LocatorWriter.BUCKET_KEYS];
    int size;

    void read(int number) {
      MemorySegment all = Locator.this.entries;
      long pair = pair(number);
      long start = Pairs.high(pair(number - 1));
      long count = Pairs.high(pair) - start;
      if (start < 0 || count < 0 || start + count > all.byteSize() / Integer.BYTES) {
        throw damaged(number);
      }
      int check = firstCheck(number);
      for (size = 0; size < count; size++) {
        if (size == entries.length) {
          grow(number, start, count, Pairs.low(pair));
        }
        entries[size] = all.getAtIndex(ENTRY, start + size);
        check = check(check, entries[size]);
      }
      if (check != Pairs.low(pair)) {
        throw damaged(number);
      }
    }

    /** A damaged end must not take the heap, so a long bucket is first checked where it lies. */
    private void grow(int number, long start, long count, int expected) {
      int check = firstCheck(number);
      for (long at = start; at < start + count; at++) {
        check = check(check, Locator.this.entries.getAtIndex(ENTRY, at));
      }
      if (check != expected) {
        throw damaged(number);
      }
      entries = Arrays.copyOf(entries, (int) count);
    }

    private static DamagedFileException damaged(int number) {
      return new DamagedFileException("a locator", "bucket " + number + " fails its check");
    }
  }
}
