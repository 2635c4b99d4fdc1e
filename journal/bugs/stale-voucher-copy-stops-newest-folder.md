# A stale copy of the voucher stopped the newest folder

**Found by** an independent test of upgrades.

**How it showed.** A node was upgraded, went back to 0.5.0 on its earlier folder, and was upgraded again with a reboot. It called its newest folder an older one, and stopped.

**Cause.** 0.5.0 does not update the voucher's copy, which so still described the longer log of the first upgrade.

**Fix.** The copy also keeps the last registration that an upgrade found, and the processes that have started on such a folder since (`LastStart`).
A folder below level 2 with a later registration of another process has run on 0.5.0 again, and the copied log is forgotten.

**What lost.** By reading: ignoring the copy for every folder of 0.5.0 would let the folder from before an upgrade pass for the newest after a reboot.

**Cost.** After a reboot, a folder that went on from the upgrade's in a trial on 0.5.0 passes too, as it does on 0.5.0.
A node that went back further than the upgrade, and has not been registered beyond it since, still looks like an older copy, and needs `ledger/trusted` once more.

**Tests.** `LastStartTest` and `VoucherCopyTest`. The script holds, also with `--three`.
