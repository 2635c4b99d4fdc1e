package io.gridfold.node.folder;

import io.gridfold.env.Voucher;
import io.gridfold.env.Voucher.Part;
import io.gridfold.ledger.LocalStarts;
import java.util.List;

/**
 * A folder's last registration, which a start holds against the starts that its machine remembers.
 *
 * @param incarnation 0 if the folder has none
 */
public record LastStart(long incarnation, long registered) {
  /**
   * Adds a process to those starts, and says whether the folder has last run on another machine.
   * Call it before the process can be registered. Blocks on the disk.
   */
  public boolean enlist(Voucher voucher, long process) {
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
}
