package io.gridfold.hot;

/** Which of a tile's replicas one is, in the order in which they give up memory. */
public enum ReplicaRank {
  /** Its slabs only spare its own node's queries a message. */
  THIRD,

  /** It takes over if the keeper fails. So does each reader that a busy tile is given. */
  SECOND,

  /** It is asked for whatever the others do not have in memory. */
  KEEPER;

  /** Its bit in a set of ranks. A higher rank has a higher one. */
  public int bit() {
    return switch (this) {
      case THIRD -> 1;
      case SECOND -> 2;
      case KEEPER -> 4;
    };
  }
}
