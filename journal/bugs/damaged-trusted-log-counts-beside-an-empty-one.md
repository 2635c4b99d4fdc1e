# With `trust-disks`, a damaged log vouched for the history beside an empty one

**Found by** an independent test of [the fix for a bad last record](trusted-disk-with-bad-last-record-loses-write.md), which had caused it. No release had it.

**How it showed.** One member lagged, the power failed, a second was lost, and the third's log had a flipped bit. Once the lost name ran on an empty folder, the cluster counted 50 of 80 readings. 0.6.0 refused.

**Cause.** The mark `doubted` had replaced counting a damaged log as blank. But no answer of a roll call carries it, so once all had answered, the log passed for sound.

**Fix.** A log counts as blank again if its loss is certain: a sound record follows a bad one, or `ledger/reach` has a later index, or lies beyond a bad tail. The mark stays for what may be a torn write, and `/readyz` names it.
Fewer bytes alone are no proof. All members compact at the same entry, so one power cut could leave two between replacing the log and `reach`.

With a bit in the last record, the simulation then passed, and real nodes still lost the write. A node kept no `reach` in its first run, since it took the option from the time that it would wait, which an empty folder leaves endless. The simulation's tests had all restarted their nodes to set the option. It is now an option of its own.

**Cost.** With the option, a first run has the second sync too.

**Without the option** a damaged log was still taken for an old one, as in 0.6.0, and lost writes beside an emptied member. A certain loss now counts as blank there too. Two damaged logs of three therefore wait for an operator, since only they may have had a write.
What is left is [the last record](damaged-last-record-beside-an-empty-member.md).

**Test.** `KnownOutagesTest.norDoesADamagedLogVouchForTheHistoryBesideAnEmptyOne`.
