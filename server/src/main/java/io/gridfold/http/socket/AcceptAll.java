package io.gridfold.http.socket;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Makes a listener take the connections that wait, until its automatic reading is turned off.
 * Netty's epoll would accept one in each round of the loop, and a busy loop makes few rounds.
 */
public final class AcceptAll extends DefaultMaxMessagesRecvByteBufAllocator {
  /** About 10 ms of work, for which the loop's open connections wait. */
  private static final int ACCEPTS_A_ROUND = 512;

  public AcceptAll() {
    super(ACCEPTS_A_ROUND);
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return 1;
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier mayHaveMore) {
        return super.continueReading(UncheckedBooleanSupplier.TRUE_SUPPLIER);
      }
    };
  }
}
