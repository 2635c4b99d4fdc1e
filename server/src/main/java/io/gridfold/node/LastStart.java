package io.gridfold.node;

import io.gridfold.env.Voucher;
import io.gridfold.env.Voucher.Part;
import io.gridfold.ledger.LocalStarts;
import java.util.List;

/**
 * A folder's last registration, which a start holds against the starts that its machine remembers.
 *
 * @param incarnation 0 if the folder has none
 * @param upgraded whether no node of the folder's ledger can still run 0.5.0
 */
record LastStart(long incarnation, long registered, boolean upgraded) {
  /**
   * Adds a process to those starts, and says whether the folder has last run on another machine.
   * Call it before the process can be registered. Blocks on the disk.
   */
  boolean enlist(Voucher voucher, long process) {
    if (!upgraded) {
      enlistForUpgrade(voucher, process);
    }
    // 0.5.0 keeps only the first of these, so it is the newer wherever a start has left it.
    LocalStarts known = LocalStarts.read(voucher, Part.REGISTRATION);
    known = known != null ? known : LocalStarts.read(voucher, Part.STARTS);
    known = known != null ? known : new LocalStarts(incarnation, List.of());
    if (known.processes().contains(registered)) {
      // Starts that never register would in time push that process out.
      known = new LocalStarts(incarnation, known.processes());
    }
    known.writeWith(process, voucher, Part.STARTS);
    voucher.copyStarts();
    return known.lacks(incarnation, registered);
  }

  /**
   * 0.5.0 does not update the voucher's copy, which so says nothing of a log that it went on with.
   */
  private void enlistForUpgrade(Voucher voucher, long process) {
    LocalStarts known = LocalStarts.read(voucher, Part.UPGRADE);
    if (known != null && known.lacks(incarnation, registered)) {
      voucher.forgetCopiedLog();
      known = null;
    }
    known = known != null ? known : new LocalStarts(incarnation, List.of());
    known.writeWith(process, voucher, Part.UPGRADE);
  }
}
