package io.gridfold.hot.stored;

import io.gridfold.env.DamagedFileException;
import io.gridfold.hot.slab.ValueCode;
import io.gridfold.region.Extent;
import java.nio.LongBuffer;

/**
 * All that is known of a slab's file while it is not read. The file ends with these words, and the
 * manifest has them too.
 *
 * @param slabMillis when the slab's bin 0 begins
 * @param place holds the file's rows
 * @param rowsAt the offset of the first block that memory would have too
 * @param digest a hash of all the bytes before the outline
 */
public record SlabOutline(
    int format,
    long slabMillis,
    int binBits,
    int depth,
    ValueCode code,
    int firstBin,
    int endBin,
    int rows,
    Extent place,
    FileSensors sensors,
    long rowsAt,
    long pages,
    int salt,
    long digest) {
  static final int WORDS = 27;

  static final int NEWEST_FORMAT = 3;

  /** The first formats that have these. */
  static final int SENSORS_BY_LEAF = 3;

  static final int TAGS_BY_TIME = 3;

  /** "GFSLAB" and a zero. The format follows in the top byte. */
  private static final long MAGIC = 0x00_42_41_4C_53_46_47L;

  private static final int MAGIC_BITS = 56;

  long[] words() {
    long mark = mark(format);
    return new long[] {
      mark,
      slabMillis,
      binBits,
      depth,
      code.baseE6(),
      code.stepE6(),
      code.width(),
      firstBin,
      endBin,
      rows,
      place.west(),
      place.south(),
      place.east(),
      place.north(),
      sensors.codesAt(),
      sensors.indexAt(),
      sensors.idsAt(),
      sensors.firstCode(),
      sensors.endCode(),
      sensors.idBytes(),
      sensors.hashBefore(),
      sensors.hashAfter(),
      rowsAt,
      pages,
      salt,
      digest,
      mark
    };
  }

  private static long mark(int format) {
    return (long) format << MAGIC_BITS | MAGIC;
  }

  private static int formatOf(long mark) {
    return (int) (mark >> MAGIC_BITS);
  }

  static boolean isOne(long[] words) {
    return words.length == WORDS
        && words[0] == mark(Math.clamp(formatOf(words[0]), 1, NEWEST_FORMAT))
        && words[WORDS - 1] == words[0];
  }

  /** The name is for errors. */
  static SlabOutline of(String name, long[] words) {
    if (!isOne(words)) {
      throw new DamagedFileException(name, "it is not a slab of format 1 to " + NEWEST_FORMAT);
    }
    LongBuffer in = LongBuffer.wrap(words).position(1);
    return new SlabOutline(
        formatOf(words[0]),
        in.get(),
        (int) in.get(),
        (int) in.get(),
        new ValueCode(in.get(), in.get(), (int) in.get()),
        (int) in.get(),
        (int) in.get(),
        (int) in.get(),
        new Extent((int) in.get(), (int) in.get(), (int) in.get(), (int) in.get()),
        new FileSensors(
            in.get(),
            in.get(),
            in.get(),
            (int) in.get(),
            (int) in.get(),
            in.get(),
            in.get(),
            in.get()),
        in.get(),
        in.get(),
        (int) in.get(),
        in.get());
  }

  long millis(int bin) {
    return slabMillis + ((long) bin << binBits);
  }

  /** Whether it is the part that was written after another, so that it may name that one's ids. */
  boolean follows(SlabOutline earlier) {
    return slabMillis == earlier.slabMillis
        && firstBin == earlier.endBin
        && sensors.hashBefore() == earlier.sensors.hashAfter();
  }
}
