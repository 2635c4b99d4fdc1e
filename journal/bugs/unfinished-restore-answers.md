# A dataset answers while it is only partly restored

**Found by** the list of known limits.

**How it showed.** After a restore that exited with 1, a query got 200 with 10 of 20 readings.

**Cause.** A restore is a series of ordinary writes, so the cluster does not know that more are due.

**Fix.** The ledger keeps, for each dataset, the periods that a restore has yet to load, and queries and exports that meet them get 503. A new dataset is born with them.
They are periods and not one time, and objects now know their last reading's time, so neither the present hour nor one reading from the future blocks a live feed's queries.

**What failed.** At first only a new dataset was marked, and any restore ended the marks of the times that it was asked for. An independent test then showed four faults:

| script | now |
| --- | --- |
| `restore-beside-feed-answers-too-few` | a merge marks too, unless the dataset has had those very readings |
| `other-restore-ends-unfinished-one` | a mark names its source, and only a restore that reaches those cuts ends it |
| `backup-of-unfinished-restore-looks-whole` | files and manifests carry the marks |
| `resumed-restore-refuses-for-ever`, with `--from now-1d` | a run with the same `--from` also ends the times that have left its window |

A second test found two merges that set no mark: one of more times than the broken run (`aRunThatWantsMoreTimesThanTheBrokenOneMarksThoseToo`), and one after a longer retention (`whatWasTooOldForARestoreIsNewOnceTheRetentionIsLonger`). Both now do, and so does one of less than an hour (`aMergeOfPartOfAnHourMarksIt`). A resumed restore with `--as` so closes its loaded times again, unless it is given `--to`.

**Cost.** Those queries wait for the restore, also in a live dataset into which another's backup is merged. Each dataset takes an admin command every 5 s while it loads. A restore that is given up needs `DELETE /v1/datasets/NAME/restore`.

**Tests.** Three tests of `UnfinishedRestoreIT` fail without these fixes. `RestoreStepsTest` covers several nodes and restarts. `known-issues/unfinished-restore-answers.py` and the four scripts hold.
