# `recover` took a folder and its copy for a majority

**Found by** an independent test of [the last change to `recover`](recover-applies-uncommitted-change.md).

**How it showed.** A deletion was only in the leader's log. Given that folder and a copy of it, `recover` saved none of the dataset's readings, and exited with 0.

**Cause.** It counted folders whose logs end alike, and not voters.

**Fix.** It counts the voters that own such a folder. One whose owner is not known counts for nobody, so its last entry is doubted and more is saved.

**Test.** `SalvageTest.aChangeThatWasNeverCommittedDropsNothing`.
