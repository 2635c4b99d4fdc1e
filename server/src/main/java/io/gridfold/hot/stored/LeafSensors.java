package io.gridfold.hot.stored;

import io.gridfold.hot.search.LeafCodes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives a walk the sensors of a slab's leaves, from a bin on. One thread uses it, and any may read
 * the ids.
 */
final class LeafSensors implements LeafCodes {
  private final SlabVersion version;
  private final int firstBin;

  /** Null unless a walk is under way. */
  private @Nullable SlabAccess walked;

  LeafSensors(SlabVersion version, int firstBin, @Nullable SlabAccess walked) {
    this.version = version;
    this.firstBin = firstBin;
    this.walked = walked;
  }

  @Override
  public void read(int leaf, int rank, int count, int[] into, int at) {
    Objects.requireNonNull(walked).readCodes(firstBin, leaf, rank, rank + count, into, at);
  }

  @Override
  public void end() {
    walked = null;
  }

  @Override
  public int id(int code, byte[] into, int at) {
    int[] offsets = {at, at};
    ids(new int[] {code}, 1, into, offsets);
    return offsets[1] - at;
  }

  @Override
  public void ids(int[] codes, int count, byte[] into, int[] offsets) {
    try (var access = new SlabAccess(version)) {
      for (int i = 0; i < count; i++) {
        offsets[i + 1] = offsets[i] + access.readId(codes[i], into, offsets[i]);
      }
    }
  }
}
