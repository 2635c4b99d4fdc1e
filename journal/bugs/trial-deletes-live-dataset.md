# A trial's folder deleted a live dataset

**Found by** an independent test of the stated limits, on real nodes.

**How it showed.** Two sound members followed the third, which was on its folder from a trial.

**Cause.** That ledger only extended theirs, so no chain parted.

**Fix.** A node that is out of touch greets with the voters' registrations in its ledger. A voter that finds a later one of its own name, whose stamp it lacks, asks the others. While most may be in that state, `TrialWatch` keeps the peer out. They go on without it only if it also ran at other addresses.

**What lost.** By reading: always going on would lose writes when the two are the old disks.

**Cost.** Three messages at level 2. Two old disks that have both missed a start no longer heal from the third by themselves.

**In a pair** one foreign start is also what one old disk gives, which must heal. But an old disk's partner still knows its addresses. So a member of a pair keeps the other out if that one was given none of the addresses that it remembers, and the foreign start was at another address than this folder's last. `aTrialsFolderDoesNotReplaceTheHistoryOfAPair` was expected to fail, and passes. A pair that moves twice, and gets a disk from before the first move, now waits for the operator.

An independent check pointed out that the voucher knows more than the folders. A folder whose last start its machine's voucher never saw now counts as displaced too (`norIfItRanAtThoseAddressesOnOtherMachines`, which fails without that). A pair with one moved volume and one old disk so waits for the operator.

**What is left.** A pair whose trial ran at its own addresses, on its own machines and paths.
Every disk and every memory is then as in a pair that ran on and had one disk put back, which must heal with the newer writes. So no rule gets both right, and `norIfTheTrialRanAtThePairsOwnAddresses` is expected to fail.

After a reboot of machines that keep no [copy of their vouchers](second-start-lets-trial-into-pair.md), only [the hosts' names](trial-on-other-machines-enters-pair.md) tell of a trial at those addresses.
It passes if one of its nodes had the live node's host name, or a live host has been renamed since. Ordinary pairs with one old disk look the same, so keeping it out would stop those. A trial on 0.5.0 sends no such greeting.

**Test.** `EarlyTrialTest`, of whose seven cases six fail without the fix. The script holds.
