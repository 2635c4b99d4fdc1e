package io.gridfold.input.row;

/** Chooses the key or column that holds each field, as they pass. One thread uses it. */
public final class KeyChoice {
  private final int[] ranks = new int[Field.ALL.size()];
  private int seen;
  private int tied;

  public void beginRow() {
    seen = 0;
    tied = 0;
  }

  /** Gives the mask of the fields that this key holds, unless a later one ranks higher. */
  public int offer(InputKey key) {
    int won = 0;
    for (int mask = key.match().fields(); mask != 0; mask &= mask - 1) {
      Field field = Field.first(mask);
      int rank = key.rank(field);
      if ((seen & field.bit()) == 0 || rank > ranks[field.index()]) {
        ranks[field.index()] = rank;
        won |= field.bit();
      } else if (rank == ranks[field.index()]) {
        tied |= field.bit();
      }
    }
    seen |= won;

    tied &= ~won;
    return won;
  }

  /** The mask of the fields that some key holds. */
  public int seen() {
    return seen;
  }

  /** The mask of the fields that two keys could hold equally well. */
  public int tied() {
    return tied;
  }

  /** Whether the row has each of these fields, in one key, and no other but further tags. */
  public boolean hasExactly(int fields) {
    return (seen & (fields | ~Field.TAGS)) == fields && tied == 0;
  }
}
