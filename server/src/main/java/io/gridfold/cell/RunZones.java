package io.gridfold.cell;

import io.gridfold.cell.codec.Image;
import io.gridfold.reading.SensorSet;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A run's {@link SensorIndex}, which follows its dictionary's directory in blocks of one size. A
 * zone is a stretch of the trees with a 64th of the rows. The first block has the offset at which
 * each begins. One thread uses it.
 */
final class RunZones {
  private static final int BLOCK_WORDS = SensorIndex.ZONES;

  /** Notes the leaves' sensors as they are written. One thread uses it. */
  static final class Writer {
    private final UnpackedRows draft;
    private final long[] starts = new long[SensorIndex.ZONES];
    private final long[] zones;
    private long writtenRows;

    Writer(UnpackedRows draft) {
      this.draft = draft;
      int ids = draft.sensors().size();
      zones = new long[SensorIndex.areZonesWorthIt(draft.size(), ids) ? ids : 0];
      Arrays.fill(starts, Integer.MAX_VALUE);
    }

    void addLeaf(int offset, long[] codes, int rows) {
      int zone = (int) (writtenRows * SensorIndex.ZONES / draft.size());
      writtenRows += rows;
      for (int earlier = zone; earlier >= 0 && starts[earlier] > offset; earlier--) {
        starts[earlier] = offset;
      }
      for (int row = 0; row < rows && zones.length > 0; row++) {
        zones[(int) codes[row]] |= 1L << zone;
      }
    }

    /** Writes nothing, and returns false, for a run whose sensors seldom come twice. */
    boolean write(Image.Writer out) {
      if (zones.length == 0) {
        return false;
      }
      Sensors sensors = draft.sensors();
      int[] hashes = new int[zones.length];
      Arrays.setAll(
          hashes,
          code ->
              SensorIndex.hash(
                  sensors.bytes(),
                  sensors.offset(code),
                  sensors.offset(code + 1) - sensors.offset(code)));
      long[] block = Image.buffer(BLOCK_WORDS);
      int size = 0;
      for (long[] words : new long[][] {starts, SensorIndex.of(hashes), zones}) {
        for (long word : words) {
          block[size++] = word;
          if (size == BLOCK_WORDS) {
            out.block(block, BLOCK_WORDS);
            size = 0;
          }
        }
      }
      if (size > 0) {
        Arrays.fill(block, size, BLOCK_WORDS, 0);
        out.block(block, BLOCK_WORDS);
      }
      return true;
    }
  }

  final BitSet codes;

  private final Dictionary sensors;
  private final long[] block = Image.buffer(BLOCK_WORDS);
  private int blockInHand = -1;
  private final long zones;

  /** Finds some sensors in a run that has an index. */
  RunZones(Dictionary sensors, SensorSet chosen) {
    this.sensors = sensors;
    var index = new SensorIndex(sensors.size(), at -> word(BLOCK_WORDS + at));
    codes = index.codesOf(chosen, sensors::id);
    zones = index.zonesOf(codes);
  }

  private long word(int at) {
    if (blockInHand != at / BLOCK_WORDS) {
      int offset = sensors.endOffset() + at / BLOCK_WORDS * (BLOCK_WORDS + 1);
      sensors.image().read(offset, BLOCK_WORDS, block);
      blockInHand = at / BLOCK_WORDS;
    }
    return block[at % BLOCK_WORDS];
  }

  /** Whether a leaf that begins from one offset up to and including another may have their rows. */
  boolean mayHave(int leastOffset, int greatestOffset) {
    for (long rest = zones; rest != 0; rest &= rest - 1) {
      int zone = Long.numberOfTrailingZeros(rest);
      if (word(zone) <= greatestOffset
          && (zone == SensorIndex.ZONES - 1 || leastOffset < word(zone + 1))) {
        return true;
      }
    }
    return false;
  }
}
