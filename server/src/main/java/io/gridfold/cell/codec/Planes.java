package io.gridfold.cell.codec;

import io.gridfold.kernel.Kernels;
import io.gridfold.kernel.PlaneKernels;
import java.util.Arrays;

/** Packs and unpacks bit-sliced columns, whose layout {@link PlaneKernels} gives. */
public final class Planes {
  public static final int PADDING = PlaneKernels.PADDING;

  private Planes() {}

  public static int strips(int rows) {
    return (rows + 63) >>> 6;
  }

  public static int bits(long largest) {
    return Long.SIZE - Long.numberOfLeadingZeros(largest);
  }

  /**
   * Slices whole strips of numbers into planes. All strips' bit matrices are transposed at once, in
   * a spare array as long as the numbers.
   */
  public static void pack(long[] numbers, int strips, int bits, long[] spare, long[] planes) {
    int side = side(bits);
    for (int strip = 0, at = 0; strip < strips; strip++, at += 64) {
      for (int i = at; i < at + side; i++) {
        long folded = numbers[i];
        if (side < 64) {
          folded |= numbers[i + 32] << 32;
        }
        if (side < 32) {
          folded |= numbers[i + 16] << 16 | numbers[i + 48] << 48;
        }
        spare[(i - at) * strips + strip] = folded;
      }
    }
    Kernels.planes().transpose(spare, strips, side);
    System.arraycopy(spare, 0, planes, 0, bits * strips);
  }

  /** The inverse of {@link #pack}. */
  public static void unpack(long[] planes, int strips, int bits, long[] spare, long[] numbers) {
    int side = side(bits);
    System.arraycopy(planes, 0, spare, 0, bits * strips);
    Arrays.fill(spare, bits * strips, side * strips, 0);
    Kernels.planes().transpose(spare, strips, side);
    long ones = -1L >>> (64 - side);
    for (int strip = 0, at = 0; strip < strips; strip++, at += 64) {
      for (int i = at; i < at + side; i++) {
        long folded = spare[(i - at) * strips + strip];
        numbers[i] = folded & ones;
        if (side < 64) {
          numbers[i + 32] = folded >>> 32 & ones;
        }
        if (side < 32) {
          numbers[i + 16] = folded >>> 16 & ones;
          numbers[i + 48] = folded >>> 48;
        }
      }
    }
  }

  private static int side(int bits) {
    return bits <= 16 ? 16 : bits <= 32 ? 32 : 64;
  }

  /** One row's number. */
  public static long get(long[] planes, int strips, int bits, int row) {
    long number = 0;
    for (int bit = 0; bit < bits; bit++) {
      number |= ((planes[bit * strips + (row >>> 6)] >>> row) & 1) << bit;
    }
    return number;
  }
}
