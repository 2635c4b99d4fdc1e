package io.gridfold.reading;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ids of some sensors, as they travel: distinct, and in order of their bytes. Nobody changes
 * its arrays.
 *
 * @param offsets the text of id {@code i} is from {@code offsets[i]} up to {@code offsets[i + 1]}
 */
public record SensorSet(int[] offsets, byte[] text) {
  public static SensorSet of(Collection<String> ids) {
    List<byte[]> sorted =
        ids.stream()
            .distinct()
            .map(id -> id.getBytes(UTF_8))
            .sorted(Arrays::compareUnsigned)
            .toList();
    int[] offsets = new int[sorted.size() + 1];
    byte[] text = new byte[sorted.stream().mapToInt(id -> id.length).sum()];
    for (int i = 0; i < sorted.size(); i++) {
      System.arraycopy(sorted.get(i), 0, text, offsets[i], sorted.get(i).length);
      offsets[i + 1] = offsets[i] + sorted.get(i).length;
    }
    return new SensorSet(offsets, text);
  }

  public int size() {
    return offsets.length - 1;
  }

  public boolean contains(byte[] id, int from, int until) {
    for (int low = 0, high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      int sign =
          Arrays.compareUnsigned(text, offsets[middle], offsets[middle + 1], id, from, until);
      if (sign == 0) {
        return true;
      }
      low = sign < 0 ? middle + 1 : low;
      high = sign < 0 ? high : middle;
    }
    return false;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SensorSet set
        && Arrays.equals(offsets, set.offsets)
        && Arrays.equals(text, set.text);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(text);
  }
}
