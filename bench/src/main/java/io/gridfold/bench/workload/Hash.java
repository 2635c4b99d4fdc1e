package io.gridfold.bench.workload;

/** Stateless randomness. */
final class Hash {
  private Hash() {}

  /** Scrambles 64 bits, one to one (the SplitMix64 finalizer). */
  static long mix(long bits) {
    long z = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    z = (z ^ (z >>> 27)) * 0x94d049bb133111ebL;
    return z ^ (z >>> 31);
  }

  static long of(long key, long index) {
    return mix(key + index * 0x9e3779b97f4a7c15L);
  }

  /** The {@code width} bits of a hash from bit {@code shift} up. */
  static int bits(long hash, int shift, int width) {
    return (int) (hash >>> shift) & ((1 << width) - 1);
  }
}
