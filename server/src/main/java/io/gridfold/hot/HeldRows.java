package io.gridfold.hot;

import io.gridfold.env.Hold;

/** All the rows that a tile held at one moment, from which an index can be filled. */
public interface HeldRows {
  long count(long fromMillis, long untilMillis);

  void read(long fromMillis, long untilMillis, Columns out);

  /** Keeps them readable for work that takes long. */
  Hold hold();
}
