package io.gridfold.env;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Hashes for the tables in memory whose keys clients choose. Each process draws its own factors, so
 * nobody can work out keys that collide, and nothing that is stored or sent may depend on them.
 *
 * <p>A key is a row of words. Its hash is the {@link #finish} of the sum of their {@link #term}s,
 * and two different rows have the same sum for at most one in 2^33 choices of factors.
 */
public final class SecretHash {
  private static final int MOST_WORDS = 16;

  /** Tests and the simulation keep these first ones, so that their runs repeat. */
  private static final long[] FACTORS = new SplittableRandom(1).longs(2 * MOST_WORDS).toArray();

  private SecretHash() {}

  /** A real process calls this first, before it has a table or another thread. */
  public static void draw(RandomGenerator secret) {
    Arrays.setAll(FACTORS, _ -> secret.nextLong());
  }

  /** What a word adds to its key's sum, given its place there. */
  public static long term(int place, long word) {
    return FACTORS[2 * place] * (word & 0xFFFF_FFFFL)
        + FACTORS[2 * place + 1] * (word >>> Integer.SIZE);
  }

  /** Evenly spaced keys have evenly spaced sums, which this scatters. */
  public static int finish(long sum) {
    return (int) (spread(sum) >>> 32);
  }

  /** The same with more bits, of which the leading ones are the best. */
  public static long spread(long sum) {
    long mixed = (sum ^ (sum >>> 32)) * 0x9E3779B97F4A7C15L;
    return (mixed ^ (mixed >>> 29)) * 0xD1342543DE82EF95L;
  }

  /** Spreads the leading bits of known hashes. Different ones stay different. */
  public static int shuffle(int hash) {
    int mixed = hash * ((int) FACTORS[0] | 1);
    return (mixed ^ (mixed >>> 16)) * ((int) FACTORS[1] | 1);
  }
}
