package io.gridfold.cell;

/** The hashes and the times of a run's rows, in no order. */
public interface RowHashes {
  void forEachBatch(Sink sink);

  /** The arrays are its own only during the call. */
  interface Sink {
    void take(int[] hashes, long[] times, int count);
  }
}
