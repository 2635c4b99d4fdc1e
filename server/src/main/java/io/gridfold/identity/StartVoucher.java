package io.gridfold.identity;

import io.gridfold.env.NodeId;
import io.gridfold.env.Voucher;
import io.gridfold.env.Voucher.Part;
import java.util.List;

/** Keeps in the {@link Voucher} this process's {@link Start}, and which others it has stored. */
record StartVoucher(Voucher voucher) {
  /**
   * A process that finds the starts that its predecessor had stored takes that one's rank. Any
   * other takes a new number, for which the clock only makes it likely that it is high enough.
   */
  Start next(NodeId self, long process, List<Start> found, long clockMillis) {
    long[] left = voucher.read(Part.START);
    if (left.length == 0) {
      return Start.first(self, clockMillis, process);
    }
    long checksum = Start.checksum(found);
    return checksum == left[3] || checksum == left[4]
        ? new Start(self, left[0], left[1], left[2] + 1, process)
        : Start.first(self, Math.max(clockMillis, left[0] + 1), process);
  }

  /** Either list may be on the disk. */
  void keep(Start own, List<Start> stored, List<Start> storing) {
    voucher.write(
        Part.START,
        own.number(),
        own.firstProcess(),
        own.restarts(),
        Start.checksum(stored),
        Start.checksum(storing));
  }
}
