package io.gridfold.kernel;

/** The scalar form. It rounds in the vector form's order, and compares floats by their bits. */
final class ScalarRegionKernels implements RegionKernels {
  static final int ONE = Float.floatToRawIntBits(1);

  @Override
  public void keepInRing(
      int[] lons,
      int[] lats,
      int strip,
      int middleLon,
      int middleLat,
      int[] ends,
      float[] terms,
      int edges,
      boolean odd,
      long[] mask,
      long[] doubtful) {
    long inside = 0;
    long close = 0;
    for (int row = Long.SIZE * strip + 63; row >= Long.SIZE * strip; row--) {
      int lat = lats[row];
      float x = (float) (lons[row] - middleLon);
      float y = (float) (lat - middleLat);
      int parity = 0;
      int belowOne = 0;
      for (int edge = 0; edge < edges; edge++) {
        int side =
            Float.floatToRawIntBits(
                x * terms[3 * edge] + y * terms[3 * edge + 1] + terms[3 * edge + 2]);
        parity ^= ((lat - ends[2 * edge]) ^ (lat - ends[2 * edge + 1])) & side;
        belowOne |= (side & Integer.MAX_VALUE) - ONE;
      }
      inside += inside + (parity >>> 31);
      close += close + (belowOne >>> 31);
    }
    doubtful[strip] = mask[strip] & close;
    mask[strip] &= odd ? ~inside : inside;
  }

  @Override
  public void keepNearChords(
      int[] lons,
      int[] lats,
      int strip,
      int middleLon,
      int middleLat,
      float[] frame,
      float[] chords,
      int count,
      int surelyIn,
      int maybeIn,
      long[] mask,
      long[] doubtful) {
    float unit = frame[0];
    float sin = frame[1];
    float cos = frame[2];
    long inside = 0;
    long near = 0;
    for (long rest = mask[strip]; rest != 0; rest &= rest - 1) {
      int row = Long.SIZE * strip + Long.numberOfTrailingZeros(rest);
      float across = (float) (lons[row] - middleLon) * unit;
      float up = (float) (lats[row] - middleLat) * unit;
      float bent = across * across * (cos / 2);
      float x = (up * -sin + cos) * across;
      float y = bent * sin + up;
      float z = up * up * -0.5f - bent * cos;
      int least = leastSquare(x, y, z, chords, count);
      inside |= least < surelyIn ? 1L << row : 0;
      near |= least <= maybeIn ? 1L << row : 0;
    }
    doubtful[strip] = near & ~inside;
    mask[strip] = inside;
  }

  private static int leastSquare(float x, float y, float z, float[] chords, int count) {
    int least = Integer.MAX_VALUE;
    for (int at = 0; at < CHORD_TERMS * count; at += CHORD_TERMS) {
      float dx = x - chords[at];
      float dy = y - chords[at + 1];
      float dz = z - chords[at + 2];
      float wayX = chords[at + 3];
      float wayY = chords[at + 4];
      float wayZ = chords[at + 5];
      float ahead = (dx * wayX + dy * wayY + dz * wayZ) * chords[at + 6];
      float share =
          Float.intBitsToFloat(Math.min(Math.max(Float.floatToRawIntBits(ahead), 0), ONE));
      dx -= share * wayX;
      dy -= share * wayY;
      dz -= share * wayZ;
      least = Math.min(least, Float.floatToRawIntBits(dx * dx + dy * dy + dz * dz));
    }
    return least;
  }
}
