package io.gridfold.cell;

import java.util.Arrays;
import java.util.List;

/**
 * Numbers the sensors of a draft from 0. In a short run few sensors come twice, so it may skip
 * looking for them. One thread uses it.
 */
final class Sensors {
  private static final int BATCH = 256;

  private final boolean distinct;
  private HashIndex index = new HashIndex();
  private final int[] guesses = new int[BATCH];
  private int[] offsets = new int[16];
  private byte[] bytes = new byte[128];
  private int size;

  Sensors(boolean distinct) {
    this.distinct = distinct;
  }

  int size() {
    return size;
  }

  byte[] bytes() {
    return bytes;
  }

  /** Where a sensor's text starts, and the one before it ends. */
  int offset(int code) {
    return offsets[code];
  }

  /** Gives each of so many texts its pair of a hash and a code, from a position in {@code out}. */
  void add(byte[] text, int[] starts, int count, long[] out, int outFrom) {
    for (int from = 0; from < count; from += BATCH) {
      int until = Math.min(count, from + BATCH);
      makeRoom(until - from, starts[until] - starts[from]);
      for (int i = from; i < until; i++) {
        out[outFrom + i] = Pairs.of(Hashes.sensor(text, starts[i], starts[i + 1] - starts[i]), 0);
      }
      if (distinct) {
        warm(out, outFrom + from, outFrom + until);
        for (int i = from; i < until; i++) {
          out[outFrom + i] |= code(text, starts, i, Pairs.high(out[outFrom + i]));
        }
      } else {
        for (int i = from; i < until; i++) {
          out[outFrom + i] |= size + i - from;
        }
        append(text, starts, from, until);
      }
    }
  }

  /**
   * Reads what the look-ups will read. Each step has a short loop of its own with no branches, so
   * that the cache misses overlap.
   */
  private void warm(long[] hashes, int from, int until) {
    int count = until - from;
    for (int i = 0; i < count; i++) {
      guesses[i] = index.guess(Pairs.high(hashes[from + i]));
    }
    for (int i = 0; i < count; i++) {
      guesses[i] = Math.max(0, index.number(index.first(Pairs.high(hashes[from + i]))));
    }
    for (int i = 0; i < count; i++) {
      guesses[i] = offsets[guesses[i]];
    }
    int seen = 0;
    for (int i = 0; i < count; i++) {
      seen += bytes[guesses[i]];
    }
    Scratch.get().touched += seen;
  }

  private int code(byte[] text, int[] starts, int i, int hash) {
    int slot = index.first(hash);
    for (; index.number(slot) >= 0; slot = index.next(hash, slot)) {
      int code = index.number(slot);
      if (isText(code, text, starts[i], starts[i + 1] - starts[i])) {
        return code;
      }
    }
    index.put(slot, hash, size);
    append(text, starts, i, i + 1);
    return size - 1;
  }

  /** Three words that may overlap cover a usual sensor, in less time than a call takes. */
  private boolean isText(int code, byte[] text, int from, int length) {
    int own = offsets[code];
    int last = length - Long.BYTES;
    if (last < 0 || last > 2 * Long.BYTES || offsets[code + 1] - own != length) {
      return Arrays.equals(bytes, own, offsets[code + 1], text, from, from + length);
    }
    return ((Hashes.word(bytes, own) ^ Hashes.word(text, from))
            | (Hashes.word(bytes, own + last / 2) ^ Hashes.word(text, from + last / 2))
            | (Hashes.word(bytes, own + last) ^ Hashes.word(text, from + last)))
        == 0;
  }

  private void append(byte[] text, int[] starts, int from, int until) {
    int shift = offsets[size] - starts[from];
    System.arraycopy(text, starts[from], bytes, offsets[size], starts[until] - starts[from]);
    for (int i = from; i < until; i++) {
      offsets[++size] = starts[i + 1] + shift;
    }
  }

  private void makeRoom(int moreSensors, int moreBytes) {
    if (size + moreSensors >= offsets.length) {
      offsets = Arrays.copyOf(offsets, Math.max(size + moreSensors + 1, 2 * offsets.length));
    }
    if (offsets[size] + moreBytes >= bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(offsets[size] + moreBytes + 1, 2 * bytes.length));
    }
    if (distinct) {
      index.expect(size + moreSensors);
    }
  }

  /** Forgets all sensors, and makes room for what some parts will probably add. */
  void begin(List<? extends Part> parts) {
    var counts = parts.stream().mapToInt(Part::sensorCount).summaryStatistics();
    var texts = parts.stream().mapToLong(Part::sensorBytes).summaryStatistics();
    // The last run's sensors are the best guess at how many are distinct.
    long likely = Math.clamp(size, Math.max(0, counts.getMax()), counts.getSum());
    size = 0;
    index = new HashIndex();
    makeRoom(
        Math.toIntExact(distinct ? likely : counts.getSum()),
        Math.toIntExact(distinct ? Math.max(0, texts.getMax()) : texts.getSum()));
  }
}
