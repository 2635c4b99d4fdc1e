package io.gridfold.hot;

import java.util.Comparator;

/**
 * How much it matters that some bins are in memory.
 *
 * @param asked whether queries have lately reached back to them
 */
record Worth(boolean asked, ReplicaRank rank) implements Comparable<Worth> {
  private static final Comparator<Worth> ORDER =
      Comparator.comparing(Worth::asked).thenComparing(Worth::rank);

  /** The worth of bins in which repeats are sought. Those seeks hold up the tile's queries. */
  Worth whileSought() {
    return new Worth(true, rank == ReplicaRank.THIRD ? ReplicaRank.SECOND : rank);
  }

  @Override
  public int compareTo(Worth other) {
    return ORDER.compare(this, other);
  }
}
