package io.gridfold.ledger;

import io.gridfold.env.Voucher;
import io.gridfold.env.Voucher.Part;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Keeps in the {@link Voucher} the last registration of this name that has passed its {@link
 * Probation} on this machine, and the processes that have followed it here. Owned by the main loop.
 */
final class Predecessors {
  private final Voucher voucher;
  private long seen;

  /** It names this process at once, which may be registered and end before it learns of that. */
  Predecessors(Voucher voucher, long process) {
    this.voucher = voucher;
    long[] left = voucher.read(Part.REGISTRATION);
    if (left.length > 0) {
      voucher.write(
          Part.REGISTRATION,
          LongStream.concat(LongStream.of(left[0], process), Arrays.stream(left).skip(1))
              .limit(Voucher.MAX_NUMBERS)
              .toArray());
    }
  }

  /** Whether one has passed, and the name has had no process elsewhere since. */
  boolean areVouchedFor() {
    return voucher.read(Part.REGISTRATION).length > 0;
  }

  /** Whether a registration is later than the one that has passed here, and of no process here. */
  boolean isFromElsewhere(long incarnation, long registered) {
    long[] left = voucher.read(Part.REGISTRATION);
    return left.length > 0
        && incarnation > left[0]
        && Arrays.stream(left).skip(1).noneMatch(process -> process == registered);
  }

  /** The ledger registers a process only once it has seen the registration before. */
  void see(long incarnation, long registered) {
    if (seen != incarnation) {
      seen = incarnation;
      if (isFromElsewhere(incarnation, registered)) {
        voucher.erase(Part.REGISTRATION);
      }
    }
  }

  void onPassed(long incarnation) {
    voucher.write(Part.REGISTRATION, incarnation);
  }
}
