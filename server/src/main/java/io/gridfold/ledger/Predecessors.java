package io.gridfold.ledger;

import io.gridfold.env.Voucher;
import io.gridfold.env.Voucher.Part;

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
    if (LocalStarts.read(voucher) instanceof LocalStarts left) {
      left.writeWith(process, voucher);
    }
  }

  /** Whether one has passed, and the name has had no process elsewhere since. */
  boolean areVouchedFor() {
    return voucher.read(Part.REGISTRATION).length > 0;
  }

  /** The ledger registers a process only once it has seen the registration before. */
  void see(long incarnation, long registered) {
    if (seen != incarnation) {
      seen = incarnation;
      if (LocalStarts.read(voucher) instanceof LocalStarts left
          && left.lacks(incarnation, registered)) {
        voucher.erase(Part.REGISTRATION);
      }
    }
  }

  void onPassed(long incarnation) {
    voucher.write(Part.REGISTRATION, incarnation);
  }
}
