package io.gridfold.sim.world;

import java.util.BitSet;

/** A host's messages to and from other hosts, since the last reset. The world owns it. */
public final class Traffic {
  private final BitSet peers = new BitSet();
  private long sent;
  private long received;

  void countSent(Host to) {
    sent++;
    peers.set(to.index);
  }

  void countReceived(Host from) {
    received++;
    peers.set(from.index);
  }

  public long sent() {
    return sent;
  }

  public long received() {
    return received;
  }

  /** How many different hosts it sent to or heard from. */
  public int peers() {
    return peers.cardinality();
  }

  public void reset() {
    sent = 0;
    received = 0;
    peers.clear();
  }
}
