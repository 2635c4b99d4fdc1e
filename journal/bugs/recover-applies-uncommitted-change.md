# `recover` went by a deletion or retention that never counted

**Found by** reading `StoredLedger` and `HistorySalvage`.

**How it showed.** Three real nodes were killed just as the leader's log took a deletion, which was never acknowledged. `recover` on all three folders saved none of the dataset's 50 readings, and exited with 0.
A retention of one day did the same. In the simulation, the other two members went on with the dataset whole.

**Cause.** A log does not record how far it is committed, so `recover` applies all of it, and takes the datasets from the highest cut.

**Fix.** A node writes `identity` after each committed change to a dataset. Where the newest such file has a dataset that the ledger lacks, or a longer retention, the file counts.
That alone failed for a folder whose `identity` was gone. So unless some such file reaches the ledger's last entry, the datasets before that entry count in the same way.
The ledger is then in doubt: no horizon drops a row, `Left out` names the dataset, and the status is 1.

Two other ways were not built. Choosing the ledger by its term does not help while no later term is in the folders. Leaving out each log's last entry would miss a committed write that no folder holds.
A leader proposes one entry at a time, so a deposed one's cut soon falls behind.

**Cost.** If a committed deletion or shorter retention is the last entry, and neither `identity` nor most voters' logs show it, those readings are saved too, with status 1.

**Test.** `SalvageTest.aChangeThatWasNeverCommittedDropsNothing`. The real nodes' folders gave all readings with the fix. Without the trigger, a deleted dataset stayed out and the status was 0.

**Follow-up.** An independent test stopped a cluster cleanly within 200 ms of two deletions, and `recover` brought the deleted readings back. An `identity` file that lags overruled entries that were committed.
It now counts only if it reaches the ledger's cut, and a last entry that most voters' logs have is not doubted: `recover-revives-deleted-dataset`.
