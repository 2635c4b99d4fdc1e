package io.gridfold.ledger;

import io.gridfold.env.Tuning;

/** How large the intake buffer may grow. */
public final class Buffers {
  private Buffers() {}

  /**
   * The limit for one copy of the buffer, given that three copies are spread over the streams'
   * nodes.
   */
  public static long limitBytes(ClusterMap map, Tuning tuning) {
    return tuning.bufferBytes()
        * Math.max(1, map.streams().stream().filter(StreamInfo::open).count() / 3);
  }
}
