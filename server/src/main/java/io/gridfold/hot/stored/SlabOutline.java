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

  /** "GFSLAB", then the format version. */
  private static final long FORMAT = 0x02_00_42_41_4C_53_46_47L;

  private static final long FORMAT_1 = 0x01_00_42_41_4C_53_46_47L;

  long[] words() {
    long format = sensors.hasWaypoints() ? FORMAT : FORMAT_1;
    return new long[] {
      format,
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
      sensors.cellsAt(),
      sensors.blocksAt(),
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
      format
    };
  }

  static boolean isOne(long[] words) {
    return words.length == WORDS
        && (words[0] == FORMAT || words[0] == FORMAT_1)
        && words[WORDS - 1] == words[0];
  }

  /** The name is for errors. */
  static SlabOutline of(String name, long[] words) {
    if (!isOne(words)) {
      throw new DamagedFileException(name, "it is not a slab of format %x".formatted(FORMAT));
    }
    LongBuffer in = LongBuffer.wrap(words).position(1);
    return new SlabOutline(
        in.get(),
        (int) in.get(),
        (int) in.get(),
        new ValueCode(in.get(), in.get(), (int) in.get()),
        (int) in.get(),
        (int) in.get(),
        (int) in.get(),
        new Extent((int) in.get(), (int) in.get(), (int) in.get(), (int) in.get()),
        new FileSensors(
            words[0] == FORMAT,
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
