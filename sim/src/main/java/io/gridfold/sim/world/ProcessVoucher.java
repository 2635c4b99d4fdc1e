package io.gridfold.sim.world;

import io.gridfold.env.Voucher;

/** A process's way to its host's voucher. It may crash just before any write. */
record ProcessVoucher(SimProcess process) implements Voucher {
  @Override
  public long[] read(Part part) {
    return process.host.voucher.read(part);
  }

  @Override
  public void write(Part part, long... numbers) {
    process.step(SimProcess.Step.DISK);
    process.host.voucher.write(part, numbers);
  }
}
