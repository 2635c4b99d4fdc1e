# A second start let a trial's folder into a pair

**Found by** an independent test of the fixes of forks.

**How it showed.** After the restart the pair counted 90 readings for 40, and lacked a dataset that only the trial had deleted. 0.5.0 has no guard for a pair.

**Cause.** The finding that a folder had run on another machine came from a part of the voucher that the same start erases. A reboot erases it too.

**Fix.** The voucher has a list of the machine's own starts, which nothing erases. Each start adds itself, and syncs the list to the voucher's copy before it can be registered (`LastStart`).
So every start comes to the same finding, also after a reboot. Keeping the verdict itself would not have covered a reboot before the first start.

**Cost.** One small file is synced in the cache folder at each start. A pair now also waits for the operator if one member has an old disk while the other's machine, but not its data, has been restored.

**What is left** is in [the first entry](trial-deletes-live-dataset.md).

**Tests.** `EarlyTrialTest.norIfItRanAtThoseAddressesOnOtherMachines` with restarts, which fails without the fix. `LastStartTest` and `VoucherCopyTest`. The script holds, also with `--reboot`.
