# A pair took a trial that had run on other machines

**Found by** an independent test of the fixes of the ledger. 0.5.0 has no guard for a pair.

**How it showed.** A trial ran at a pair's addresses, on machines with other names. A live machine rebooted with no copy of its voucher, and started on the trial's folder. The pair counted 90 readings for 40.

**Cause.** `TrialWatch` went by addresses and vouchers, though each registration also names its host. [The first entry](trial-deletes-live-dataset.md) had wrongly argued that nothing tells this case from an old disk.

**Fix.** The greeting names the sender's host. A pair keeps a ledger out if both members ran on other hosts in it, and both are now on the hosts that the older folder remembers.

**What lost.** By reading: counting any other name would stop a pair with one old disk whenever its containers had been made anew, or one node had returned to its former machine.

**Cost.** One more text in a message of level 2. A pair that moves both nodes away and back, and then gets one disk from before that, waits for the operator.

**Tests.** `EarlyTrialTest.norIfOnlyTheNamesOfThoseMachinesTell`, which fails without the fix, and `oneOldDiskOfAPairHealsThoughItsMachinesChange`. The script holds.
