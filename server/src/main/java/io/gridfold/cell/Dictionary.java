package io.gridfold.cell;

import io.gridfold.reading.Rows;
import java.lang.foreign.MemorySegment;

/**
 * A run's sensors by their codes. A page is a block with the lengths of 32 sensors, then their
 * text. The directory has a word for each page, with its offset and size, which the page's own
 * check covers. Any thread may read.
 */
record Dictionary(Image image, int size, int directoryOffset) {
  private static final int PAGE_SENSORS = 32;
  private static final int MAX_PAGE_WORDS = PAGE_SENSORS * (1 + Rows.MAX_SENSOR_BYTES) / Long.BYTES;

  static int codeBits(int sensors) {
    return Planes.bits(sensors - 1);
  }

  int codeBits() {
    return codeBits(size);
  }

  /** The size of all the pages. It is read unchecked, so it serves only for estimates. */
  long pageBytes() {
    int first = Math.clamp(Pairs.high(image.unchecked(directoryOffset)), 0, directoryOffset);
    return (long) Long.BYTES * (directoryOffset - first);
  }

  /** Writes the pages, then the directory, whose offset it returns. */
  static int write(Sensors sensors, Image.Writer out) {
    long[] directory = new long[Math.ceilDiv(sensors.size(), PAGE_SENSORS)];
    int mostBytes = Math.min(MAX_PAGE_WORDS * 8, PAGE_SENSORS + sensors.offset(sensors.size()) + 8);
    byte[] page = new byte[mostBytes];
    long[] block = Image.buffer(mostBytes / Long.BYTES);
    for (int number = 0; number < directory.length; number++) {
      int first = number * PAGE_SENSORS;
      int until = Math.min(first + PAGE_SENSORS, sensors.size());
      for (int code = first; code < first + PAGE_SENSORS; code++) {
        page[code - first] =
            (byte) (code < until ? sensors.offset(code + 1) - sensors.offset(code) : 0);
      }
      int textBytes = sensors.offset(until) - sensors.offset(first);
      System.arraycopy(sensors.bytes(), sensors.offset(first), page, PAGE_SENSORS, textBytes);
      int words = Math.ceilDiv(PAGE_SENSORS + textBytes, Long.BYTES);
      MemorySegment.copy(MemorySegment.ofArray(page), Image.WORD, 0, block, 0, words);
      directory[number] = Pairs.of(out.offset(), words);
      out.block(block, words);
    }
    int offset = out.offset();
    out.unchecked(directory, directory.length);
    return offset;
  }

  /** Gives each sensor its pair of a hash and a code among others. */
  long[] addTo(Sensors others) {
    long[] renamed = new long[size];
    var reader = new Reader();
    for (int code = 0; code < size; code += PAGE_SENSORS) {
      reader.seek(this, code);
      others.add(reader.page, reader.starts, Math.min(PAGE_SENSORS, size - code), renamed, code);
    }
    return renamed;
  }

  /** Holds one sensor's text at a time. One thread uses it at a time. */
  static final class Reader {
    private final long[] block = Image.buffer(MAX_PAGE_WORDS);
    private final byte[] page = new byte[MAX_PAGE_WORDS * Long.BYTES];
    private final int[] starts = new int[PAGE_SENSORS + 1];
    private int index;

    void seek(Dictionary dictionary, int code) {
      Image image = dictionary.image();
      long entry = image.unchecked(dictionary.directoryOffset() + code / PAGE_SENSORS);
      int words = Pairs.low(entry);
      if (words > MAX_PAGE_WORDS) {
        throw image.damaged("a page of sensors claims " + words + " words");
      }
      image.read(Pairs.high(entry), words, block);
      MemorySegment.copy(block, 0, MemorySegment.ofArray(page), Image.WORD, 0, words);
      starts[0] = PAGE_SENSORS;
      for (int i = 0; i < PAGE_SENSORS; i++) {
        starts[i + 1] = starts[i] + page[i];
      }
      index = code % PAGE_SENSORS;
    }

    byte[] bytes() {
      return page;
    }

    int from() {
      return starts[index];
    }

    int length() {
      return page[index];
    }

    int hash() {
      return Hashes.sensor(page, from(), length());
    }
  }
}
