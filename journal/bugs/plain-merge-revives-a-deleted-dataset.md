# A plain merge loaded all of a deleted dataset

**Found by** an independent test of the fixes to backups.

**How it showed.** The merge of one hour of a deleted dataset broke off. A plain `--merge` finished it with status 0, and another hour of the live dataset had 200 readings for 100.

**Cause.** The fix that lets [a later backup finish a restore](later-backup-cannot-finish-a-restore.md) added each series that a mark names, without the mark's times.

**Fix.** `AskedSeries` takes from an earlier backup only the times that marks still have. The run's own mark does not name such a series, since a second break would else widen them.

**Cost.** No note says that those times were loaded, so a later `--series` merge closes them while it runs.

**Test.** `regressions/plain-merge-revives-a-deleted-dataset.py`, and `ResumedRestoreIT.aPlainMergeTakesOnlyTheAwaitedTimesOfADeletedDatasetHoweverOftenItBreaksOff`.
